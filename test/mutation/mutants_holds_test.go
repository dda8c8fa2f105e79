package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "closing_is_judged_by_old_clock", file: "core/shard/holds.go",
			original: "return store.GetClock().Ms < deadlineMs &&", replacement: "return false &&",
			testPackage: "core/engine", testName: "TestClosingAfterTimeoutIsRejectedAroundOutage",
		},
		{
			name: "closing_is_judged_by_time_of_its_iteration", file: "core/shard/holds.go",
			original: "admitted.receivedAt == s.env.Now || ", replacement: "",
			testPackage: "core/engine", testName: "TestCaptureThatArrivesDuringPauseOfIterationIsRejected",
		},
	}...)
}
