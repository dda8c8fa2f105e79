package mutation

func init() {
	mutants = append(mutants,
		mutant{
			name: "background_budget_ignores_the_loop_wait", file: "core/admission/cpu_budget.go",
			original: "b.cores *= delayedFactor", replacement: "b.cores *= exhaustedFactor",
			testPackage: "core/admission", testName: "TestCPUBudgetFollowsTheSpareCPUTime",
		},
		mutant{
			name: "catch_up_pages_ignore_the_budget", file: "core/shard/feed_queue.go",
			original: "if delay > 0 {", replacement: "if false {",
			testPackage: "core/engine", testName: "TestCatchUpPagesGetOnlyTheBudgetAndLivePagesPassThem",
		},
		mutant{
			name: "live_pages_wait_behind_catch_up", file: "core/shard/feed.go",
			original: "page.IsLive())", replacement: "false)",
			testPackage: "core/engine", testName: "TestCatchUpPagesGetOnlyTheBudgetAndLivePagesPassThem",
		},
		mutant{
			name: "live_pages_ignore_the_budget", file: "core/shard/feed_queue.go",
			original: "case delay == 0 && state.liveJobBytes", replacement: "case state.liveJobBytes",
			testPackage: "core/engine", testName: "TestFloodOfLivePagesIsDeferredAndNeverRefused",
		},
		mutant{
			name: "statements_ignore_the_budget", file: "core/shard/list_changes.go",
			original: "e.Budget.GetDelay(admission.StatementWork, e.Now)", replacement: "time.Duration(0)",
			testPackage: "core/engine", testName: "TestStatementsBeyondTheBudgetAreRefused",
		},
		mutant{
			name: "consumers_repeat_a_running_pass", file: "core/shard/feed_queue.go",
			original: "return pass.name == name", replacement: "return false",
			testPackage: "core/engine", testName: "TestConsumersShareAPassOverAFile",
		},
		mutant{
			name: "cached_batch_ignores_the_sum", file: "core/feed/batch_cache.go",
			original: " && entry.sums[offset] == start.Sum", replacement: "",
			testPackage: "core/engine", testName: "TestConsumersShareAPassOverAFile",
		},
		mutant{
			name: "batch_in_use_is_evicted", file: "core/feed/batch_cache.go",
			original: "return now >= entry.inUseUntil && (", replacement: "return (",
			testPackage: "core/feed", testName: "TestBatchServesAnyPointAndStaysWhileInUse",
		},
	)
}
