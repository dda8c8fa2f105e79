package coordinator_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/ledger"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

var reserved = command.Result{Status: command.StatusRejected, Reason: command.ReasonReserved}

// listPayers returns three keys in the order of their hashes.
func listPayers() (low, middle, high string) {
	payers := slices.SortedFunc(slices.Values([]string{"wallet", "voucher", "points"}), func(a, b string) int {
		return cmp.Compare(command.HashKey([]byte(a)), command.HashKey([]byte(b)))
	})
	return payers[0], payers[1], payers[2]
}

// startHold starts the opening of a hold, in which each payer but the first votes.
func (l *leader) startHold(payers ...string) {
	var legs []command.Leg
	for _, payer := range payers {
		legs = append(legs, kvtest.BuildLeg(payer, "shop", 1))
	}
	var plan ledger.Plan
	plan.SetTransfer(new(kvtest.BuildPayment("a", 1000, legs...)))
	l.StartAttempt(0, nil, &plan, 1)
}

func TestOnlyAttemptWithLowerKeyWaitsForVoter(t *testing.T) {
	low, middle, high := listPayers()
	winner, loser := startLeader(), startLeader()
	winner.startHold(middle, low, high)
	loser.startHold(middle, high, low)
	for _, l := range []*leader{winner, loser} {
		l.answerStep(0, command.Result{Version: 7})
		l.answerStep(1, reserved)
		l.Tick(1)
	}
	if len(loser.results) != 1 || loser.countFinishes() != 1 {
		t.Fatalf("the holder of the higher key has the results %+v and the steps %+v; expected a refusal and an abort", loser.results, loser.steps)
	}
	if len(winner.results) != 0 || len(winner.steps) != 3 || winner.steps[2] != winner.steps[1] {
		t.Fatalf("the holder of the lower key has the results %+v and the steps %+v; expected its second prepare again", winner.results, winner.steps)
	}
	winner.answerStep(2, command.Result{Version: 8})
	if winner.votedCount != 1 {
		t.Fatalf("%d votes are submitted, expected 1", winner.votedCount)
	}
}

func TestWaitForLastingReservationEnds(t *testing.T) {
	low, middle, high := listPayers()
	l := startLeader()
	l.startHold(middle, low, high)
	l.answerStep(0, command.Result{Version: 7})
	for end := l.now + silenceTimeout/2; len(l.results) == 0 && l.now < end; l.advanceTime(20 * time.Millisecond) {
		l.answerStep(len(l.steps)-1, reserved)
	}
	if len(l.results) != 1 || l.results[0].Refusal != command.RefusalBalanceReserved || l.countFinishes() != 1 {
		t.Fatalf("the results are %+v and the steps %+v; expected balance_reserved and an abort", l.results, l.steps)
	}
}

func TestContendedKeyIsAskedBeforeHigherKeys(t *testing.T) {
	low, middle, high := listPayers()
	l := startLeader()
	l.startHold(middle, low)
	l.answerStep(0, reserved)
	l.startHold(middle, high, low)
	l.Tick(1)
	if len(l.steps) != 2 || l.steps[1].Destination != l.steps[0].Destination {
		t.Fatalf("the steps are %+v, expected only prepares of the contended key", l.steps)
	}
	l.answerStep(1, command.Result{Version: 7})
	l.answerStep(2, command.Result{Version: 8})
	l.advanceTime(time.Minute)
	l.startHold(middle, high, low)
	if l.votedCount != 1 || len(l.steps) != 5 {
		t.Fatalf("%d votes are submitted and the steps are %+v; expected 1, and two prepares at once after the contention", l.votedCount, l.steps)
	}
}

func TestEndedAttemptDoesNotRetryCommitPoint(t *testing.T) {
	low, _, high := listPayers()
	l := startLeader()
	l.startHold(high, low)
	l.answerStep(0, command.Result{Version: 7})
	id := l.steps[0].ID
	if !l.RetryCommitPoint(id, 0) || !l.IsRunning(id) {
		t.Fatal("the holder of the lower key has given up")
	}
	l.advanceTime(2 * silenceTimeout)
	if l.votedCount != 2 || l.RetryCommitPoint(id, 0) || l.IsRunning(id) || l.countFinishes() != 0 {
		t.Fatalf("%d votes are submitted and the steps are %+v; expected 2, and an ended attempt without an abort", l.votedCount, l.steps)
	}
}
