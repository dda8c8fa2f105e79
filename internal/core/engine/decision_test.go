package engine_test

// Schedules of the payments that commit by presumed abort. Every debit of an account is one.

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// recoveryDuration covers the end of an attempt, and two rounds of inquiries after it.
const recoveryDuration = 3 * time.Second

// startAccountCluster converts both keys of a paymentCluster to accounts.
func startAccountCluster(t *testing.T) *paymentCluster {
	c := startPaymentClusterAt(t, protocol.Latest)
	c.convertToAccount(1, c.from)
	c.convertToAccount(destinationLeader, c.to)
	return c
}

func (c *paymentCluster) buildConversion(leader quorum.NodeID, key []byte) command.Command {
	version := c.ExpectStatus(c.submitByKey(leader, command.Command{Kind: command.Get, Key: key}), command.StatusOK).Version
	create := command.CreateAccountArguments{Asset: "USD", ExpectedVersion: version}.BuildCommand(key)
	create.RequestID = c.BuildWrite(command.CreateAccount).RequestID
	return create
}

func (c *paymentCluster) convertToAccount(leader quorum.NodeID, key []byte) {
	c.ExpectStatus(c.submitByKey(leader, c.buildConversion(leader, key)), command.StatusOK)
}

// expectCompletion lets every step arrive, and requires that nothing is left of any payment.
func (c *paymentCluster) expectCompletion(sourceLeader quorum.NodeID, expectedFrom, expectedTo string) {
	c.T.Helper()
	c.passSteps(sourceLeader, recoveryDuration)
	c.expectBalances(3, expectedFrom, expectedTo)
	destination, _ := c.nodes[3].engine.GetShardStatus(destinationShard)
	postingCount, decisionCount := destination.Store.Payments.PendingPostingCount, c.getStatus(3).Store.Payments.DecisionCount
	if postingCount+decisionCount > 0 {
		c.T.Fatalf("%d postings and %d decisions remain", postingCount, decisionCount)
	}
}

// replaceSourceLeader cuts off node 1 until another leads the source's shard.
func (c *paymentCluster) replaceSourceLeader() quorum.NodeID {
	c.Partition(1)
	c.Submit(2, c.BuildPut("wake"))
	leader := c.WaitForLeader(2, 3, 4, 5)
	c.Heal()
	c.Advance(settleDelay)
	return leader
}

func (c *paymentCluster) lookUp(id quorum.NodeID, write command.Command) command.WriteState {
	return new(c.ExpectStatus(c.submitByKey(id, write.BuildLookup()), command.StatusOK)).GetLookupAnswer().State
}

func TestPaymentIsAnsweredOnlyOnceFinished(t *testing.T) {
	t.Parallel()
	c := startAccountCluster(t)
	payment := c.buildPayment(command.Transfer, "a")
	transfer := c.submitByKey(1, payment)
	c.passStep(command.Prepare, destinationLeader)
	finish := c.takeStep(command.Finish)
	resend := c.submitByKey(1, payment)
	c.expectReason(c.submitByKey(1, payment.BuildResolve()), command.StatusNotFound, command.ReasonPending)
	c.ExpectStatus(c.submitByKey(3, payment.BuildLookup()), command.StatusRedirect)
	if state := c.lookUp(1, payment); state != command.StatePending || transfer.IsAnswered || resend.IsAnswered {
		t.Fatalf("before the finish, the state is %v, and the answers are %+v and %+v", state, transfer, resend)
	}
	finish.complete(command.Result{Status: command.StatusUnknown})
	c.passStep(command.Finish, destinationLeader)
	c.ExpectStatus(transfer, command.StatusOK)
	c.ExpectStatus(resend, command.StatusOK)
	if state := c.lookUp(1, payment); state != command.StateApplied {
		t.Fatalf("the state is %v, expected applied", state)
	}
	c.expectCompletion(1, "70", "130")
}

func TestNextLeaderFinishesDecision(t *testing.T) {
	t.Parallel()
	c := startAccountCluster(t)
	transfer := c.submitByKey(1, c.buildPayment(command.Transfer, "a"))
	c.passStep(command.Prepare, destinationLeader)
	c.takeStep(command.Finish)
	leader := c.replaceSourceLeader()
	c.ExpectStatus(transfer, command.StatusUnknown)
	lost := c.takeStep(command.Finish)
	c.passStep(command.Inquire, leader)
	c.passSteps(leader, settleDelay)
	lost.complete(command.Result{Status: command.StatusUnknown})
	c.expectCompletion(leader, "70", "130")
}

func TestPostingOfDeadAttemptIsAborted(t *testing.T) {
	t.Parallel()
	c := startAccountCluster(t)
	c.submitByKey(1, c.buildPayment(command.Transfer, "a"))
	c.deliverStep(destinationLeader, c.takeStep(command.Prepare))
	c.expectCompletion(c.replaceSourceLeader(), "100", "100")
}

