package kv_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func expectResolution(t *testing.T, c *kvtest.Cluster, write command.Command, expected string) {
	t.Helper()
	if actual := kvtest.DescribeOutcome(c.AwaitOutcome(write.BuildResolve())); actual != expected {
		t.Errorf("the Resolve of a %v gave %s, expected %s", write.Kind, actual, expected)
	}
}

func TestResolveReportsNoOutcomeOfOtherArguments(t *testing.T) {
	buildPut := func(value string) command.Command {
		return command.Command{Kind: command.Put, Key: []byte("a"), Value: []byte(value), Condition: command.Condition{Overwrite: true}}
	}
	writes := []command.Command{
		kvtest.BuildAdd("a", 5), kvtest.BuildAdd("a", -500), buildPut("1"), buildPut("2"),
		{Kind: command.Delete, Key: []byte("a"), Condition: command.Condition{Overwrite: true}},
		kvtest.BuildTransfer("a", "b", 30, 0), kvtest.BuildTransfer("a", "c", 30, 0), kvtest.BuildTransfer("a", "b", 30, 5000),
	}
	kvtest.RunWithEachIdentity(t, func(t *testing.T, identify func(command.Command) command.Command) {
		for sentIndex, sent := range writes {
			c := kvtest.NewCluster(t, 2, map[string]int64{"a": 100, "b": 0})
			sent = identify(sent)
			c.Execute(sent) // a transfer stays in transit until its own Resolve
			for index, other := range writes {
				other.RequestID = sent.RequestID
				other.Flags |= sent.Flags & command.FlagIdempotencyKey
				if index != sentIndex {
					expectResolution(t, c, other, "reused")
				}
			}
			resolved := kvtest.DescribeOutcome(c.AwaitOutcome(sent.BuildResolve()))
			if expected := kvtest.DescribeOutcome(c.AwaitOutcome(sent)); resolved != expected || resolved == "canceled" {
				t.Errorf("the Resolve of write %d gave %s, and its repeat %s", sentIndex, resolved, expected)
			}

			unsent := identify(sent)
			for range 2 {
				expectResolution(t, c, unsent, "canceled")
				c.ExpectOutcome(unsent, "canceled")
			}
		}
	})
}

func TestResolveOfClosedHoldMatchesRepeat(t *testing.T) {
	kvtest.RunWithEachIdentity(t, func(t *testing.T, identify func(command.Command) command.Command) {
		for name, expected := range map[string][3]string{
			"captured": {"applied", "reused", "hold_captured"},
			"voided":   {"hold_voided", "hold_voided", "applied"},
			"expired":  {"hold_expired", "hold_expired", "hold_expired"},
			"refused":  {"destination_not_found", "destination_not_found", "destination_not_found"},
			"unsent":   {"hold_not_found", "hold_not_found", "hold_not_found"},
		} {
			c := kvtest.NewCluster(t, 2, map[string]int64{"a": 100, "b": 0})
			hold := identify(kvtest.BuildTransfer("a", "b", 30, 5000))
			closings := [3]command.Command{
				kvtest.DeriveCommand(command.Capture, hold, 20), kvtest.DeriveCommand(command.Capture, hold, 0), kvtest.DeriveCommand(command.Void, hold, 0),
			}
			if name == "refused" {
				hold.Transfer.Destination = []byte("missing")
			}
			if name != "unsent" {
				c.ExpectOutcome(hold, "applied")
			}
			switch name {
			case "captured", "refused":
				c.Execute(closings[0])
			case "voided":
				c.Execute(closings[2])
			case "expired":
				c.AdvanceClock(5000)
			}
			for index, closing := range closings {
				expectResolution(t, c, closing, expected[index])
			}
			if name == "unsent" {
				c.ExpectOutcome(hold, "canceled")
			}
		}
	})
}

func TestCanceledClosingNeverApplies(t *testing.T) {
	const day = 24 * 3600 * 1000
	kvtest.RunWithEachIdentity(t, func(t *testing.T, identify func(command.Command) command.Command) {
		for _, test := range []struct {
			canceled, other          command.Kind
			expectedFrom, expectedTo string
		}{{command.Capture, command.Void, "100", "0"}, {command.Void, command.Capture, "70", "30"}} {
			c := kvtest.NewCluster(t, 2, map[string]int64{"a": 100, "b": 0})
			hold := identify(kvtest.BuildTransfer("a", "b", 30, 300*day))
			closing := kvtest.DeriveCommand(test.canceled, hold, 0)
			c.ExpectOutcome(hold, "applied")
			expectResolution(t, c, kvtest.DeriveCommand(command.Capture, hold, 31), "amount_exceeds_hold")
			expectResolution(t, c, closing, "canceled")
			for _, step := range []func(){
				func() { c.ReloadShard(int(c.FindShardID(hold.Key)) - 1) },
				func() { c.AdvanceClock(10 * day) },
				func() { c.RestoreInto(3) },
			} {
				step()
				c.ExpectOutcome(closing, "canceled")
				c.ExpectValues("a", "70", "b", "0")
			}
			expectResolution(t, c, hold, "applied")
			c.AwaitOutcome(kvtest.DeriveCommand(test.other, hold, 0))
			c.ExpectValues("a", test.expectedFrom, "b", test.expectedTo)
		}
	})
}
