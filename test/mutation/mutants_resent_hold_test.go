package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "lost_hold_gets_second_timeout", file: "core/payment/expires_at.go",
			original: "min(nowMs, firstSentMs)", replacement: "nowMs",
			testPackage: "core/engine", testName: "TestHoldThatRestoreLostGetsNoSecondTimeout",
		},
		{
			name: "fast_caller_raises_expires_at_after_restore", file: "core/payment/expires_at.go",
			original: "min(nowMs, firstSentMs)", replacement: "firstSentMs",
			testPackage: "core/engine", testName: "TestHoldThatNoRestoreLostGetsWholeTimeout",
		},
	}...)
}
