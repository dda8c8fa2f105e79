package outcome_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

const yearMs = 365 * 24 * 3_600_000

// timedCluster is one shard at protocol version 5, with the balances a = 1000 and b = 0.
type timedCluster struct {
	*kvtest.Cluster
	// wallErrorMs is the error of the nodes' wall clocks, and isUnsettled means that they do not agree.
	wallErrorMs int64
	isUnsettled bool
	// retentionMs is 0 for kvtest.RetentionMs.
	retentionMs       int64
	requiresFirstSend bool
}

func newTimedCluster(t *testing.T) *timedCluster {
	c := kvtest.NewCluster(t, 1, map[string]int64{"a": 1000, "b": 0})
	c.Shards[0].DropRequestOutcomes(t)
	return &timedCluster{Cluster: c}
}

func (c *timedCluster) getTimeMs() int64 { return kvtest.StartMs + c.ClockMs }

// passTime starts the retention of every record, and lets elapsedMs pass on the shard's clock.
func (c *timedCluster) passTime(elapsedMs int64) {
	for _, stepMs := range []int64{kvtest.RetentionMs / 32, elapsedMs} {
		c.ClockMs += stepMs
		c.Shards[0].ExecuteAdvance(c.buildAdvance())
		c.ReloadShard(0)
	}
}

func (c *timedCluster) buildAdvance() command.AdvanceArguments {
	wallMs := c.getTimeMs() + c.wallErrorMs
	advance := command.AdvanceArguments{ClockMs: c.ClockMs, RetentionMs: cmp.Or(c.retentionMs, kvtest.RetentionMs), UnixMs: wallMs}
	if c.isUnsettled {
		advance.UnixMs = 0
	}
	advance.SetAnchor(command.ClockAnchor{BootID: 1}, 0)
	advance.SetWallTime(command.WallTime{UnixMs: wallMs, TracksRequestIDs: c.requiresFirstSend, RequiresFirstSend: c.requiresFirstSend})
	return advance
}

func (c *timedCluster) expectNoRecords() {
	c.T.Helper()
	actual := c.Shards[0].GetOutcomes().CountRetainedOutcomes()
	if actual != 0 {
		c.T.Fatalf("the shard has %d records, expected none", actual)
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
		c := newTimedCluster(t)
		c.wallErrorMs = wallErrorMs
		debit := buildDated("debit", c.getTimeMs(), kvtest.BuildAdd("a", -1))
		transfer := buildDated("transfer", c.getTimeMs()+1, kvtest.BuildTransfer("a", "b", 10, 0))
		hold := buildDated("hold", c.getTimeMs()+2, kvtest.BuildTransfer("a", "b", 100, yearMs))
		c.ExpectOutcome(debit, "applied")
		c.ExpectOutcome(hold, "applied")
		c.Execute(transfer)
		c.passTime(2 * kvtest.RetentionMs) // the hold and the transfer outlast the file of their first send
		c.DeliverTransfers()
		c.AwaitOutcome(deriveDated(command.Capture, hold))
		c.passTime(kvtest.LifetimeMs)
		c.Shards[0].MergeAllFiles()
		if wallErrorMs < 0 {
			for _, write := range []command.Command{debit, transfer, hold} {
				c.ExpectOutcome(write, "applied")
			}
			c.wallErrorMs = 0
			c.passTime(kvtest.LifetimeMs)
		}
		c.expectNoRecords()
		for _, write := range []command.Command{debit, transfer, hold} {
			c.ExpectOutcome(write, "expired")
			c.ExpectOutcome(deriveDated(command.Resolve, write), "expired")
		}
		c.ExpectOutcome(deriveDated(command.Capture, hold), "expired")
		c.ExpectValues("a", "889", "b", "110")
	}
}

func TestNothingExpiresWithoutAgreedTime(t *testing.T) {
	c := newTimedCluster(t)
	old := buildDated("old", c.getTimeMs(), kvtest.BuildAdd("a", 1))
	c.ExpectOutcome(old, "applied")
	c.passTime(0)
	c.isUnsettled = true
	c.passTime(3 * kvtest.RetentionMs)
	c.ExpectOutcome(old, "applied")
	lost := buildDated("lost", c.getTimeMs(), kvtest.BuildAdd("a", 1))
	c.ExpectOutcome(deriveDated(command.Resolve, lost), "canceled")
	c.ExpectOutcome(lost, "canceled")

	c.isUnsettled = false
	c.passTime(kvtest.LifetimeMs)
	c.expectNoRecords()
	c.ExpectOutcome(lost, "expired") // a cancellation stays final
	c.ExpectValues("a", "1001")
}

