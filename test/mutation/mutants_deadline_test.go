package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "delayed_reading_is_no_bound", file: "core/shard/clock_bounds.go",
			original: "b.UnconfirmedReading != 0", replacement: "false",
			testPackage: "core/engine", testName: "TestOutageAfterSlowNetworkDelaysExpiryByOneNetworkDelay",
		},
		{
			name: "delayed_reading_keeps_earlier_bound", file: "core/shard/clock_bounds.go",
			original: "b.MinOffset - b.UnconfirmedLag", replacement: "b.MinOffset",
			testPackage: "core/engine", testName: "TestBoundFromBeforeSuspensionExpiresNoLaterHold",
		},
		{
			name: "unconfirmed_bound_is_inherited", file: "core/engine/inherited_clocks.go",
			original: " - clock.bounds.UnconfirmedLag", replacement: "",
			testPackage: "core/engine", testName: "TestUnconfirmedBoundIsNotInherited",
		},
		{
			name: "capture_ignores_expires_at", file: "core/payment/expires_at.go",
			original: "return l.expiresAtMs - now.CaptureMs", replacement: "return 1",
			testPackage: "core/engine", testName: "TestJumpOfAllClocksPastExpiresAtRefusesCaptureAndExpiresNothing",
		},
		{
			name: "capture_ignores_second_latest_clock", file: "core/engine/capture_clock.go",
			original: "max(c.upperIndex, len(c.offsets)-2)", replacement: "c.upperIndex",
			testPackage: "core/engine", testName: "TestTwoRightClocksPreventLateCaptureAfterPowerLoss",
		},
		{
			name: "one_fast_clock_refuses_capture", file: "core/engine/capture_clock.go",
			original: "len(c.offsets)-2)", replacement: "len(c.offsets)-1)",
			testPackage: "core/engine", testName: "TestOneFastClockRefusesNoCaptureAfterPowerLoss",
		},
		{
			name: "capture_ignores_callers_clock", file: "core/shard/holds.go",
			original: "closing.Capture.SentAtMs)", replacement: "0)",
			testPackage: "core/engine", testName: "TestCallersClockCountsOnlyAfterOutage",
		},
		{
			name: "callers_clock_is_logged", file: "core/shard/holds.go",
			original: "closing.Capture.SentAtMs = 0", replacement: "",
			testPackage: "core/engine", testName: "TestCallersClockCountsOnlyAfterOutage",
		},
		{
			name: "outage_starts_no_epoch", file: "core/payment/clock.go",
			original: "c.epoch++", replacement: "",
			testPackage: "core/engine", testName: "TestTwoRightClocksPreventLateCaptureAfterPowerLoss",
		},
		{
			name: "outage_keeps_late_expires_at", file: "core/payment/clock.go",
			original: "s.correctLateHolds()", replacement: "",
			testPackage: "core/engine", testName: "TestCorrectionOfFastClocksPreventsLateCaptureAfterPowerLoss",
		},
		{
			name: "second_outage_lowers_expires_at", file: "core/payment/expires_at.go",
			original: " || open.epoch != c.epoch", replacement: "",
			testPackage: "core/engine", testName: "TestNoHoldIsCapturedLateAfterUncountedOutage",
		},
		{
			name: "checkpoint_forgets_wall_offset", file: "core/payment/view.go",
			original: "s.clock.wallOffsetMs != 0 &&", replacement: "false &&",
			testPackage: "core/payment", testName: "TestOnlyOutageLowersExpiresAtAfterClocksAreSetBack",
		},
		{
			name: "pause_discards_clocks_of_peers", file: "core/engine/clock.go",
			original: "if now >= r.frozenUntil {", replacement: "if true {",
			testPackage: "core/engine", testName: "TestSlowClockOfResumedLeaderAdmitsNoLateCapture",
		},
		{
			name: "checkpoint_forgets_outage", file: "core/payment/view.go",
			original: "open.epoch != s.clock.epoch", replacement: "false",
			testPackage: "core/payment", testName: "TestSecondLatestClockCountsOnlyAfterOutage",
		},
		{
			name: "backup_omits_expires_at", file: "core/payment/hold_records.go",
			original: "restarted.expiresAtMs = min(", replacement: "_ = min(",
			testPackage: "core/engine", testName: "TestClocksAtBackupChangeNoRestoredHold",
		},
		{
			name: "old_backup_is_not_dated", file: "core/payment/hold_records.go",
			original: "if dated.isUndated() {", replacement: "if false {",
			testPackage: "core/engine", testName: "TestTimeUntilRestoreCountsForCaptureAndNotForExpiry",
		},
		{
			name: "delayed_readings_set_expires_at", file: "core/engine/clock.go",
			original: "offsetMs+known.health.RoundTrip.Milliseconds()", replacement: "offsetMs",
			testPackage: "core/engine", testName: "TestNetworkDelayDoesNotAdvanceExpiresAt",
		},
		{
			name: "upgrade_forgets_gaps", file: "core/payment/expires_at.go",
			original: "limit := s.clock.getCaptureLimit(open)\n\t\tif", replacement: "limit := captureLimit{}\n\t\tif",
			testPackage: "core/engine", testName: "TestHoldFromBeforeUpgradeIsNotCapturedLate",
		},
		{
			name: "hold_from_before_version_4_ignores_first_send", file: "core/payment/expires_at.go",
			original: "firstSentMs + open.timeoutMs", replacement: "math.MaxInt64 / 2",
			testPackage: "core/payment", testName: "TestHoldFromBeforeVersion4ExpiresByItsFirstSend",
		},
		{
			name: "old_entries_ignore_gaps", file: "core/kv/legacy/wallclock/wall_clock.go",
			original: "if len(c.gaps) == 0 {", replacement: "if true {",
			testPackage: "core/payment", testName: "TestEntriesBeforeVersion5ReplayAsReleased",
		},
		{
			name: "old_backup_has_first_sent_at", file: "core/payment/hold_records.go",
			original: "if options.OmitsExpiresAt {", replacement: "if false {",
			testPackage: "core/payment", testName: "TestHoldRecordOfFormat4HasNoNewField",
		},
		{
			name: "earlier_restore_stays_undated", file: "core/shard/write.go",
			original: "s.dateEarlierRestore()", replacement: "",
			testPackage: "core/engine", testName: "TestShardRestoredWithoutHorizonsCancelsNoLostWrite",
		},
	}...)
}