// buildInquiry returns the Inquire that the key of prepare would send.
func buildInquiry(prepare sentStep) command.Command {
	return command.Command{Kind: command.Inquire, Value: prepare.tag.ID.AppendTo(nil)}
}

func TestInquiryWaitsForRunningAttempt(t *testing.T) {
	t.Parallel()
	c := startAccountCluster(t)
	c.submitByKey(1, c.buildPayment(command.Transfer, "a"))
	prepare := c.takeStep(command.Prepare)
	accepted := c.deliverStep(destinationLeader, prepare)
	c.ExpectStatus(c.SubmitToShard(1, sourceShard, buildInquiry(prepare)), command.StatusOK)
	prepare.complete(accepted)
	c.expectCompletion(1, "70", "130")
}

// A new leader has the commit point in its log, and has yet to apply it.
func TestInquiryIsAnsweredThroughLog(t *testing.T) {
	t.Parallel()
	c := startAccountCluster(t)
	c.submitByKey(1, c.buildPayment(command.Transfer, "a"))
	prepare := c.takeStep(command.Prepare)
	accepted := c.deliverStep(destinationLeader, prepare)
	c.intercept = func(sent frame) bool { return sent.to == 1 }
	prepare.complete(accepted)
	c.Advance(50 * time.Millisecond)
	c.crash(1)
	var inquiries []*scripted.Request
	c.WaitUntil("another node leads", func() bool {
		for _, id := range allNodes[1:] {
			inquiries = append(inquiries, c.SubmitToShard(id, sourceShard, buildInquiry(prepare)))
		}
		return c.FindLeader(allNodes[1:]...) != 0
	})
	for _, inquiry := range inquiries {
		if c.WaitForResult(inquiry).Status == command.StatusRejected {
			t.Fatal("a new leader has denied a decision that its log has")
		}
	}
	c.expectCompletion(c.FindLeader(allNodes[1:]...), "70", "130")
}

// The disks keep the entry with the votes uncommitted for longer than the attempt lasts.
func TestLateCommitPointIsNotAborted(t *testing.T) {
	t.Parallel()
	c := startAccountCluster(t)
	c.submitByKey(1, c.buildPayment(command.Transfer, "a"))
	prepare := c.takeStep(command.Prepare)
	accepted := c.deliverStep(destinationLeader, prepare)
	for _, id := range allNodes {
		c.nodes[id].diskStalled = true
	}
	prepare.complete(accepted)
	c.Advance(1500 * time.Millisecond)
	for _, id := range allNodes {
		c.nodes[id].diskStalled = false
	}
	c.Advance(settleDelay)
	c.expectCompletion(c.WaitForLeader(allNodes...), "70", "130")
}

func TestVotesDoNotOutliveTheirAttempt(t *testing.T) {
	t.Parallel()
	c := startAccountCluster(t)
	payment := c.buildPayment(command.Transfer, "a")
	c.submitByKey(1, payment)
	prepare := c.takeStep(command.Prepare)
	accepted := c.deliverStep(destinationLeader, prepare)
	leader := c.replaceSourceLeader()
	c.expectCompletion(leader, "100", "100")
	// The script stands for a queue that has kept the write since an earlier term.
	acceptance := command.Acceptance{Version: accepted.Version, Asset: accepted.GetStepAnswer().Asset}
	payment.Votes = new(command.Votes{AttemptID: prepare.tag.ID}).AppendTo(nil, []command.Acceptance{acceptance})
	c.submitByKey(leader, payment)
	c.expectCompletion(leader, "70", "130")
}

func TestSilentPayeeRefusesPaymentsWithoutDebit(t *testing.T) {
	t.Parallel()
	c := startAccountCluster(t)
	payment := c.buildPayment(command.Transfer, "a")
	for range 2 {
		if result := c.ExpectStatus(c.submitByKey(1, payment), command.StatusUnavailable); result.Refusal != command.RefusalDestinationUnavailable {
			t.Fatalf("the refusal is %v, expected destination_unavailable", result.Refusal)
		}
	}
	if len(c.steps) != 1 {
		t.Fatalf("%d prepares were sent to a silent shard, expected 1", len(c.steps))
	}
	c.passStep(command.Prepare, destinationLeader)
	c.passStep(command.Finish, destinationLeader)
	c.expectBalances(3, "100", "100")
	c.submitByKey(1, payment)
	c.expectCompletion(1, "70", "130")
}

func TestResolveCancelsRunningAttempt(t *testing.T) {
	t.Parallel()
	c := startAccountCluster(t)
	payment := c.buildPayment(command.Transfer, "a")
	transfer := c.submitByKey(1, payment)
	c.expectReason(c.submitByKey(1, payment.BuildResolve()), command.StatusRejected, command.ReasonCanceled)
	c.passStep(command.Prepare, destinationLeader)
	c.expectReason(transfer, command.StatusRejected, command.ReasonCanceled)
	c.expectCompletion(1, "100", "100")
}

