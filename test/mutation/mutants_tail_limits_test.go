package mutation

import "cmp"

func init() {
	const oversized = "TestOversizedFrozenTailsBecomeSeveralFiles"
	for _, added := range []mutant{
		{
			name: "deletes_ignore_tail_reserve", file: "core/shard/settling.go", testName: "TestKeyedDeletesStopAtTheReserveOfTheTail",
			original: "case s.exceedsTailReserve(body):", replacement: "case false:",
		},
		{
			name: "expiries_ignore_tail_reserve", file: "core/shard/turn_returns.go", testName: "TestExpiriesWaitForTheReserveOfTheTail",
			original: "count == limit || !s.hasTailReserve(release.Key)", replacement: "count == limit",
		},
		{
			name: "tail_reserve_omits_unapplied_entries", file: "core/shard/tail_reserve.go", testName: "TestConcurrentVoidsStopAtTheReserveOfTheTail",
			original: "(isBalance || ", replacement: "(isBalance || true || ",
		},
		{
			name: "deletes_ignore_node_tail_reserve", file: "core/shard/tail_reserve.go", testName: "TestShardsOfLimitedNodesShareOneTailReserve",
			original: "if s.HasCapacity() {", replacement: "if true {",
		},
		{
			name: "node_tail_reserve_binds_nodes_with_room", file: "core/shard/tail_reserve.go", testName: "TestNodeTailReserveStopsClosingsOnlyAtAResourceLimit",
			original: "if s.HasCapacity() {", replacement: "if false {",
		},
		{
			name: "oversized_tail_is_built", file: "core/filesync/tasks.go", testName: oversized,
			original: "return state.isFrozenOversized(kind) && ", replacement: "return false && ",
		},
		{
			name: "split_loses_the_tail", file: "core/outcome/split.go",
			original: "\t\treturned.addRecord(record)", replacement: "_ = record",
			testPackage: "testsupport/sim", testName: "TestTailsThatWaitForFilesStayBoundedAndAreSplit",
		},
		{
			name: "split_separates_hold_and_closing", file: "core/outcome/split.go",
			original: "source.visitRecords(record.Hash, kept.addRecord)", replacement: "kept.addRecord(record)",
			testPackage: "core/outcome", testName: "TestSplitKeepsAHoldWithItsClosingAndNoLaterRecord",
		},
	} {
		added.testPackage = cmp.Or(added.testPackage, "core/engine")
		mutants = append(mutants, added)
	}
}
