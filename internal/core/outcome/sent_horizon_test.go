package outcome_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

const yearMs = 365 * 24 * 3_600_000

// timedCluster is one shard at protocol version 5, with the balances a = 1000 and b = 0.
type timedCluster struct {
	*kvtest.Cluster
	// wallErrorMs is the error of the nodes' wall clocks, and isUnsettled means that they do not agree.
	wallErrorMs int64
	isUnsettled bool
}

func newTimedCluster(t *testing.T) *timedCluster {
	c := kvtest.NewCluster(t, 1, map[string]int64{"a": 1000, "b": 0})
	c.Shards[0].DropRequestOutcomes(t)
	return &timedCluster{Cluster: c}
}

func (c *timedCluster) getTimeMs() int64 { return kvtest.StartMs + c.ClockMs }

// passTime seals the current generation, and lets elapsedMs pass on the shard's clock.
func (c *timedCluster) passTime(elapsedMs int64) {
	for _, stepMs := range []int64{kvtest.RetentionMs/64 + 1, elapsedMs} {
		c.ClockMs += stepMs
		wallMs := c.getTimeMs() + c.wallErrorMs
		advance := command.AdvanceArguments{ClockMs: c.ClockMs, RetentionMs: kvtest.RetentionMs, UnixMs: wallMs}
		if c.isUnsettled {
			advance.UnixMs = 0
		}
		advance.SetAnchor(command.ClockAnchor{BootID: 1}, 0)
		advance.SetWallTime(command.WallTime{UnixMs: wallMs})
		c.Shards[0].Execute(advance.BuildCommand())
		c.ReloadShard(0)
	}
}

func (c *timedCluster) expectRecordCount(expected int64) {
	c.T.Helper()
	actual := c.Shards[0].GetOutcomes().CountRetainedOutcomes()
	if actual != expected {
		c.T.Fatalf("the shard has %d records, expected %d", actual, expected)
	}
}

func buildDated(idempotencyKey string, firstSentMs int64, write command.Command) command.Command {
	write.FirstSentMs = firstSentMs
	return kvtest.WithKey(idempotencyKey, write)
}

// deriveDated returns the Resolve, Capture or Void of write, with its first_sent_at.
func deriveDated(kind command.Kind, write command.Command) command.Command {
	derived := kvtest.DeriveCommand(kind, write, 0)
	derived.FirstSentMs = write.FirstSentMs
	return derived
}

func TestForgottenDatedWriteIsRefusedWhateverTheClocks(t *testing.T) {
	for _, wallErrorMs := range []int64{0, -yearMs, yearMs} {
		for _, isUnsettled := range []bool{false, true} {
			c := newTimedCluster(t)
			c.wallErrorMs = wallErrorMs
			c.isUnsettled = isUnsettled
			debit := buildDated("debit", c.getTimeMs(), kvtest.BuildAdd("a", -1))
			transfer := buildDated("transfer", c.getTimeMs()+1, kvtest.BuildTransfer("a", "b", 10, 0))
			hold := buildDated("hold", c.getTimeMs()+2, kvtest.BuildTransfer("a", "b", 100, yearMs))
			c.ExpectOutcome(debit, "applied")
			c.ExpectOutcome(hold, "applied")
			c.Execute(transfer)
			c.passTime(2 * kvtest.RetentionMs) // the hold and the transfer outlast the generation of their first send
			c.DeliverTransfers()
			c.AwaitOutcome(deriveDated(command.Capture, hold))
			c.passTime(kvtest.RetentionMs)
			if wallErrorMs < 0 {
				c.ExpectOutcome(debit, "applied")
				c.wallErrorMs = 0
				c.passTime(0)
			}
			c.expectRecordCount(0)
			for _, write := range []command.Command{debit, transfer, hold} {
				c.ExpectOutcome(write, "expired")
				c.ExpectOutcome(deriveDated(command.Resolve, write), "expired")
			}
			c.ExpectOutcome(deriveDated(command.Capture, hold), "expired")
			c.ExpectValues("a", "889", "b", "110")
		}
	}
}

