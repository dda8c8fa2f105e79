package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "capture_believes_delayed_readings", file: "core/payment/expires_at.go",
			original: "l.expiresAtMs - now.CaptureMs", replacement: "l.expiresAtMs - now.LatestMs",
			testPackage: "core/engine", testName: "TestSuddenNetworkDelayAdmitsNoCaptureAfterExpiresAt",
		},
		{
			name: "capture_believes_fast_leader", file: "core/engine/capture_clock.go",
			original: " && ownOffsetMs <= latestMs+maxRoundingErrorMs", replacement: "",
			testPackage: "core/engine", testName: "TestFastLeaderRefusesNoTimelyCapture",
		},
	}...)
}