func TestUndatedKeyThatWasSealedBySlowClocksIsNotCanceled(t *testing.T) {
	c := newTimedCluster(t)
	c.wallErrorMs = -yearMs
	resend := c.applyUndatedDebit(0)
	c.passTime(kvtest.RetentionMs / 2)
	c.wallErrorMs = 0
	for range 6 {
		c.passTime(kvtest.RetentionMs / 2)
		outcomeName := kvtest.DescribeOutcome(c.Execute(deriveDated(command.Resolve, resend)))
		if outcomeName != "applied" && outcomeName != "expired" {
			t.Fatalf("Resolve gave %s at %d ms", outcomeName, c.ClockMs)
		}
	}
	c.passTime(kvtest.LifetimeMs) // the answer "expired" has a record of its own
	c.expectOnlyNewWriteApplies(resend)
}

func TestJumpOfWallClocksShortensNoRetention(t *testing.T) {
	for _, errorsMs := range [][]int64{{0, 0, yearMs}, {0, -yearMs, 0}, {yearMs, 0, 0}, {kvtest.RetentionMs / 8, 0, 0}, {0, yearMs, 0}} {
		c := newTimedCluster(t)
		c.wallErrorMs = errorsMs[0]
		c.ExpectOutcome(buildDated("earlier", c.getTimeMs(), kvtest.BuildAdd("a", 1)), "applied")
		c.passTime(kvtest.RetentionMs / 2)
		c.wallErrorMs = errorsMs[1]
		resend := c.applyUndatedDebit(0)
		c.Shards[0].ArchiveTail(c.getTimeMs() + c.wallErrorMs)
		c.wallErrorMs = errorsMs[2]
		c.passTime(kvtest.RetentionMs * 7 / 8)
		c.ExpectOutcome(resend, "applied")

		c.wallErrorMs = 0
		c.ExpectOutcome(buildDated("new", c.getTimeMs()-kvtest.RetentionMs/2, kvtest.BuildAdd("a", 1)), "applied")
		c.ExpectValues("a", "1001")
	}
}

func TestSealOfFastClocksRefusesNoWrite(t *testing.T) {
	c := newTimedCluster(t)
	c.wallErrorMs = yearMs
	c.applyUndatedDebit(0)
	c.passTime(0)
	c.wallErrorMs = 0
	c.passTime(2 * kvtest.LifetimeMs)
	c.ExpectOutcome(buildDated("new", c.getTimeMs()-kvtest.RetentionMs, kvtest.BuildAdd("a", 1)), "applied")
}

func TestResendThatAddsFirstSendIsRefusedOnceForgotten(t *testing.T) {
	c := newTimedCluster(t)
	dated := buildDated("debit", c.getTimeMs(), kvtest.BuildAdd("a", -1))
	c.ExpectOutcome(kvtest.WithKey("debit", kvtest.BuildAdd("a", -1)), "applied")
	c.ExpectOutcome(dated, "applied")
	c.passTime(kvtest.LifetimeMs)
	c.ExpectOutcome(dated, "expired")
	c.ExpectValues("a", "999")
}

func TestFutureFirstSendKeepsItsRecordAndRefusesNoWrite(t *testing.T) {
	c := newTimedCluster(t)
	future := buildDated("future", c.getTimeMs()+yearMs, kvtest.BuildAdd("a", 1))
	c.ExpectOutcome(future, "applied")
	for index := range 100 {
		c.ExpectOutcome(buildDated(fmt.Sprint(index), c.getTimeMs()-kvtest.RetentionMs, kvtest.BuildAdd("a", 1)), "applied")
		c.passTime(kvtest.RetentionMs / 32)
		c.ExpectOutcome(future, "applied")
	}
	if count := c.Shards[0].GetOutcomes().CountSeals(); count > 41 {
		t.Fatalf("the shard has %d seals, expected at most one for each tick of a record's lifetime", count)
	}
	c.Shards[0].MergeAllFiles()
	c.passTime(yearMs)
	c.passTime(kvtest.LifetimeMs)
	c.expectNoRecords()
	c.ExpectOutcome(future, "expired")
	c.ExpectValues("a", "1101")
}

