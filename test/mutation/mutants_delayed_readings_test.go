package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "capture_believes_delayed_readings", file: "core/shard/holds.go",
			original: ".IncludeOwnClock()", replacement: ".WallTime",
			testPackage: "core/engine", testName: "TestSuddenNetworkDelayAdmitsNoCaptureAfterExpiresAt",
		},
		{
			name: "capture_believes_fast_leader", file: "core/payment/expires_at.go",
			original: "t.OwnMs-t.LatestMs <= maxReadingDelayMs", replacement: "true",
			testPackage: "core/engine", testName: "TestFastLeaderRefusesNoTimelyCapture",
		},
	}...)
}
