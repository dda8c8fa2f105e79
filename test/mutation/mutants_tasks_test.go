package mutation

import "cmp"

func init() {
	const unavailable = "TestUnavailableFileStopsNoOtherMergeAndNoNewWrite"
	for _, added := range []mutant{
		{
			name: "merge_plans_an_unavailable_input", file: "core/filesync/unavailable.go", testName: unavailable,
			original: "return queue == unavailableQueue || ", replacement: "return ",
		},
		{
			name: "filter_of_lost_file_is_evicted", file: "core/lookup/filter_cache.go",
			testPackage: "core/lookup", testName: "TestNewerFiltersNeverEvictThatOfALostFile",
			original: "if isLoaded && ", replacement: "if false && isLoaded && ",
		},
		{
			name: "leader_assumes_its_old_files_available", file: "core/filesync/unavailable.go", testName: "TestLeaderWithoutOldFilesMergesBesideAnUnavailableFile",
			original: "next.oldCount = s.inventory.count(oldQueue)",
		},
		{
			name: "dead_holder_keeps_its_task", file: "core/filesync/tasks.go", testName: "TestAnotherMemberBuildsOnceAllHoldersAreDown",
			original: " && !s.getHealth(holder.node).Down",
		},
		{
			name: "task_times_out_despite_progress", file: "core/filesync/slow_fetch.go", testName: "TestTaskLastsWhileItsFetchesProgress",
			original: "current.progressedAt = c.shard.getNow()",
		},
		{
			name: "stopped_fetch_counts_as_progress", file: "core/filesync/slow_fetch.go", testName: "TestTaskEndsAfterItsFetchesStop",
			original: "if fetchedBytes > current.fetchedBytes {", replacement: "if fetchedBytes > 0 {",
		},
		{
			name: "slow_fetch_starts_no_build", file: "core/filesync/slow_fetch.go", testName: "TestMembersOnSlowLinksBuildTheFilesThemselves",
			original: "s.startLocalBuild(lane, fetch)",
		},
		{
			name: "fetch_from_dead_source_continues", file: "core/filesync/slow_fetch.go", testName: "TestFetchesMoveFromADeadBuilderToAnotherHolder",
			original: "if s.getHealth(fetch.From).Down {", replacement: "if false {",
		},
		{
			name: "build_fails_beside_its_fetch", file: "core/filesync/build.go", testName: "TestBuilderReplacesItsFetchForAnEarlierTask",
			original: "s.findReplaceableFetch(result)", replacement: "(*Fetch)(nil)",
		},
		{
			name: "simulated_slow_fetch_starts_no_build", file: "core/filesync/slow_fetch.go",
			testPackage: "testsupport/sim", testName: "TestTailsBecomeFilesOnSlowLinks",
			original: "s.startLocalBuild(lane, fetch)",
		},
		{
			name: "stalled_fetch_of_earlier_task_continues", file: "core/filesync/slow_fetch.go", testName: "TestFetchesFromAStalledBuilderDelayAFileByOneTimeout",
			original: "if isOfEarlierTask && ", replacement: "if false && isOfEarlierTask && ",
		},
		{
			name: "drop_trusts_its_own_clock_reading", file: "core/outcome/forgetting.go",
			testPackage: "core/outcome", testName: "TestDropWithSlowClocksCoversUndatedWrite",
			original:    "horizonMs = max(horizonMs, nowMs)",
			replacement: "horizonMs = max(min(horizonMs, nowMs+maxSenderClockLead.Milliseconds()), nowMs)",
		},
		{
			name: "next_task_deletes_the_same_file", file: "core/filesync/deletion.go", testName: "TestCopiesOfATailAccumulateOverItsTasks",
			original: "case s.awaitsRebuild(unlisted):",
		},
	} {
		added.testPackage = cmp.Or(added.testPackage, "core/engine")
		mutants = append(mutants, added)
	}
}
