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
	} {
		added.testPackage = cmp.Or(added.testPackage, "core/engine")
		mutants = append(mutants, added)
	}
}
