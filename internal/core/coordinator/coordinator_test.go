package coordinator_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/coordinator"
	"bunting.example/wqkv/internal/core/ledger"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

const silenceTimeout = time.Second

type sentStep struct {
	coordinator.Tag
	kind command.Kind
}

// leader is the host of a coordinator whose shard applies nothing. The key of a payee selects one of 4,096 shards.
type leader struct {
	*coordinator.Coordinator[int]
	node    coordinator.Node
	ledger  *ledger.State
	now     time.Duration
	steps   []sentStep
	results []command.Result
	// votedCount counts the calls of SubmitVotes.
	votedCount int
	// settled has the elements of all proposed entries.
	settled []command.SettledDecision
	// routedCount counts the calls of FindShard.
	routedCount int
	isExpired   bool
}

func startLeader() *leader {
	l := &leader{ledger: kvtest.NewShard().GetPayments().GetLedger(), now: time.Second}
	l.node.MaxSteps = coordinator.DefaultMaxSteps
	l.Coordinator = coordinator.New(l, &l.node)
	return l
}

func (l *leader) GetNow() time.Duration    { return l.now }
func (l *leader) GetShard() quorum.ShardID { return 1 }
func (l *leader) FindShard(keyHash uint64) quorum.ShardID {
	l.routedCount++
	return command.FindDataShard(keyHash, 4096)
}
func (l *leader) GetLedger() *ledger.State                      { return l.ledger }
func (l *leader) GetSnapshotNumber() uint64                     { return 0 }
func (l *leader) GetAppliedIndex() uint64                       { return 0 }
func (l *leader) GetPathAllowance(quorum.ShardID) time.Duration { return 0 }
func (l *leader) GetSilenceTimeout() time.Duration              { return silenceTimeout }
func (l *leader) IsExpired(int) bool                            { return l.isExpired }
func (l *leader) SubmitVotes(int, []byte, []byte)               { l.votedCount++ }
func (l *leader) Respond(_ int, result *command.Result)         { l.results = append(l.results, *result) }
func (l *leader) FailWaiter(int, coordinator.WaitFailure)       { panic("the shard has no decision") }

func (l *leader) ProposeEntry(entry *command.Command) uint64 {
	l.settled = slices.AppendSeq(l.settled, entry.IterateSettledDecisions)
	return 1
}

func (l *leader) SendPaymentStep(tag coordinator.Tag, step *command.Command) {
	l.steps = append(l.steps, sentStep{tag, step.Kind})
}

func (l *leader) startPayment(payees ...string) {
	var legs []command.Leg
	for _, payee := range payees {
		legs = append(legs, kvtest.BuildLeg("payer", payee, 1))
	}
	var plan ledger.Plan
	plan.SetTransfer(new(kvtest.BuildPayment("a", 0, legs...)))
	l.StartAttempt(0, nil, &plan, 1)
}

func (l *leader) answerStep(index int, result command.Result) {
	answer := coordinator.BuildStepResult(l.steps[index].Tag, &result)
	l.node.NoteResult(&answer, l.now)
	l.CompleteStep(&answer)
}

func (l *leader) countFinishes() int {
	return len(slices.DeleteFunc(slices.Clone(l.steps), func(sent sentStep) bool { return sent.kind != command.Finish }))
}

func TestAttemptWhoseVotesMayBeLoggedAbortsNothing(t *testing.T) {
	l := startLeader()
	l.startPayment("shop")
	l.answerStep(0, command.Result{Version: 7})
	l.now += 2 * silenceTimeout
	l.Tick(1)
	if l.votedCount != 1 || l.IsRunning(l.steps[0].ID) || l.countFinishes() != 0 || !l.IsIdle() {
		t.Fatalf("after the timeout, %d votes are submitted and the steps are %+v; expected an ended attempt without an abort", l.votedCount, l.steps)
	}
}

func TestReservationAbortsEarlierAndLaterAcceptances(t *testing.T) {
	l := startLeader()
	l.startPayment("shop", "fees", "tax")
	l.answerStep(0, command.Result{Version: 7})
	l.answerStep(1, command.Result{Status: command.StatusRejected, Reason: command.ReasonReserved})
	l.answerStep(2, command.Result{Version: 8})
	if l.votedCount != 0 || len(l.results) != 1 || l.results[0].Refusal != command.RefusalBalanceReserved || l.countFinishes() != 2 {
		t.Fatalf("%d votes are submitted, the results are %+v and the steps %+v; expected a refusal and two aborts", l.votedCount, l.results, l.steps)
	}
}

func TestFullDestinationsBlockNoOther(t *testing.T) {
	l := startLeader()
	var acceptedCounts []int
	for payee := range 8 {
		sentCount := len(l.steps)
		for len(l.results) == payee {
			l.startPayment(fmt.Sprint("shop", payee))
		}
		acceptedCounts = append(acceptedCounts, len(l.steps)-sentCount)
		if l.results[payee].Status != command.StatusExhausted {
			t.Fatalf("the refusal is %+v, expected resource_exhausted", l.results[payee])
		}
	}
	if expected := []int{6144, 6144, 6144, 6144, 64, 64, 64, 64}; !slices.Equal(acceptedCounts, expected) {
		t.Fatalf("the destinations took %v attempts, expected %v", acceptedCounts, expected)
	}
}

