package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "capture_passes_unapplied_hold", file: "core/shard/unapplied.go",
			original: "logged.RequestID == requestID && logged.Transfer.HoldTimeoutMs > 0", replacement: "false",
			testPackage: "core/engine", testName: "TestCaptureBehindUncommittedHoldMeetsItsDeadlines",
		},
		{
			name: "capture_believes_slow_leader", file: "core/engine/capture_clock.go",
			original: "earliestMs-maxRoundingErrorMs <= ownOffsetMs", replacement: "earliestMs != 0",
			testPackage: "core/engine", testName: "TestLongSuddenDelayAdmitsNoCaptureAfterExpiresAt",
		},
		{
			name: "backup_copies_late_expires_at", file: "core/payment/hold_records.go",
			original: "s.clock.boundExpiresAtMs(open)", replacement: "open.expiresAtMs",
			testPackage: "core/engine", testName: "TestCorrectionOfFastClocksPreventsLateCaptureAfterRestore",
		},
	}...)
}
