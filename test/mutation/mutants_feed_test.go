package mutation

func init() {
	mutants = append(mutants,
		mutant{
			name: "feed_skips_gap", file: "core/feed/page.go",
			original: "switch err := r.Snapshot.CheckPoint(r.GetPoint()); {",
			replacement: "if start := r.Snapshot.GetStart(); r.Request.Position < start.Position {\n" +
				"r.Request.Position, r.Request.Sum = start.Position, start.Sum\nr.page.Next = r.Request.FeedProgress\n}\n" +
				"switch err := r.Snapshot.CheckPoint(r.GetPoint()); {",
			testPackage: "core/feed", testName: "TestCursorBeforeAGapIsRefused",
		},
		mutant{
			name: "feed_compares_only_positions_in_tail", file: "core/history/snapshot.go",
			original: ".findPoint(point.Position) != point:", replacement: ".findPoint(point.Position).Position != point.Position:",
			testPackage: "core/feed", testName: "TestCursorFromBeforeARollbackIsRefused",
		},
		mutant{
			name: "feed_compares_only_positions_in_file", file: "core/feed/page.go",
			original: "batch.Start != r.GetPoint()", replacement: "batch.Start.Position != r.Request.Position",
			testPackage: "core/feed", testName: "TestCursorFromBeforeARollbackIsRefused",
		},
		mutant{
			name: "snapshot_overtakes_changes", file: "core/feed/page.go",
			original: "r.KeyPage != nil && r.isAtEnd()", replacement: "r.KeyPage != nil",
			testPackage: "core/feed", testName: "TestSnapshotPageWaitsForAllEarlierChanges",
		},
		mutant{
			name: "feed_skips_read_barrier", file: "core/shard/request.go",
			original:    "case command.PeekKind(body).IsRead():",
			replacement: "case command.PeekKind(body) == command.ReadFeed:\ns.answerRead(admitted, body)\ncase command.PeekKind(body).IsRead():",
			testPackage: "core/engine", testName: "TestReplicaBehindAFeedCursorDoesNotRefuseIt",
		},
	)
}
