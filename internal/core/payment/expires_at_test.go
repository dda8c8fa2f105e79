package payment_test

import (
	"slices"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

const (
	holdTimeoutMs = 3_600_000
	openedAtMs    = kvtest.StartMs
)

// holdShard is a shard below protocol version 5, with one hold.
type holdShard struct {
	*kvtest.Cluster
	capture command.Command
	clockMs int64
}

func openOldHold(t *testing.T, isKeyed bool) *holdShard {
	s := &holdShard{Cluster: kvtest.NewLegacyCluster(t, 1, map[string]int64{"a": 1, "b": 0})}
	if isKeyed {
		s.SetSecrets()
	}
	hold := kvtest.WithKey("order", kvtest.BuildTransfer("a", "b", 1, holdTimeoutMs))
	s.ExpectOutcome(hold, "applied")
	s.capture = kvtest.DeriveCommand(command.Capture, hold, 0)
	return s
}

// advanceClock raises the shard's clock by 1 ms, and then replaces the shard by its checkpoint.
func (s *holdShard) advanceClock(wall command.WallTime) {
	s.clockMs++
	advance := command.AdvanceArguments{ClockMs: s.clockMs, RetentionMs: kvtest.RetentionMs}
	advance.SetAnchor(command.ClockAnchor{BootID: 1}, 0)
	advance.SetWallTime(wall)
	s.Shards[0].Execute(advance.BuildCommand())
	s.ReloadShard(0)
}

// raiseVersion applies SetVersion, and the first Advance after it.
func (s *holdShard) raiseVersion(wall command.WallTime) {
	s.Shards[0].Execute(kvtest.BuildSetVersion())
	s.advanceClock(wall)
}

func (s *holdShard) checkCapture(now payment.WallTime) (result command.Result) {
	s.Shards[0].GetPayments().RefuseLateCapture(&s.capture, now, false, &result)
	return result
}

func buildWallTime(unixMs int64) payment.WallTime {
	return payment.WallTime{EarliestMs: unixMs, LatestMs: unixMs, CaptureMs: unixMs, LatestAfterOutageMs: unixMs}
}

// expectCaptureLimit requires that expectedMs is the first wall time at which the Capture is refused.
func (s *holdShard) expectCaptureLimit(expectedMs int64) {
	s.T.Helper()
	before := s.checkCapture(buildWallTime(expectedMs - 1)).Status
	at := s.checkCapture(buildWallTime(expectedMs)).Status
	if before != command.StatusOK || at != command.StatusUnavailable {
		s.T.Fatalf("the Capture gets %v before the wall time %d and %v at it, expected ok and unavailable", before, expectedMs, at)
	}
}

// restoreRecords returns a shard with the records of s, each changed by convert.
func (s *holdShard) restoreRecords(t *testing.T, options payment.RecordOptions, convert func(kv.Record) kv.Record) *holdShard {
	view := s.Shards[0].OpenView()
	defer view.Release()
	restored := &holdShard{Cluster: kvtest.NewLegacyCluster(t, 1, nil), capture: s.capture}
	runStep := func(step command.RestoreStep, records []byte) {
		restored.ExpectOutcome(command.RestoreArguments{Step: step, BackupID: 1, Records: records, RetentionMs: kvtest.RetentionMs}.BuildCommand(), "applied")
	}
	runStep(command.RestoreBegin, nil)
	for record := range view.IterateRecordsWith(options) {
		runStep(command.RestoreRecords, convert(record).Encoded)
	}
	runStep(command.RestoreFinish, nil)
	restored.ReloadShard(0)
	return restored
}

func keepRecord(record kv.Record) kv.Record { return record }

func TestStoredHoldGetsExpiresAtFromBeforeItsGap(t *testing.T) {
	const uncertaintyMs = 55_000
	s := openOldHold(t, true)
	s.advanceClock(command.WallTime{UnixMs: openedAtMs + uncertaintyMs, UncertaintyMs: uncertaintyMs})
	// The outage equals the error of the first estimate, so the two estimates do not show it.
	s.advanceClock(command.WallTime{UnixMs: openedAtMs + uncertaintyMs + 1, MayFollowGap: true})
	s.expectCaptureLimit(openedAtMs + holdTimeoutMs)
	s.raiseVersion(command.WallTime{UnixMs: openedAtMs + 2*uncertaintyMs})
	s.expectCaptureLimit(openedAtMs + holdTimeoutMs)
	if s.checkCapture(payment.WallTime{CaptureMs: openedAtMs + uncertaintyMs, LatestAfterOutageMs: openedAtMs + holdTimeoutMs}).Status == command.StatusOK {
		t.Error("the Capture is admitted although two clocks have reached expires_at, expected the gap to count as an outage")
	}
}

func TestOutageBeforeFirstAdvanceOfVersion5DelaysNoExpiresAt(t *testing.T) {
	s := openOldHold(t, true)
	s.advanceClock(command.WallTime{UnixMs: openedAtMs})
	s.raiseVersion(command.WallTime{UnixMs: openedAtMs + holdTimeoutMs/2, MayFollowGap: true})
	s.expectCaptureLimit(openedAtMs + holdTimeoutMs)
}

func TestSecondLatestClockCountsOnlyAfterOutage(t *testing.T) {
	s := openOldHold(t, true)
	s.advanceClock(command.WallTime{UnixMs: openedAtMs})
	s.raiseVersion(command.WallTime{UnixMs: openedAtMs})
	now := payment.WallTime{EarliestMs: openedAtMs, LatestMs: openedAtMs, CaptureMs: openedAtMs, LatestAfterOutageMs: openedAtMs + holdTimeoutMs}
	withoutOutage := s.checkCapture(now).Status
	s.advanceClock(command.WallTime{UnixMs: openedAtMs, MayFollowGap: true})
	if afterOutage := s.checkCapture(now).Status; withoutOutage != command.StatusOK || afterOutage != command.StatusUnavailable {
		t.Fatalf("the Capture gets %v before the outage and %v after it, expected ok and unavailable", withoutOutage, afterOutage)
	}
}

func TestOnlyOutageLowersExpiresAtAfterClocksAreSetBack(t *testing.T) {
	const correctionMs = 50_000
	s := openOldHold(t, true)
	s.advanceClock(command.WallTime{UnixMs: openedAtMs})
	s.raiseVersion(command.WallTime{UnixMs: openedAtMs + 1})
	s.advanceClock(command.WallTime{UnixMs: openedAtMs + 2 - correctionMs})
	s.advanceClock(command.WallTime{UnixMs: openedAtMs + 3 - correctionMs})
	s.expectCaptureLimit(openedAtMs + holdTimeoutMs)
	s.advanceClock(command.WallTime{UnixMs: openedAtMs, MayFollowGap: true})
	s.expectCaptureLimit(openedAtMs + holdTimeoutMs - correctionMs)
}

// The shard has lost lostMs before it first logged a wall time.
func TestHoldFromBeforeVersion4ExpiresByItsFirstSend(t *testing.T) {
	const lostMs = 30_000
	s := openOldHold(t, false)
	s.SetSecrets()
	s.advanceClock(command.WallTime{UnixMs: openedAtMs + lostMs})
	s.expectCaptureLimit(openedAtMs + lostMs + holdTimeoutMs) // a cluster of version 4 must accept what commit ef65440 does
	s.raiseVersion(command.WallTime{UnixMs: openedAtMs + lostMs})
	if result := s.checkCapture(buildWallTime(openedAtMs + lostMs)); result.Status != command.StatusInvalid {
		t.Fatalf("the Capture without first_sent_at gets %+v, expected invalid_argument", result)
	}
	s.capture.FirstSentMs = openedAtMs
	s.expectCaptureLimit(openedAtMs + holdTimeoutMs)
}

func TestMarginOfOldBackupLowersExpiresAt(t *testing.T) {
	const skewMs, restoredAtMs = 5000, openedAtMs + 60_000
	source := openOldHold(t, true)
	source.advanceClock(command.WallTime{UnixMs: openedAtMs})
	options := payment.RecordOptions{OmitsExpiresAt: true, Now: buildWallTime(openedAtMs + skewMs)}

	dated := source.restoreRecords(t, options, func(record kv.Record) kv.Record { return record.DateHold(openedAtMs) })
	dated.raiseVersion(command.WallTime{UnixMs: restoredAtMs})
	dated.expectCaptureLimit(openedAtMs + holdTimeoutMs - skewMs)

	// The restore command of commit ef65440 dates no record, so the rest of the timeout starts at the restore.
	undated := source.restoreRecords(t, options, keepRecord)
	undated.raiseVersion(command.WallTime{UnixMs: restoredAtMs})
	undated.expectCaptureLimit(restoredAtMs + holdTimeoutMs - skewMs)

	atVersion4 := source.restoreRecords(t, options, keepRecord)
	atVersion4.advanceClock(command.WallTime{UnixMs: restoredAtMs})
	atVersion4.expectCaptureLimit(restoredAtMs + holdTimeoutMs - skewMs)
}

// A restored timeout has at least 1 ms, in which slow wall clocks would admit the Capture.
func TestHoldThatWasDueAtBackupIsNeverCapturable(t *testing.T) {
	source := openOldHold(t, true)
	source.advanceClock(command.WallTime{UnixMs: openedAtMs})
	restored := source.restoreRecords(t, payment.RecordOptions{MinClockMs: 2 * holdTimeoutMs}, keepRecord)
	const slowUnixMs = openedAtMs + holdTimeoutMs - 1000
	restored.raiseVersion(command.WallTime{UnixMs: slowUnixMs})
	if result := restored.checkCapture(buildWallTime(slowUnixMs)); result.Status != command.StatusUnavailable {
		t.Fatalf("the Capture gets %+v, expected unavailable", result)
	}
}

// Commit ef65440 would take a first_sent_at for the timestamp of a request ID.
func TestHoldRecordOfFormat4HasNoNewField(t *testing.T) {
	encodeHold := func(firstSentMs, expiresAtMs int64) (encoded []byte) {
		c := kvtest.NewCluster(t, 1, map[string]int64{"a": 1, "b": 0})
		hold := kvtest.WithKey("order", kvtest.BuildTransfer("a", "b", 1, holdTimeoutMs))
		hold.FirstSentMs = firstSentMs
		hold.Transfer.ClockMs = 1
		hold.Transfer.ExpiresAtMs = expiresAtMs
		c.ExpectOutcome(hold, "applied")
		view := c.Shards[0].OpenView()
		defer view.Release()
		for record := range view.IterateRecordsWith(payment.RecordOptions{MinClockMs: 1, OmitsExpiresAt: true, Now: buildWallTime(openedAtMs)}) {
			if record.Amount != 0 {
				encoded = slices.Clone(record.Encoded)
			}
		}
		return encoded
	}
	actual := encodeHold(openedAtMs, openedAtMs+holdTimeoutMs)
	if expected := encodeHold(0, 0); len(actual) == 0 || !slices.Equal(actual, expected) {
		t.Fatalf("the record is %x, expected %x", actual, expected)
	}
}