func TestTransferBehindConversionCollectsVotes(t *testing.T) {
	t.Parallel()
	c := startPaymentClusterAt(t, protocol.Latest)
	c.convertToAccount(destinationLeader, c.to)
	c.submitByKey(1, c.buildConversion(1, c.from))
	transfer := c.submitByKey(1, c.buildPayment(command.Transfer, "a"))
	c.expectCompletion(1, "70", "130")
	c.ExpectStatus(transfer, command.StatusOK)
}

func TestCaptureIsCheckedAgainAfterItsVotes(t *testing.T) {
	t.Parallel()
	c := startAccountCluster(t)
	hold := c.buildPayment(command.Transfer, "a")
	hold.Transfer.HoldTimeoutMs = 500
	c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK)
	capture := c.submitByKey(1, c.buildPayment(command.Capture, "a"))
	prepare := c.takeStep(command.Prepare)
	accepted := c.deliverStep(destinationLeader, prepare)
	c.Advance(510 * time.Millisecond)
	prepare.complete(accepted)
	c.expectReason(capture, command.StatusRejected, command.ReasonHoldExpired)
	c.expectCompletion(1, "100", "100")
}

func (c *paymentCluster) raiseSnapshotNumber(leader quorum.NodeID, shard quorum.ShardID, number uint64) {
	savepoint := command.SnapshotRequest{Step: command.SnapshotSavepoint, Number: number, LeaseID: number}
	c.ExpectStatus(c.SubmitToShard(leader, shard, savepoint.BuildCommand()), command.StatusOK)
}

func (c *paymentCluster) expectSavepoint(id quorum.NodeID, shard quorum.ShardID, number uint64, key []byte, expectedBalance string, expectedRecordCount int) {
	c.T.Helper()
	c.Advance(200 * time.Millisecond) // a settlement waits for others
	_, view := c.nodes[id].engine.OpenSavepoint(shard, number)
	if view == nil {
		c.T.Fatalf("shard %d has no savepoint %d", shard, number)
	}
	defer view.Release()
	balance, recordCount := "", -1 // the account is a record too
	view.Range(func(candidate, value []byte, _ uint64) bool {
		if string(candidate) == string(key) {
			balance = string(value)
		}
		return true
	})
	for range view.IterateHolds {
		recordCount++
	}
	if balance != expectedBalance || recordCount != expectedRecordCount {
		c.T.Fatalf("savepoint %d has the balance %s and %d postings or decisions, expected %s and %d", number, balance, recordCount, expectedBalance, expectedRecordCount)
	}
}

func TestEachStepCarriesSnapshotNumber(t *testing.T) {
	t.Parallel()
	c := startAccountCluster(t)
	c.raiseSnapshotNumber(destinationLeader, destinationShard, 1)
	c.submitByKey(1, c.buildPayment(command.Transfer, "a"))
	c.passStep(command.Prepare, destinationLeader)
	lost := c.takeStep(command.Finish)
	c.expectSavepoint(1, sourceShard, 1, c.from, "100", 0)

	c.raiseSnapshotNumber(1, sourceShard, 2)
	lost.complete(command.Result{Status: command.StatusUnknown})
	finish := c.takeStep(command.Finish)
	c.deliverStep(destinationLeader, finish)
	c.expectSavepoint(destinationLeader, destinationShard, 2, c.to, "100", 1)

	c.raiseSnapshotNumber(destinationLeader, destinationShard, 3)
	finish.complete(c.deliverStep(destinationLeader, finish))
	c.expectSavepoint(1, sourceShard, 3, c.from, "70", 1)
}

func TestRefusedConversionMovesPaymentsOffLinks(t *testing.T) {
	t.Parallel()
	c := startPaymentClusterAt(t, protocol.Latest)
	c.setSetting("default_asset", "USD", allNodes...)
	hold := c.buildPayment(command.Transfer, "hold")
	hold.Transfer.HoldTimeoutMs = time.Hour.Milliseconds()
	c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK)
	c.submitByKey(1, c.buildPayment(command.Transfer, "link"))
	credit := c.takeCredit()
	convert := command.CreateAccountArguments{Asset: "USD", Convert: true}.BuildCommand(c.from)
	convert.RequestID = c.BuildWrite(command.CreateAccount).RequestID
	c.ExpectStatus(c.submitByKey(1, convert), command.StatusUnavailable)

	// These two are committed, and unfinished, when the conversion is retried.
	transfer := c.submitByKey(1, c.buildPayment(command.Transfer, "a"))
	capture := c.submitByKey(1, c.buildPayment(command.Capture, "hold"))
	c.passStep(command.Prepare, destinationLeader)
	c.passStep(command.Prepare, destinationLeader)
	credit.complete(c.deliverCredit(credit))
	c.waitForSettlement(1)
	c.ExpectStatus(c.submitByKey(1, convert), command.StatusOK)
	c.expectCompletion(1, "10", "190")
	c.ExpectStatus(transfer, command.StatusOK)
	c.ExpectStatus(capture, command.StatusOK)
}
