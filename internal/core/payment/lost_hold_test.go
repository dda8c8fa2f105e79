package payment_test

import (
	"strings"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestAmbiguityOfHoldSurvivesCheckpoint(t *testing.T) {
	const ambiguousFromMs = openedAtMs + 1000
	s := &holdShard{Cluster: kvtest.NewCluster(t, 1, map[string]int64{"a": 1, "b": 0})}
	hold := kvtest.WithKey("order", kvtest.BuildTransfer("a", "b", 1, holdTimeoutMs))
	hold.Transfer.ClockMs = 1
	hold.Transfer.ExpiresAtMs = openedAtMs + holdTimeoutMs
	hold.Transfer.AmbiguousFromMs = ambiguousFromMs
	s.ExpectOutcome(hold, "applied")
	s.capture = kvtest.DeriveCommand(command.Capture, hold, 0)
	s.ReloadShard(0)
	for nowMs, expected := range map[int64]command.Status{ambiguousFromMs - 1: command.StatusOK, ambiguousFromMs: command.StatusInvalid} {
		result := s.checkCapture(buildWallTime(nowMs))
		if result.Status != expected {
			t.Errorf("at %d the Capture gets %+v, expected the status %v", nowMs, result, expected)
		}
	}
}

func TestRepeatOfCaptureMayHaveOtherExpiry(t *testing.T) {
	c := kvtest.NewCluster(t, 1, map[string]int64{"a": 5, "b": 0})
	hold := kvtest.WithKey("order", kvtest.BuildTransfer("a", "b", 5, holdTimeoutMs))
	c.ExpectOutcome(hold, "applied")
	capture := kvtest.DeriveCommand(command.Capture, hold, 2)
	capture.Capture.ExpiresAtMs = openedAtMs + holdTimeoutMs
	c.AwaitOutcome(capture)
	capture.Capture.ExpiresAtMs = 0
	c.ExpectOutcome(capture, "applied")
}

func TestBackupKeepsDerivedAmbiguity(t *testing.T) {
	source := &holdShard{Cluster: kvtest.NewCluster(t, 1, map[string]int64{"a": 1, "b": 0})}
	source.Shards[0].GetOutcomes().RaiseLostHorizon(openedAtMs)
	hold := kvtest.WithKey("order", kvtest.BuildTransfer("a", "b", 1, holdTimeoutMs))
	hold.Transfer.ClockMs = 1
	hold.Transfer.ExpiresAtMs = openedAtMs + holdTimeoutMs
	source.ExpectOutcome(hold, "applied")
	source.capture = kvtest.DeriveCommand(command.Capture, hold, 0)
	restored := source.restoreRecords(t, payment.RecordOptions{MinClockMs: 1}, keepRecord)
	restored.raiseVersion(command.WallTime{UnixMs: openedAtMs})
	result := restored.checkCapture(buildWallTime(openedAtMs))
	if !strings.Contains(result.Message, "expires_at") {
		t.Fatalf("after a second restore the Capture gets %+v, expected a refusal that names expires_at", result)
	}
}
