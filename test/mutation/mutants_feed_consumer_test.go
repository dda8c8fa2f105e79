package mutation

func init() {
	mutants = append(mutants,
		mutant{
			name: "feed_point_omits_its_record", file: "core/feed/page.go",
			original: "points = point.AppendTo(points)", replacement: "points = r.page.Next.AppendTo(points)",
			testPackage: "core/feed", testName: "TestEachPointOfAPageContinuesAfterItsChange",
		},
		mutant{
			name: "cursor_in_a_page_covers_the_whole_page", file: "router/watch_batch.go",
			original: "w.setProgress(shard, progress)", replacement: "_ = progress\nw.setProgress(shard, page.Next)",
			testPackage: "router", testName: "TestConsumerThatStopsAtEachFirstCursorGetsEveryChangeOnce",
		},
		mutant{
			name: "cursors_follow_only_the_clock", file: "router/watch_batch.go",
			original: "len(w.batch.Changes) >= spacing ||", replacement: "len(w.batch.Changes) >= spacing<<20 ||",
			testPackage: "router", testName: "TestCursorsFollowABoundedNumberOfChanges",
		},
		mutant{
			name: "due_cursor_overtakes_results", file: "router/watch.go",
			original: "count > 0 && w.canContinue(ctx)", replacement: "count > 0 && !w.isCursorDue()",
			testPackage: "router", testName: "TestDueCursorWaitsForTheResultsThatHaveArrived",
		},
	)
}
