package mutation

func init() {
	const load, backlogTest = "core/shard/payment_load.go", "TestBacklogOfStepsRefusesNewWorkBeforeCaptures"
	mutants = append(mutants, []mutant{
		{
			name: "attempt_joins_any_backlog", file: load,
			original: "plan.IsVoter(index) &&", replacement: "index < 0 &&",
			testPackage: "core/engine", testName: backlogTest,
		},
		{
			name: "capture_is_refused_with_new_work", file: load,
			original: "captureDelayFactor = 4", replacement: "captureDelayFactor = 1",
			testPackage: "core/engine", testName: backlogTest,
		},
		{
			name: "backlog_refuses_resend_of_hold", file: load,
			original: " || s.machine.getOutcomes().HasRecord(hold, check)", replacement: "",
			testPackage: "core/engine", testName: backlogTest,
		},
		{
			name: "inquiry_is_repeated_in_flight", file: "core/coordinator/node.go",
			original: "n.inquired[posting] = struct{}{}", replacement: "_ = posting",
			testPackage: "core/coordinator", testName: "TestPostingHasOneInquiryOrAbortInFlight",
		},
	}...)
}
