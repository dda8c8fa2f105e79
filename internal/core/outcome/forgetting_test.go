package outcome_test

import (
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

const senderLeadMs = 600_000

// newRestoredCluster returns a shard with the accounts x, y and z, whose restore may have lost any write until now.
func newRestoredCluster(t *testing.T) *timedCluster {
	c := newTimedCluster(t)
	c.retentionMs = outcome.UnlimitedRetentionMs
	c.Shards[0].MarkRestored(t, c.getTimeMs()+senderLeadMs)
	c.Shards[0].GetOutcomes().RaiseLostHorizon(c.getTimeMs() + senderLeadMs)
	for _, key := range []string{"x", "y", "z"} {
		c.CreateAccount(key, "USD", command.RuleChanges{MinBalance: new(int64(-1000))})
	}
	return c
}

func listWritesOfEachKind() map[string]command.Command {
	legs := []command.Leg{kvtest.BuildLeg("x", "y", 10), kvtest.BuildLeg("x", "z", 5)}
	return map[string]command.Command{
		"put":            {Kind: command.Put, Key: []byte("new"), Value: []byte("1")},
		"add":            kvtest.BuildAdd("a", -1),
		"transfer":       kvtest.BuildTransfer("a", "b", 10, 0),
		"hold":           kvtest.BuildTransfer("a", "b", 10, yearMs),
		"payment":        kvtest.BuildPayment("order", 0, legs...),
		"hold with legs": kvtest.BuildPayment("order", yearMs, legs...),
		"create account": command.CreateAccountArguments{Asset: "USD"}.BuildCommand([]byte("new")),
		"update account": command.UpdateAccountArguments{Rules: command.RuleChanges{MinBalance: new(int64(0))}}.BuildCommand([]byte("x")),
	}
}

func runWithEachTimestamp(t *testing.T, test func(t *testing.T, identify func(command.Command) command.Command)) {
	for name, identify := range map[string]func(command.Command) command.Command{
		"dated key":   func(write command.Command) command.Command { return buildDated("order", kvtest.StartMs, write) },
		"undated key": func(write command.Command) command.Command { return buildDated("order", 0, write) },
		"request ID": func(write command.Command) command.Command {
			write.Flags &^= command.FlagIdempotencyKey
			write.RequestID = command.BuildRequestID(kvtest.StartMs+senderLeadMs/2, 0, 1)
			return write
		},
	} {
		t.Run(name, func(t *testing.T) { test(t, identify) })
	}
}

func TestNoWriteAppliesAfterResolveSaysExpired(t *testing.T) {
	for name, unidentified := range listWritesOfEachKind() {
		t.Run(name, func(t *testing.T) {
			runWithEachTimestamp(t, func(t *testing.T, identify func(command.Command) command.Command) {
				write := identify(unidentified)
				newRestoredCluster(t).ExpectPayment(write, "applied") // a lost write stays open to its resend

				c := newRestoredCluster(t)
				c.ExpectOutcome(write.BuildResolve(), "expired")
				for range 2 {
					c.ExpectPayment(write, "expired")
					c.ExpectOutcome(write.BuildResolve(), "expired")
					c.archiveTail()
					c.ReloadShard(0)
				}
				c.restoreBackup(c.getTimeMs(), c.getTimeMs())
				c.Shards[0].GetOutcomes().RaiseIdempotencyHorizon(c.getTimeMs() + senderLeadMs)
				c.Shards[0].GetOutcomes().RaiseLostHorizon(c.getTimeMs() + senderLeadMs)
				c.ExpectPayment(write, "expired")
				c.ExpectValues("a", "1000", "b", "0", "x", "0", "y", "0", "z", "0")
			})
		})
	}
}

func TestNoClosingAppliesAfterResolveSaysExpired(t *testing.T) {
	for _, name := range []string{"hold", "hold with legs"} {
		for _, kind := range []command.Kind{command.Capture, command.Void} {
			t.Run(name+"/"+kind.String(), func(t *testing.T) {
				runWithEachTimestamp(t, func(t *testing.T, identify func(command.Command) command.Command) {
					c := newRestoredCluster(t)
					hold := identify(listWritesOfEachKind()[name])
					closing := deriveDated(kind, hold)
					c.ExpectOutcome(closing.BuildResolve(), "expired")
					c.ExpectPayment(hold, "expired")
					c.ExpectPayment(closing, "expired")
					c.ExpectOutcome(closing.BuildResolve(), "expired")
					c.ExpectValues("a", "1000", "b", "0", "x", "0", "y", "0", "z", "0")
				})
			})
		}
	}
}

func TestResolveWithEarlierTimeStopsWriteAboveHorizon(t *testing.T) {
	for _, resolvedMs := range []int64{0, kvtest.StartMs} {
		c := newTimedCluster(t)
		c.applyUndatedDebit(0)
		c.passTime(kvtest.LifetimeMs)
		write := buildDated("delayed", c.getTimeMs(), kvtest.BuildAdd("a", -1))
		c.ExpectOutcome(deriveDated(command.Resolve, buildDated("delayed", resolvedMs, write)), "expired")
		c.ExpectOutcome(write, "canceled") // its own time shows that it was never forgotten
		c.ExpectOutcome(write.BuildResolve(), "canceled")
		c.passTime(kvtest.LifetimeMs)
		c.expectNoRecords()
		c.ExpectOutcome(write, "expired")
		c.ExpectValues("a", "999")
	}
}

func TestShardThatHasForgottenKeyRefusesUndatedWritesFromVersion6(t *testing.T) {
	c := &timedCluster{Cluster: newVersion4Cluster(t)}
	undated := kvtest.WithKey("debit", kvtest.BuildAdd("a", -1))
	c.ExpectOutcome(undated, "applied")
	c.passTime(kvtest.LifetimeMs)
	c.raiseVersion()
	c.ExpectOutcome(kvtest.WithKey("other", kvtest.BuildAdd("a", 0)), "applied") // the log of version 5 keeps its effect
	c.Execute(kvtest.BuildSetVersion())
	c.ReloadShard(0)
	c.ExpectOutcome(undated, "invalid_argument")
	c.restoreBackup(c.getTimeMs(), c.getTimeMs())
	c.ExpectOutcome(undated, "invalid_argument")
}

func TestDropCoversUndatedWriteOfFastCaller(t *testing.T) {
	testDrop := func(t *testing.T) {
		c := newTimedCluster(t)
		resend := c.applyUndatedDebit(senderLeadMs)
		c.ReloadShard(0)
		c.archiveTail()
		c.ReloadShard(0)
		c.dropFile(c.listFiles()[0])
		c.Execute(kvtest.BuildSetVersion())
		c.ExpectOutcome(resend, "expired")
		c.ExpectOutcome(buildDated("new", c.getTimeMs()+senderLeadMs+1001, kvtest.BuildAdd("a", -1)), "applied")
		c.ExpectValues("a", "998")
	}
	testDrop(t)
	kvtest.RunAtVersion(t, protocol.Version5, testDrop)
}

func TestDropOfFileOfFastClocksRefusesOnlyItsWrites(t *testing.T) {
	c := newTimedCluster(t)
	c.wallErrorMs = yearMs
	debit := buildDated("debit", c.getTimeMs(), kvtest.BuildAdd("a", -1))
	c.ExpectOutcome(debit, "applied")
	c.archiveTail()
	c.ReloadShard(0)
	c.wallErrorMs = 0
	c.dropFile(c.listFiles()[0])
	c.ExpectOutcome(debit, "expired")
	c.ExpectOutcome(buildDated("new", c.getTimeMs()+1001, kvtest.BuildAdd("a", -1)), "applied")
}

func TestDropCoversRecordsFromBeforeVersion6(t *testing.T) {
	kvtest.RunAtVersion(t, protocol.Version5, func(t *testing.T) {
		for _, isFrozen := range []bool{false, true} {
			c := newTimedCluster(t)
			debit := buildDated("debit", c.getTimeMs(), kvtest.BuildAdd("a", -1))
			c.ExpectOutcome(debit, "applied")
			if isFrozen {
				c.archiveTail()
			}
			c.ReloadShard(0)
			c.Execute(kvtest.BuildSetVersion())
			c.archiveTail()
			c.dropFile(c.listFiles()[0])
			c.ExpectOutcome(debit, "expired")
		}
	})
}

func TestDropRefusesNoNewWriteLongAfterUndatedOnes(t *testing.T) {
	c := newTimedCluster(t)
	resend := c.applyUndatedDebit(senderLeadMs)
	c.archiveTail()
	c.ClockMs += 2 * senderLeadMs
	c.ExpectOutcome(buildDated("recent", c.getTimeMs(), kvtest.BuildAdd("a", -1)), "applied")
	c.archiveTail()
	c.Shards[0].MergeAllFiles()
	c.ReloadShard(0)
	c.dropFile(c.listFiles()[0])
	c.ClockMs += 1001
	c.expectOnlyNewWriteApplies(resend)
}

// From version 6 the horizon alone refuses an undated write.
func TestDropAtVersion5RequiresFirstSend(t *testing.T) {
	kvtest.RunAtVersion(t, protocol.Version5, TestDroppedFileForgetsOnlyItsPeriod, TestDroppedFileCoversUndatedWritesDespiteWrongClocks)
}

// The shard has forgotten no key, so no horizon refuses the write.
func TestRequirementOfFirstSendOutlastsOlderMapAndRestore(t *testing.T) {
	c := newTimedCluster(t)
	undated := kvtest.WithKey("debit", kvtest.BuildAdd("a", -1))
	for _, c.requiresFirstSend = range []bool{true, false} {
		c.passTime(0)
		c.ExpectOutcome(undated, "invalid_argument")
	}
	c.restoreBackup(c.getTimeMs(), c.getTimeMs())
	c.ExpectOutcome(undated, "invalid_argument")
}

// A closing names only a time that is not after its hold's, and a Resolve that says "expired" can name any.
func TestDropCoversCancellationWithEarlierTime(t *testing.T) {
	const earlierMs = kvtest.StartMs - 3_600_000
	for name, test := range map[string]struct {
		kind       command.Kind
		isResolved bool
		expected   string
	}{
		"capture":         {command.Capture, false, "hold_not_found"},
		"void":            {command.Void, false, "hold_not_found"},
		"resolve of void": {command.Void, true, "expired"},
		"resolve of hold": {command.Resolve, false, "expired"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTimedCluster(t)
			if test.expected == "expired" {
				c.Shards[0].GetOutcomes().RaiseIdempotencyHorizon(earlierMs + 1)
			}
			hold := buildDated("order", c.getTimeMs()+senderLeadMs, kvtest.BuildTransfer("a", "b", 10, yearMs))
			request := deriveDated(test.kind, buildDated("order", earlierMs, hold))
			if test.isResolved {
				request = request.BuildResolve()
			}
			c.ExpectOutcome(request, test.expected)
			c.ReloadShard(0)
			c.archiveTail()
			c.dropFile(c.listFiles()[0])
			c.ExpectOutcome(hold, "expired")
			c.ExpectValues("a", "1000")
		})
	}
}
