package mutation

func init() {
	for _, added := range []mutant{
		{
			name: "truncated_file_is_a_copy", file: "filesync/inventory.go", testName: "TestTruncatedFileIsNoCopy",
			original: "changed.sizeBytes != changed.descriptor.GetFileBytes()", replacement: "false",
		},
		{
			name: "returning_member_keeps_its_old_report", file: "filesync/copies.go", testName: "TestReturningMemberNeverCountsWithoutTheFilesThatItMissed",
			original: "max(c.membersIndex, member.missedIndex)", replacement: "c.membersIndex",
		},
		{
			name: "any_file_makes_a_keeper", file: "filesync/deletion.go", testName: "TestFormerMemberKeepsTheArchiveOnlyWithEveryFile",
			original: "s.isIntended(s.getSelf()) && !s.keepsArchive", replacement: "false",
		},
		{
			name: "any_keeper_has_the_old_files", file: "filesync/keepers.go", testName: "TestSubstituteCountsOnlyIfItsKeeperHasItsMissingFiles",
			original: "keeper.catalog.includes(oldCatalog) && ",
		},
		{
			name: "substitute_counts_without_new_files", file: "filesync/copies.go", testName: "TestSubstituteCountsOnlyIfItsKeeperHasItsMissingFiles",
			original: " && c.hasAllButOldFiles(member)",
		},
		{
			name: "limited_successor_is_exempt", file: "filesync/copies.go", testName: "TestFormerMemberKeepsItsFilesUntilItsSuccessorHasThem",
			original: "member.report.completeIndex > 0 ||", replacement: "true ||",
		},
		{
			name: "successor_without_a_report_is_exempt", file: "filesync/copies.go", testName: "TestFormerMemberKeepsItsFilesUntilItsSuccessorHasThem",
			original: "return !slices.ContainsFunc(c.formerMembers,", replacement: "return true || !slices.ContainsFunc(c.formerMembers,",
		},
		{
			name: "joiner_accepts_any_archive", file: "engine/state_copy.go", testName: "TestJoinerRefusesAStateWhoseFilesNoLongerFit",
			original: "uint64(archiveBytes) > roomBytes", replacement: "false",
		},
		{
			name: "merged_file_is_reported_unchecked", file: "filesync/member.go", testName: "TestMembersRefuseAMergedFileThatLacksARecord",
			original: " && s.isChecked(lane)",
		},
		{
			name: "merge_outlasts_drop_of_its_input", file: "filesync/tasks.go", testName: "TestDropOfInputEndsItsMerge",
			original: "c.countMergeInputs(laneIndex) != current.inputCount", replacement: "false",
		},
	} {
		added.file = "core/" + added.file
		added.testPackage = "core/engine"
		mutants = append(mutants, added)
	}
}