func TestRecentDatedWriteIsSettledWithoutAgreedTime(t *testing.T) {
	c := newTimedCluster(t)
	c.isUnsettled = true
	c.ExpectOutcome(buildDated("old", c.getTimeMs(), kvtest.BuildAdd("a", 1)), "applied")
	c.passTime(kvtest.RetentionMs)
	c.expectRecordCount(0)
	lost := buildDated("lost", c.getTimeMs(), kvtest.BuildAdd("a", 1))
	c.ExpectOutcome(deriveDated(command.Resolve, lost), "canceled")
	c.ExpectOutcome(lost, "canceled")
	c.ExpectOutcome(deriveDated(command.Void, buildDated("hold", c.getTimeMs(), kvtest.BuildTransfer("a", "b", 1, 1))), "hold_not_found")
	c.ExpectOutcome(buildDated("new", c.getTimeMs(), kvtest.BuildAdd("a", 1)), "applied")

	c.passTime(kvtest.RetentionMs)
	c.expectRecordCount(0)
	c.ExpectOutcome(lost, "expired") // a cancellation stays final
}

func TestUndatedKeyThatExpiresWithoutAgreedTimeIsNotCanceled(t *testing.T) {
	c := newTimedCluster(t)
	c.isUnsettled = true
	c.wallErrorMs = -yearMs
	undated := kvtest.WithKey("undated", kvtest.BuildAdd("a", 1))
	resolve := deriveDated(command.Resolve, undated)
	resolve.FirstSentMs = c.getTimeMs()
	c.ExpectOutcome(undated, "applied")
	c.passTime(kvtest.RetentionMs)
	c.expectRecordCount(0)
	c.ExpectOutcome(resolve, "expired")

	_, isAdvanceDue := c.Shards[0].GetPayments().GetNextDeadlineMs(kvtest.RetentionMs)
	if !isAdvanceDue {
		t.Fatal("no Advance is due, so the horizon would stay open")
	}
	c.isUnsettled = false
	c.wallErrorMs = 0
	c.passTime(0)
	c.ExpectOutcome(resolve, "expired")
	c.ExpectOutcome(deriveDated(command.Resolve, buildDated("lost", c.getTimeMs(), undated)), "canceled")
}

func TestResendThatAddsFirstSendIsRefusedOnceForgotten(t *testing.T) {
	c := newTimedCluster(t)
	dated := buildDated("debit", c.getTimeMs(), kvtest.BuildAdd("a", -1))
	c.ExpectOutcome(kvtest.WithKey("debit", kvtest.BuildAdd("a", -1)), "applied")
	c.ExpectOutcome(dated, "applied")
	c.passTime(kvtest.RetentionMs)
	c.ExpectOutcome(dated, "expired")
	c.ExpectValues("a", "999")
}

func TestFutureFirstSendDefersOnlyItsGeneration(t *testing.T) {
	c := newTimedCluster(t)
	future := buildDated("future", c.getTimeMs()+yearMs, kvtest.BuildAdd("a", 1))
	hold := buildDated("hold", c.getTimeMs(), kvtest.BuildTransfer("a", "b", 100, yearMs))
	capture := deriveDated(command.Capture, hold)
	c.ExpectOutcome(future, "applied")
	c.ExpectOutcome(hold, "applied")
	c.Execute(capture)
	c.passTime(0)
	c.DeliverTransfers() // the closing's record is in a later generation than the hold's
	for index := range 3 {
		c.ExpectOutcome(buildDated(fmt.Sprint(index), c.getTimeMs(), kvtest.BuildAdd("a", 1)), "applied")
		c.passTime(kvtest.RetentionMs)
		c.expectRecordCount(3)
		c.ExpectOutcome(future, "applied")
		c.ExpectOutcome(capture, "applied")
	}
	c.passTime(yearMs)
	c.expectRecordCount(0)
	c.ExpectOutcome(future, "expired")
	c.ExpectValues("a", "904", "b", "100")
}

func TestDeferredGenerationsAreBounded(t *testing.T) {
	c := newTimedCluster(t)
	c.wallErrorMs = -yearMs
	first := buildDated("first", c.getTimeMs(), kvtest.BuildAdd("a", 1))
	c.ExpectOutcome(first, "applied")
	for index := range 300 {
		c.passTime(kvtest.RetentionMs)
		c.ExpectOutcome(buildDated(fmt.Sprint(index), c.getTimeMs(), kvtest.BuildAdd("a", 1)), "applied")
	}
	c.expectRecordCount(3*64 + 1)
	c.ExpectOutcome(first, "expired")
}

