package engine_test

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/kvtest"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

const (
	sourceShard, destinationShard quorum.ShardID = 1, 2
	// Node 1 is the first leader of sourceShard.
	destinationLeader    quorum.NodeID = 2
	idempotencyRetention               = time.Minute
)

// paymentCluster has two data shards, with the account from in one and the account to in the other.
type paymentCluster struct {
	*cluster
	from, to []byte
}

func startPaymentCluster(t *testing.T, configure ...func(*engine.Options)) *paymentCluster {
	return startPaymentClusterAt(t, kvtest.GetTestVersion(t), configure...)
}

func startPaymentClusterAt(t *testing.T, version protocol.Version, configure ...func(*engine.Options)) *paymentCluster {
	c := &paymentCluster{cluster: createCluster(t, configure...)}
	c.clusterMap.ProtocolVersion = version
	c.clusterMap.Shards = append(c.clusterMap.Shards, placement.Shard{Members: []quorum.NodeID{2, 3, 4, 5, 1}})
	c.clusterMap.IdempotencyRetention = idempotencyRetention
	c.from, c.to = c.findKey("from", sourceShard), c.findKey("to", destinationShard)
	c.sendMap(allNodes...)
	c.waitForRecovery(allNodes...)
	for key, leader := range map[*[]byte]quorum.NodeID{&c.from: 1, &c.to: destinationLeader} {
		put := c.BuildPut("100")
		put.Key = *key
		c.ExpectStatus(c.submitByKey(leader, put), command.StatusOK)
	}
	c.Advance(settleDelay)
	return c
}

// getKeyLifetime returns the time after which a record has expired, and by how much it may expire earlier.
func (c *paymentCluster) getKeyLifetime() (lifetime, precision time.Duration) {
	if c.clusterMap.ProtocolVersion < protocol.Version5 {
		return idempotencyRetention * 21 / 20, idempotencyRetention * 3 / 50
	}
	// The archive adds a quarter for the callers' clocks, and up to three ticks of a 32nd.
	return idempotencyRetention * 43 / 32, idempotencyRetention / 8
}

func (c *paymentCluster) findKey(prefix string, shard quorum.ShardID) []byte {
	for suffix := 0; ; suffix++ {
		if key := fmt.Append(nil, prefix, suffix); c.clusterMap.FindShard(command.HashKey(key)) == shard {
			return key
		}
	}
}

func (c *paymentCluster) submitByKey(id quorum.NodeID, submitted command.Command) *scripted.Request {
	submitted.ShardCount = uint32(c.clusterMap.CountDataShards())
	return c.SubmitToShard(id, c.clusterMap.FindShard(command.HashKey(submitted.Key)), submitted)
}

// buildPayment returns a command of kind for a transfer of 30 with idempotencyKey.
func (c *paymentCluster) buildPayment(kind command.Kind, idempotencyKey string) command.Command {
	built := command.Command{
		Kind: kind, Key: c.from,
		Transfer: command.TransferArguments{Destination: c.to, Amount: 30},
		Capture:  command.CaptureArguments{Amount: 30},
	}
	if err := built.SetIdempotencyKey(idempotencyKey); err != nil {
		c.T.Fatal(err)
	}
	return built
}

func (c *paymentCluster) expectReason(started *scripted.Request, status command.Status, expected command.Reason) {
	c.T.Helper()
	if result := c.ExpectStatus(started, status); result.Reason != expected {
		c.T.Fatalf("the reason is %v, expected %v", result.Reason, expected)
	}
}

func (c *paymentCluster) readBalance(id quorum.NodeID, key []byte) string {
	c.T.Helper()
	return string(c.ExpectStatus(c.submitByKey(id, command.Command{Kind: command.Get, Key: key}), command.StatusOK).Value)
}

func (c *paymentCluster) expectBalances(id quorum.NodeID, expectedFrom, expectedTo string) {
	c.T.Helper()
	c.Advance(settleDelay)
	if from, to := c.readBalance(id, c.from), c.readBalance(id, c.to); from != expectedFrom || to != expectedTo {
		c.T.Fatalf("the balances are %s and %s, expected %s and %s", from, to, expectedFrom, expectedTo)
	}
}

func (c *paymentCluster) waitForSettlement(id quorum.NodeID) {
	c.T.Helper()
	c.WaitUntil("no transfer is in transit", func() bool { return c.getStatus(id).Store.Payments.TransitCount == 0 })
}