func TestChangesOfRetentionMakeNoForgottenWriteNew(t *testing.T) {
	c := newTimedCluster(t)
	c.retentionMs = outcome.UnlimitedRetentionMs
	undated := kvtest.WithKey("debit", kvtest.BuildAdd("a", -1))
	resend := c.applyUndatedDebit(0)
	c.passTime(yearMs)
	c.ExpectOutcome(undated, "applied")
	_, hasDeadline := c.Shards[0].GetPayments().GetNextDeadlineMs(c.retentionMs)
	if hasDeadline {
		t.Fatal("an Advance is due, although nothing can expire")
	}

	c.retentionMs = 100 * kvtest.RetentionMs
	c.requiresFirstSend = true
	c.passTime(2 * kvtest.RetentionMs)
	c.ExpectOutcome(undated, "applied")
	c.retentionMs = kvtest.RetentionMs
	c.passTime(0)
	c.expectNoRecords()

	c.retentionMs = outcome.UnlimitedRetentionMs
	c.requiresFirstSend = false // as in the older map of another leader
	c.passTime(kvtest.RetentionMs)
	c.ExpectOutcome(undated, "invalid_argument")
	c.expectOnlyNewWriteApplies(resend)
	c.ExpectOutcome(deriveDated(command.Resolve, undated), "expired")
	c.ExpectOutcome(deriveDated(command.Resolve, resend), "expired")
	c.ExpectValues("a", "998")
}

func TestFiniteRetentionAsksForFreeze(t *testing.T) {
	for retentionMs, expected := range map[int64]bool{kvtest.RetentionMs: true, outcome.UnlimitedRetentionMs: false} {
		c := newTimedCluster(t)
		c.retentionMs = retentionMs
		c.applyUndatedDebit(0)
		c.ClockMs, _ = c.Shards[0].GetPayments().GetNextDeadlineMs(kvtest.RetentionMs)
		c.Shards[0].Execute(c.buildAdvance().BuildCommand())
		c.ReloadShard(0)
		if actual := c.Shards[0].GetOutcomes().GetArchiveStatus().IsFreezeDue; actual != expected {
			t.Errorf("IsFreezeDue is %t with a retention of %d ms, expected %t", actual, retentionMs, expected)
		}
	}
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
	if random.IntN(8) == 0 {
		return &checkedWrite{request: kvtest.WithKey(fmt.Sprint(number), request)}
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
	// No copy applies after "expired". A closing's own error promises nothing.
	write.isCanceled = write.isCanceled || kind == command.Resolve && reason == command.ReasonExpired
	if reason != command.ReasonCanceled && reason != command.ReasonHoldNotFound {
		return
	}
	if write.isApplied {
		c.T.Fatalf("%v of %+v gave %v", kind, write, reason)
	}
	write.isCanceled = write.isCanceled || reason == command.ReasonCanceled
}

// changeArchive does what an operator or the merge policy may do.
func (c *timedCluster) changeArchive(random *rand.Rand) {
	files := c.listFiles()
	switch choice := random.IntN(6); {
	case choice < 3:
		c.retentionMs = []int64{kvtest.RetentionMs / 4, kvtest.RetentionMs, outcome.UnlimitedRetentionMs}[choice]
		c.requiresFirstSend = true
	case choice == 3 && len(files) > 0:
		c.dropFile(files[random.IntN(len(files))])
		c.requiresFirstSend = true
	default:
		c.Shards[0].MergeAllFiles()
	}
}

func TestNoScheduleOfClocksAppliesTwiceOrCancelsFalsely(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			c := newTimedCluster(t)
			c.retentionMs = outcome.UnlimitedRetentionMs
			writes := []*checkedWrite{c.drawWrite(random, 0)}
			for range 200 {
				write := writes[max(random.IntN(len(writes)), random.IntN(len(writes)))]
				switch random.IntN(13) {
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
				case 11:
					c.changeArchive(random)
				default:
					if random.IntN(5) == 0 {
						c.restoreBackup(c.getTimeMs()+c.wallErrorMs, c.getTimeMs())
					}
				}
			}
		})
	}
}
