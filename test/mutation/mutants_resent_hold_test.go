package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "lost_hold_gets_second_timeout", file: "core/payment/lost_hold.go",
			original: "min(nowMs, firstSentMs)", replacement: "nowMs",
			testPackage: "core/engine", testName: "TestHoldThatRestoreLostGetsNoSecondTimeout",
		},
		{
			name: "fast_caller_raises_expires_at_after_restore", file: "core/payment/lost_hold.go",
			original: "min(nowMs, firstSentMs)", replacement: "firstSentMs",
			testPackage: "core/engine", testName: "TestHoldThatNoRestoreLostGetsWholeTimeout",
		},
		{
			name: "ambiguous_hold_is_captured_without_expires_at", file: "core/payment/expires_at.go",
			original: "firstExpiresAtMs == 0 && s.", replacement: "false && s.",
			testPackage: "core/engine", testName: "TestCaptureOfAmbiguousHoldNeedsFirstExpiry",
		},
		{
			name: "capture_ignores_first_expires_at", file: "core/payment/expires_at.go",
			original: "limit = limit.lowerTo(firstExpiresAtMs)", replacement: "",
			testPackage: "core/engine", testName: "TestCaptureOfAmbiguousHoldNeedsFirstExpiry",
		},
		{
			name: "lost_hold_trusts_fast_clock", file: "core/payment/lost_hold.go",
			original: "firstSentMs-command.MaxRequestIDLead.Milliseconds())", replacement: "firstSentMs)",
			testPackage: "core/engine", testName: "TestCaptureOfAmbiguousHoldNeedsFirstExpiry",
		},
		{
			name: "restore_without_backup_time_gives_second_timeout", file: "core/payment/lost_hold.go",
			original: "return r.computeMinStartMs(firstSentMs) + open.timeoutMs", replacement: "return 0",
			testPackage: "core/engine", testName: "TestCaptureAfterRestoreAtVersion5",
		},
	}...)
}