func TestTransferIsAnsweredOnlyOnceCredited(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	transfer := c.submitByKey(1, c.buildPayment(command.Transfer, "a"))
	credit := c.takeCredit()
	c.expectReason(c.submitByKey(1, c.buildPayment(command.Resolve, "a")), command.StatusNotFound, command.ReasonPending)
	if transfer.IsAnswered {
		t.Fatalf("the transfer was answered with %v before its credit", transfer.Status)
	}
	credit.complete(c.deliverCredit(credit))
	if result := c.ExpectStatus(transfer, command.StatusOK); result.Balance != 70 {
		t.Fatalf("from_balance is %d, expected 70", result.Balance)
	}
	// The settlement is not logged yet.
	c.ExpectStatus(c.submitByKey(1, c.buildPayment(command.Resolve, "a")), command.StatusOK)
	c.waitForSettlement(1)
	c.expectBalances(3, "70", "130")
}

func TestUncommittedDebitIsNotDelivered(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	c.Partition(1)
	c.submitByKey(1, c.buildPayment(command.Transfer, "a"))
	c.WaitForLeader(2, 3, 4, 5)
	c.Heal()
	if c.expectBalances(1, "100", "100"); len(c.credits) > 0 {
		t.Fatalf("a debit that was never committed was sent as %+v", c.credits[0].Command)
	}
}

func TestNewLeaderSpreadsItsCreditsOverTicks(t *testing.T) {
	t.Parallel()
	const transferCount, creditsPerTick = 30, 8
	c := startPaymentCluster(t, func(options *engine.Options) { options.MaxIterationWeight = creditsPerTick })
	for index := range transferCount {
		transfer := c.buildPayment(command.Transfer, fmt.Sprint(index))
		transfer.Transfer.Amount = 1
		c.submitByKey(1, transfer)
		c.takeCredit()
	}
	c.Advance(settleDelay)
	c.crash(1)
	c.WaitUntil("the next leader sends credits", func() bool { return len(c.credits) > 0 })
	if len(c.credits) != creditsPerTick {
		t.Fatalf("the first tick sent %d credits, expected %d", len(c.credits), creditsPerTick)
	}
	c.WaitUntil("it sends the remainder", func() bool { return len(c.credits) == transferCount })
}

func TestNextLeaderDeliversWithoutDoublingCredit(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	c.submitByKey(1, c.buildPayment(command.Transfer, "a"))
	first := c.takeCredit()
	c.deliverCredit(first)
	c.crash(1)
	leader, second := c.WaitForLeader(2, 3, 4, 5), c.takeCredit()
	second.complete(c.deliverCredit(second))
	c.waitForSettlement(leader)
	c.expectBalances(3, "70", "130")

	// The next transfer raises the floor, so that the destination forgets the first. A delayed copy of that then arrives.
	c.submitByKey(leader, c.buildPayment(command.Transfer, "b"))
	third := c.takeCredit()
	third.complete(c.deliverCredit(third))
	c.deliverCredit(first)
	c.ExpectStatus(c.submitByKey(leader, c.buildPayment(command.Transfer, "a")), command.StatusOK)
	c.expectBalances(3, "40", "160")
}

func TestLostAnswerToCreditCausesNoRefund(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	transfer := c.submitByKey(1, c.buildPayment(command.Transfer, "a"))
	for _, status := range []command.Status{command.StatusUnknown, command.StatusUnavailable, command.StatusInvalid, command.StatusOK} {
		credit := c.takeCredit()
		c.deliverCredit(credit)
		credit.complete(command.Result{Status: status})
		c.Advance(100 * time.Millisecond)
		if status != command.StatusOK && transfer.IsAnswered {
			t.Fatalf("the transfer ended as %v after a credit with status %v", transfer.Status, status)
		}
	}
	c.ExpectStatus(transfer, command.StatusOK)
	c.expectBalances(3, "70", "130")
}

// A floor that passed an unsettled transfer would make the destination ignore its credit for good.
func TestFloorWaitsForOldestTransfer(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	oldest := c.submitByKey(1, c.buildPayment(command.Transfer, "a"))
	delayed := c.takeCredit()
	for _, name := range []string{"b", "c"} {
		c.submitByKey(1, c.buildPayment(command.Transfer, name))
		credit := c.takeCredit()
		credit.complete(c.deliverCredit(credit))
		c.Advance(100 * time.Millisecond)
	}
	delayed.complete(c.deliverCredit(delayed))
	c.ExpectStatus(oldest, command.StatusOK)
	c.expectBalances(3, "10", "190")
}

