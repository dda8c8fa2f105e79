package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "capture_ignores_clock_gap", file: "core/payment/clock_gaps.go",
			original: "(unixMs, s.clockMs) >= open.getCaptureDeadlineMs()", replacement: "(unixMs, s.clockMs) == noDeadline",
			testPackage: "core/engine", testName: "TestNoHoldIsCapturedLateAfterUncountedOutage",
		},
		{
			name: "capture_believes_reset_wall_clock", file: "core/payment/clock_gaps.go",
			original: "estimatedMs < loggedMs-maxWallClockLagMs", replacement: "false",
			testPackage: "core/engine", testName: "TestNoHoldIsCapturedLateAfterUncountedOutage",
		},
		{
			name: "closing_is_judged_by_old_clock", file: "core/shard/holds.go",
			original: "return store.GetPayments().GetClock().Ms < deadlineMs &&", replacement: "return false &&",
			testPackage: "core/engine", testName: "TestClosingAfterTimeoutIsRejectedAroundOutage",
		},
		{
			name: "closing_is_judged_by_time_of_its_iteration", file: "core/shard/holds.go",
			original: "admitted.receivedAt == s.env.Now || ", replacement: "",
			testPackage: "core/engine", testName: "TestCaptureThatArrivesDuringPauseOfIterationIsRejected",
		},
		{
			name: "hold_follows_old_reading", file: "core/shard/clock.go",
			original: "convertMs(c.logged.Ms) >= minAdvanceInterval", replacement: "convertMs(c.logged.Ms) >= time.Hour",
			testPackage: "core/engine", testName: "TestIdleTimeBeforeHoldDoesNotExtendItAfterPowerLoss",
		},
		{
			name: "closing_does_not_await_clock_replies", file: "core/shard/holds.go",
			original: " || s.isAnchorChanging()", replacement: "",
			testPackage: "core/engine", testName: "TestRestartedLeaderWithSlowWallClocksRejectsClosingAfterTimeout",
		},
		{
			name: "secret_hides_earlier_records", file: "core/kv/legacy/identities.go",
			original: "!i.hasAnyRecord(request.Kind, digest) ||", replacement: "true ||",
			testPackage: "core/kv", testName: "TestWriteFromBeforeSecretFindsItsOutcome",
		},
		{
			name: "hold_is_kept_with_closing_before_version_4", file: "core/outcome/idempotency_table.go",
			original: "t.keepsHoldWithClosing() && ", replacement: "",
			testPackage: "core/kv", testName: "TestHoldIsForgottenBeforeItsClosingOnlyBelowVersion4",
		},
		{
			name: "backup_omits_hold_of_unexpired_closing", file: "core/outcome/backup_records.go",
			original: "!generations.hasUnexpiredPartner(current, data, isInTransit)", replacement: "true",
			testPackage: "core/kv", testName: "TestHoldAndClosingAreForgottenTogether",
		},
		{
			name: "backup_uses_logged_clock", file: "core/payment/backup_records.go",
			original: "s.getRemainingMs(open, now)", replacement: "max(open.deadlineMs-s.clock.Ms, 1)",
			testPackage: "core/engine", testName: "TestBackupRevivesNoOverdueHold",
		},
		{
			name: "overdue_hold_is_open_after_restore", file: "core/shard/holds.go",
			original: " || s.machine.getPayments().WasOverdueInBackup(closing)", replacement: "",
			testPackage: "core/engine", testName: "TestBackupRevivesNoOverdueHold",
		},
		{
			name: "backup_guesses_between_wall_clocks", file: "core/payment/clock_gaps.go",
			original: " || longestMs-shortestMs > maxWallClockLagMs", replacement: "",
			testPackage: "core/engine", testName: "TestBackupIsRefusedWhileWallClocksDisagreeOnHold",
		},
		{
			name: "wall_clocks_expire_restored_hold", file: "core/payment/clock_gaps.go",
			original: "if s.hasMargins {", replacement: "if false {",
			testPackage: "core/engine", testName: "TestWrongWallClocksShortenNoRestoredHold",
		},
		{
			name: "backup_has_no_margin", file: "core/payment/backup_records.go",
			original: "s.computeMarginMs(open, now, restarted.timeoutMs)", replacement: "0",
			testPackage: "core/engine", testName: "TestFastMinorityBeforePowerLossLengthensNoRestoredHold",
		},
		{
			name: "margin_takes_slow_wall_clock", file: "core/payment/clock_gaps.go",
			original: "computeLatestClockMs(now.UpperUnixMs,", replacement: "computeLatestClockMs(now.LowerUnixMs,",
			testPackage: "core/engine", testName: "TestBackupBesideSkewedClocksRevivesNoOverdueHold",
		},
		{
			name: "margin_ignores_gap_after_restore", file: "core/payment/clock_gaps.go",
			original: "(unixMs, s.clockMs) >= open.getCaptureDeadlineMs()", replacement: "(unixMs, s.clockMs) >= open.deadlineMs",
			testPackage: "core/engine", testName: "TestMarginOfRestoredHoldEndsCapturesOnTime",
		},
		{
			name: "median_of_running_clocks_admits_capture", file: "core/engine/clock.go",
			original: "max(len(e.peerList), len(offsets))/2", replacement: "len(offsets)/2",
			testPackage: "core/engine", testName: "TestSlowMajorityOfRunningClocksAdmitsNoLateCapture",
		},
		{
			name: "log_takes_slow_half_of_wall_clocks", file: "core/engine/clock.go",
			original: "if !c.isNarrowed {", replacement: "if true {",
			testPackage: "core/engine", testName: "TestSlowWallClocksBeforeOutageShortenNoRestoredHold",
		},
		{
			name: "restart_forgets_clocks", file: "core/engine/inherited_clocks.go",
			original: "e.clock = c\n", replacement: "_ = c\n",
			testPackage: "core/engine", testName: "TestOutageOfAllProcessesCountsWithoutWallClocks",
		},
		{
			name: "inherited_bound_overrides_heard_clock", file: "core/engine/peer_clock.go",
			original: "if !found {", replacement: "if !found || len(h.clock.inherited) > 0 {",
			testPackage: "core/engine", testName: "TestHeardClockOverridesInheritedBoundWithoutQuorum",
		},
		{
			name: "inherited_time_outlasts_agreement", file: "core/engine/clock.go",
			original: "if e.clock.isAgreedTimeInherited {", replacement: "if false {",
			testPackage: "core/engine", testName: "TestCorrectionOfAllClocksDuringRestartRefusesNoRequestID",
		},
		{
			name: "drift_is_no_gap", file: "core/shard/clock.go",
			original: " || c.hasDrifted", replacement: "",
			testPackage: "core/engine", testName: "TestNoHoldIsCapturedLateAfterLongOutage",
		},
		{
			name: "inherited_bound_outlasts_later_advances", file: "core/shard/clock_bounds.go",
			original: "if b.ConfirmedReading == 0 {", replacement: "if true {",
			testPackage: "core/engine", testName: "TestInheritedBoundFromBeforeHoldDoesNotExpireIt",
		},
		{
			name: "capture_believes_fast_clocks_before_gap", file: "core/payment/clock_gaps.go",
			original: " + before.uncertaintyMs", replacement: "",
			testPackage: "core/engine", testName: "TestFastMinorityBeforePowerLossAdmitsNoLateCapture",
		},
	}...)
	// Each test of a restored hold's expiry must catch a shift in either direction. The start of the margin stays the same.
	const computeMargin = "restarted.marginMs = s.computeMarginMs(open, now, restarted.timeoutMs)"
	for _, test := range []struct{ suffix, testName string }{
		{"after_outage", "TestBackupRevivesNoOverdueHold"},
		{"after_wrong_minority", "TestWrongMinorityBeforePowerLossMisleadsNoCaptureOrBackup"},
		{"after_long_outage", "TestSalvageAfterLongOutageRevivesNoHold"},
		{"after_retried_backup", "TestRetriedBackupWithMarginRevivesNoOverdueHold"},
		{"after_partial_margin", "TestRestoredHoldWithMarginExpiresWithSource"},
	} {
		for _, shift := range []struct{ direction, assignment string }{{"late", " += 500"}, {"early", " -= 500"}} {
			mutants = append(mutants, mutant{
				name: "restored_hold_expires_" + shift.direction + "_" + test.suffix, file: "core/payment/backup_records.go",
				original:    computeMargin,
				replacement: computeMargin + "; if restarted.marginMs > 500 { restarted.timeoutMs" + shift.assignment + "; restarted.marginMs" + shift.assignment + " }",
				testPackage: "core/engine", testName: test.testName,
			})
		}
	}
}