func TestFutureHoldFromBeforeVersion4IsNotReportedMissing(t *testing.T) {
	c := &timedCluster{Cluster: newVersion4Cluster(t)}
	hold := buildDatedHold(futureRequestMs)
	void := kvtest.DeriveCommand(command.Void, hold, 0)
	c.ExpectOutcome(hold, "applied")
	c.ExpectOutcome(void, "applied")
	c.AdvanceAndReload(1, 0, false)
	c.AdvanceAndReload(kvtest.RetentionMs, 0, false)
	c.Shards[0].Execute(kvtest.BuildSetVersion())
	c.ReloadShard(0)
	c.ExpectOutcome(void, "expired")
	c.ExpectOutcome(kvtest.DeriveCommand(command.Void, buildDatedHold(futureRequestMs+5000), 0), "hold_not_found")
}

// checkedWrite is a write of the random schedule, with what its caller has been told.
type checkedWrite struct {
	request               command.Command
	isApplied, isCanceled bool
}

func (c *timedCluster) drawWrite(random *rand.Rand, number int) *checkedWrite {
	timestampMs := c.getTimeMs() + []int64{0, 0, 0, 0, -kvtest.RetentionMs / 2, kvtest.RetentionMs, 20 * kvtest.RetentionMs}[random.IntN(7)]
	request := kvtest.BuildTransfer("a", "b", 1, []int64{0, yearMs}[random.IntN(2)])
	if random.IntN(3) == 0 {
		request = kvtest.BuildAdd("a", -1)
	}
	if random.IntN(3) == 0 {
		request.RequestID = command.BuildRequestID(timestampMs, 0, uint64(number)).ConvertFor(5)
		return &checkedWrite{request: request}
	}
	return &checkedWrite{request: buildDated(fmt.Sprint(number), timestampMs, request)}
}

func (c *timedCluster) sendChecked(write *checkedWrite) {
	before := c.GetValue("a")
	result := c.Execute(write.request)
	if c.GetValue("a") == before {
		return
	}
	if write.isApplied || write.isCanceled {
		c.T.Fatalf("%+v has changed the balance, with the result %+v", write, result)
	}
	write.isApplied = true
}

func (c *timedCluster) settleChecked(write *checkedWrite, kind command.Kind) {
	if kind != command.Resolve && write.request.Transfer.HoldTimeoutMs == 0 {
		return
	}
	request := deriveDated(kind, write.request)
	reason := c.Execute(request).Reason
	if reason != command.ReasonCanceled && reason != command.ReasonHoldNotFound {
		return
	}
	if write.isApplied {
		c.T.Fatalf("%v of %+v gave %v", kind, write, reason)
	}
	write.isCanceled = write.isCanceled || reason == command.ReasonCanceled
}

func TestNoScheduleOfClocksAppliesTwiceOrCancelsFalsely(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			c := newTimedCluster(t)
			writes := []*checkedWrite{c.drawWrite(random, 0)}
			for range 200 {
				write := writes[max(random.IntN(len(writes)), random.IntN(len(writes)))]
				switch random.IntN(12) {
				case 0, 1:
					writes = append(writes, c.drawWrite(random, len(writes)))
				case 2, 3, 4:
					c.sendChecked(write)
				case 5, 6:
					c.settleChecked(write, []command.Kind{command.Resolve, command.Capture, command.Void}[random.IntN(3)])
				case 7:
					c.DeliverTransfers()
				case 8, 9:
					c.passTime(random.Int64N(kvtest.RetentionMs))
				case 10:
					c.wallErrorMs = []int64{0, 0, -10, 10}[random.IntN(4)] * kvtest.RetentionMs
					c.isUnsettled = random.IntN(3) == 0
					expire := command.ExpireArguments{HorizonMs: c.getTimeMs() + c.wallErrorMs - kvtest.RetentionMs, KeepsGaps: true}
					c.Shards[0].Execute(expire.BuildCommand())
				default:
					if random.IntN(5) == 0 {
						c.restoreBackup(c.getTimeMs()+c.wallErrorMs, c.getTimeMs())
					}
				}
			}
		})
	}
}
