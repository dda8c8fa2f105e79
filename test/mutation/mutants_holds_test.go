package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "capture_ignores_expires_at_after_outage", file: "core/payment/expires_at.go",
			original: "return l.expiresAtMs - now.LatestAfterOutageMs", replacement: "return 1",
			testPackage: "core/engine", testName: "TestNoHoldIsCapturedLateAfterUncountedOutage",
		},
		{
			name: "capture_believes_reset_wall_clock", file: "core/payment/expires_at.go",
			original: "> maxRemainingMs+maxWallClockLagMs", replacement: "== 0",
			testPackage: "core/engine", testName: "TestNoHoldIsCapturedLateAfterUncountedOutage",
		},
		{
			name: "closing_is_judged_by_old_clock", file: "core/shard/holds.go",
			original: " || remaining <= 0 || s.isAnchorChanging() {", replacement: " {",
			testPackage: "core/engine", testName: "TestRestartedLeaderWithSlowWallClocksRejectsClosingAfterTimeout",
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
			name: "hold_is_kept_with_closing_before_version_4", file: "core/kv/legacy/table.go",
			original: "t.Rules.hasVersion4Rules() && ", replacement: "",
			testPackage: "core/kv", testName: "TestHoldIsForgottenBeforeItsClosingOnlyBelowVersion4",
		},
		{
			name: "backup_omits_hold_of_unexpired_closing", file: "core/kv/legacy/table_view.go",
			original: "!v.hasUnexpiredPartner(current, data, isInTransit)", replacement: "true",
			testPackage: "core/kv", testName: "TestHoldAndClosingAreForgottenTogether",
		},
		{
			name: "backup_uses_logged_clock", file: "core/payment/hold_records.go",
			original: "max(s.clock.logged.Ms, minClockMs)", replacement: "s.clock.logged.Ms",
			testPackage: "core/engine", testName: "TestBackupRevivesNoOverdueHold",
		},
		{
			name: "overdue_hold_is_open_after_restore", file: "core/payment/expires_at.go",
			original: "open.timeoutMs == overdueTimeoutMs", replacement: "false",
			testPackage: "core/payment", testName: "TestHoldThatWasDueAtBackupIsNeverCapturable",
		},
		{
			name: "backup_has_no_margin", file: "core/payment/hold_records.go",
			original: "s.computeMarginMs(open, limit, restarted.timeoutMs, options)", replacement: "0",
			testPackage: "core/payment", testName: "TestMarginOfOldBackupLowersExpiresAt",
		},
		{
			name: "median_of_running_clocks_admits_capture", file: "core/engine/clock.go",
			original: "max(len(e.peerList), len(offsets))/2", replacement: "len(offsets)/2",
			testPackage: "core/engine", testName: "TestSlowMajorityOfRunningClocksAdmitsNoLateCapture",
		},
		{
			name: "log_takes_slow_half_of_wall_clocks", file: "core/engine/clock.go",
			original: "if !c.isNarrowed {", replacement: "if true {",
			testPackage: "core/engine", testName: "TestExpiresAtFollowsRightClocks",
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
			testPackage: "core/engine", testName: "TestCallersClockCountsAfterInheritedBoundHasDrifted",
		},
		{
			name: "known_anchor_has_no_gap", file: "core/shard/clock.go",
			original: "logged.Anchor.BootID != 0 && mayOmitTime,", replacement: "logged.Anchor.BootID != 0 && mayOmitTime && !s.clock.isAnchorKnown,",
			testPackage: "core/engine", testName: "TestNoHoldIsCapturedLateAfterLongOutage",
		},
		{
			name: "inherited_bound_outlasts_later_advances", file: "core/shard/clock_bounds.go",
			original: "if b.ConfirmedReading == 0 {", replacement: "if true {",
			testPackage: "core/engine", testName: "TestInheritedBoundFromBeforeHoldDoesNotExpireIt",
		},
		{
			name: "expires_at_follows_fast_clocks", file: "core/shard/holds.go",
			original: "ReadWallTime().EarliestMs", replacement: "ReadWallTime().LatestMs",
			testPackage: "core/engine", testName: "TestFastMinorityBeforePowerLossLengthensNoRestoredHold",
		},
	}...)
	// Each test of a restored hold's expiry must catch a shift in either direction.
	const complete = "complete(open, &restarted)"
	for _, test := range []struct{ suffix, testName string }{
		{"after_outage", "TestBackupRevivesNoOverdueHold"},
		{"after_wrong_minority", "TestWrongMinorityBeforePowerLossMisleadsNoCaptureOrBackup"},
		{"after_upgrade", "TestHoldFromBeforeUpgradeIsNotCapturedLate"},
		{"after_long_outage", "TestSalvageAfterLongOutageRevivesNoHold"},
		{"beside_slow_clocks", "TestBackupBesideSlowHalfOfClocksRevivesNoOverdueHold"},
		{"beside_fast_clocks", "TestRestoredHoldExpiresWithSource"},
	} {
		for _, shift := range []struct{ direction, assignment string }{{"late", " += 500"}, {"early", " -= 500"}} {
			mutants = append(mutants, mutant{
				name: "restored_hold_expires_" + shift.direction + "_" + test.suffix, file: "core/payment/hold_records.go",
				original:    complete,
				replacement: complete + "; if restarted.timeoutMs > 500 { restarted.timeoutMs" + shift.assignment + " }",
				testPackage: "core/engine", testName: test.testName,
			})
		}
	}
}