func TestOverloadedVoterIsAskedAgainInTheSameAttempt(t *testing.T) {
	l := startLeader()
	l.startPayment("shop", "fees")
	l.answerStep(0, command.Result{Version: 7})
	l.answerStep(1, command.Result{Status: command.StatusExhausted, Refusal: command.RefusalOverload})
	l.Tick(1)
	if l.votedCount != 0 || len(l.steps) != 3 || l.steps[2] != l.steps[1] {
		t.Fatalf("%d votes are submitted and the steps are %+v; expected none, and the refused prepare again", l.votedCount, l.steps)
	}
	l.answerStep(2, command.Result{Version: 8})
	if l.votedCount != 1 || len(l.results) != 0 {
		t.Fatalf("%d votes are submitted and the results are %+v; expected the votes", l.votedCount, l.results)
	}
}

func TestResendsOfRefusedPrepareBackOff(t *testing.T) {
	l := startLeader()
	l.startPayment("shop")
	for answeredCount := 0; len(l.results) == 0; l.advanceTime(20 * time.Millisecond) {
		for ; answeredCount < len(l.steps); answeredCount++ {
			l.answerStep(answeredCount, command.Result{Status: command.StatusExhausted, Refusal: command.RefusalQueueFull})
		}
	}
	if len(l.steps) != 6 || l.results[0].Refusal != command.RefusalQueueFull {
		t.Fatalf("%d Prepares were sent and the results are %+v; expected 6, and a refusal for overload", len(l.steps), l.results)
	}
}

func TestNoPrepareIsResentAfterDeadline(t *testing.T) {
	l := startLeader()
	l.startPayment("shop", "fees")
	l.answerStep(0, command.Result{Version: 7})
	l.answerStep(1, command.Result{Status: command.StatusExhausted, Refusal: command.RefusalQueueFull})
	l.isExpired = true
	l.Tick(1)
	if len(l.steps) != 3 || l.countFinishes() != 1 || len(l.results) != 1 {
		t.Fatalf("the steps are %+v and the results %+v; expected one abort and one refusal", l.steps, l.results)
	}
}

func TestSettlementRenewsAnsweredOutcomeOnlyIfItsFinishWasLate(t *testing.T) {
	for delay, isRenewalExpected := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		c := kvtest.NewCluster(t, 1, map[string]int64{"payer": 2, "shop": 0})
		voted, _ := c.CollectVotes(kvtest.BuildPayment("a", 0, kvtest.BuildLeg("payer", "shop", 1), kvtest.BuildLeg("payer", "shop", 1)))
		result := c.ExpectOutcome(voted, "applied")
		l := startLeader()
		l.ledger = c.Shards[0].GetPayments().GetLedger()
		for decision := range l.ledger.IterateDecisions {
			l.AwaitFinishes(decision, 0, &result, time.Hour)
		}
		l.now += delay
		l.answerStep(0, command.Result{})
		l.Tick(1)
		if len(l.results) != 1 || len(l.settled) != 1 || l.settled[0].IsUnanswered != isRenewalExpected {
			t.Errorf("after %v, the results are %+v and the settlements %+v; expected one of each, with the renewal %t", delay, l.results, l.settled, isRenewalExpected)
		}
	}
}

// advanceTime ticks every 20 ms for duration.
func (l *leader) advanceTime(duration time.Duration) {
	for end := l.now + duration; l.now < end; {
		l.now += 20 * time.Millisecond
		l.Tick(1)
	}
}

func TestFirstAttemptWaitsForSlowVoter(t *testing.T) {
	l := startLeader()
	l.startPayment("shop")
	l.advanceTime(2400 * time.Millisecond)
	l.answerStep(0, command.Result{Version: 7})
	if l.votedCount != 1 || len(l.results) != 0 {
		t.Fatalf("%d votes are submitted and the results are %+v; expected the votes", l.votedCount, l.results)
	}
}

func TestLateAnswerExtendsTimeoutsOfItsDestinationOnly(t *testing.T) {
	const latency = 4 * time.Second
	l := startLeader()
	l.startPayment("shop")
	l.advanceTime(latency)
	l.answerStep(0, command.Result{Version: 7})
	l.answerStep(1, command.Result{}) // the abort
	l.results = nil
	l.startPayment("shop")
	l.startPayment("fees")
	l.advanceTime(latency)
	l.startPayment("shop")
	l.answerStep(2, command.Result{Version: 8})
	if l.votedCount != 1 || len(l.results) != 1 || l.IsRunning(l.steps[3].ID) || len(l.steps) != 5 {
		t.Fatalf("%d votes are submitted, the results are %+v and the steps %+v; expected a refusal only for fees", l.votedCount, l.results, l.steps)
	}
}

func TestFastAnswersRestoreSilenceTimeout(t *testing.T) {
	l := startLeader()
	for index := range 50 {
		l.startPayment("shop")
		if index == 0 {
			l.advanceTime(2 * time.Second)
		}
		l.answerStep(index, command.Result{Version: 7})
	}
	l.startPayment("shop")
	l.advanceTime(silenceTimeout + 40*time.Millisecond)
	l.startPayment("shop")
	if len(l.results) != 1 || l.results[0].Refusal != command.RefusalDestinationUnavailable {
		t.Fatalf("the results are %+v, expected one destination_unavailable", l.results)
	}
}