func TestRefusalIsAnsweredAfterRefund(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	refused := c.buildPayment(command.Transfer, "a")
	refused.Transfer.Destination = c.findKey("missing", destinationShard)
	transfer := c.submitByKey(1, refused)
	credit := c.takeCredit()
	credit.complete(c.deliverCredit(credit))
	c.expectReason(transfer, command.StatusRejected, command.ReasonDestinationNotFound)
	// A follower that has not applied the refund must wait for it, which it does only if the entry names the key.
	for _, id := range []quorum.NodeID{2, 3, 1} {
		if result := c.WaitForResult(c.submitByKey(id, command.Command{Kind: command.Get, Key: c.from})); result.Status == command.StatusOK && string(result.Value) != "100" {
			t.Fatalf("node %d read %s after the refusal, expected 100", id, result.Value)
		}
	}
	c.expectBalances(3, "100", "100")
}

func TestSilentDestinationStopsNewDebits(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	first := c.submitByKey(1, c.buildPayment(command.Transfer, "a"))
	credit := c.takeCredit()
	if result := c.ExpectStatus(first, command.StatusUnknown); result.Refusal != command.RefusalTransferPending {
		t.Fatalf("the refusal is %v, expected transfer_pending", result.Refusal)
	}
	second := c.buildPayment(command.Transfer, "b")
	if result := c.ExpectStatus(c.submitByKey(1, second), command.StatusUnavailable); result.Refusal != command.RefusalDestinationUnavailable {
		t.Fatalf("the refusal is %v, expected destination_unavailable", result.Refusal)
	}
	if stats := c.getStatus(1).Store.Payments; stats.TransitCount != 1 || stats.TransitAmount != 30 {
		t.Fatalf("the stats are %+v, expected one transfer of 30", stats)
	}
	credit.complete(c.deliverCredit(credit))
	accepted := c.submitByKey(1, second)
	credit = c.takeCredit()
	credit.complete(c.deliverCredit(credit))
	c.ExpectStatus(accepted, command.StatusOK)
}

func (c *paymentCluster) shiftClocks(offset time.Duration) {
	for _, id := range allNodes {
		c.nodes[id].clockErrorMs = offset.Milliseconds()
	}
}

func TestHoldExpiresByElapsedTime(t *testing.T) {
	t.Parallel()
	const timeout = 20 * time.Second
	runAtEachVersion(t, func(t *testing.T, c *paymentCluster) {
		hold := c.buildPayment(command.Transfer, "a")
		hold.Transfer.HoldTimeoutMs = timeout.Milliseconds()
		// An earlier hold starts the clock, which then stands still while nothing waits for it.
		earlier := c.buildPayment(command.Transfer, "earlier")
		earlier.Transfer.HoldTimeoutMs = 1
		c.ExpectStatus(c.submitByKey(1, earlier), command.StatusOK)
		c.Advance(10 * time.Second)
		startTime := c.Now
		c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK)
		c.shiftClocks(8 * time.Hour)
		c.Advance(timeout / 2)
		c.crash(1)
		leader := c.WaitForLeader(2, 3, 4, 5)
		c.WaitUntil("the hold has expired", func() bool { return c.getStatus(leader).Store.Payments.HoldCount == 0 })
		if elapsed := c.Now - startTime; elapsed < timeout || elapsed > timeout+time.Second/4 {
			t.Fatalf("the hold expired after %v, expected %v and at most 250 ms more", elapsed, timeout)
		}
		c.expectReason(c.submitByKey(leader, c.buildPayment(command.Capture, "a")), command.StatusRejected, command.ReasonHoldExpired)
		c.expectBalances(3, "100", "100")
	})
}

func TestIdempotencyKeySurvivesClockJumpAndRestart(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t, enableFrequentCheckpoints)
	add := c.buildPayment(command.Add, "a")
	add.Add.Delta, add.Add.MaxBalance = 1, command.NoMaxBalance
	first := c.ExpectStatus(c.submitByKey(1, add), command.StatusOK)
	c.requireFirstSend()
	c.shiftClocks(48 * time.Hour)
	c.Advance(idempotencyRetention / 2)
	c.start(allNodes...)
	leader := c.WaitForLeader(allNodes...)
	c.Advance(idempotencyRetention * 2 / 5)
	if repeat := c.ExpectStatus(c.submitByKey(leader, add), command.StatusOK); repeat.Version != first.Version {
		t.Fatalf("the repeat created version %d, expected the first outcome %d", repeat.Version, first.Version)
	}
	c.Advance(idempotencyRetention)
	c.expectReason(c.submitByKey(leader, c.buildPayment(command.Resolve, "a")), command.StatusNotFound, command.ReasonExpired)
	c.Advance(2 * idempotencyRetention) // that answer has a record of its own
	lastIndex := c.getStatus(leader).AppliedIndex
	if c.Advance(2 * idempotencyRetention); c.getStatus(leader).AppliedIndex != lastIndex {
		t.Fatalf("the log grew from %d to %d entries with nothing to expire", lastIndex, c.getStatus(leader).AppliedIndex)
	}
}
