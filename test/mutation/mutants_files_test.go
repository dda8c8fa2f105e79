package mutation

func init() {
	for _, added := range []mutant{
		{
			name: "file_added_on_one_report", file: "filesync/tasks.go", testName: "TestFileIsAddedOnlyOnceAWriteQuorumHasFlushedIt",
			original:    "c.isWriteQuorum(hasFile)",
			replacement: "hasFile(c.findMember(current.task.builder))",
		},
		{
			name: "file_reported_before_its_flush", file: "filesync/member.go", testName: "TestFileIsAddedOnlyOnceAWriteQuorumHasFlushedIt",
			original: " || current.file.presence != intact:", replacement: ":",
		},
		{
			name: "file_quorum_ignores_votes", file: "filesync/coordinator.go", testName: "TestFileNeedsAWriteQuorumOfThePresentTable",
			original:    "voters.ReachesThreshold(quorum.Write, matching)",
			replacement: "func() (count int) { for ; matching != 0; matching &= matching - 1 { count++ }; return }() > len(voters.Nodes)/2",
		},
		{
			name: "file_report_outlives_its_process", file: "filesync/shard.go", testName: "TestReportOfAnEarlierProcessDoesNotCount",
			original: "s.coordinator.forgetMember(node)",
		},
		{
			name: "failed_file_flush_is_reported", file: "filesync/copier.go", testName: "TestFullDisksKeepTheRecordsInTheState",
			original: "if err == nil {", replacement: "if true {",
		},
		{
			name: "stalled_builder_is_never_replaced", file: "filesync/tasks.go", testName: "TestAnotherMemberBuildsAfterATimeout",
			original: "s.getNow()-current.progressedAt > ", replacement: "0 > ",
		},
		{
			name: "unlisted_file_deleted_at_start", file: "filesync/deletion.go", testName: "TestRestartKeepsAFileWhoseEntryIsNotApplied",
			original: "unlisted.deletableIndex != 0 && ",
		},
		{
			name: "file_deleted_before_its_entry_is_applied", file: "filesync/deletion.go", testName: "TestMembersKeepAFileUntilTheyApplyItsEntry",
			original: " && unlisted.deletableIndex <= settledIndex", replacement: " && settledIndex >= 0",
		},
		{
			name: "file_deleted_before_its_entry_is_flushed", file: "filesync/deletion.go", testName: "TestDiskKeepsTheFilesOfItsFlushedCatalog",
			original: "min(s.state.AppliedIndex, s.flushedCommit.index)", replacement: "s.state.AppliedIndex",
		},
		{
			name: "file_deleted_for_a_deposed_leader", file: "filesync/deletion.go", testName: "TestRolledBackReplicaDeletesNothingForADeposedLeader",
			original: " && !s.replica.IsRecovering()",
		},
		{
			name: "offer_to_an_earlier_process_counts", file: "filesync/member.go", testName: "TestOfferToAnEarlierProcessDeletesNothing",
			original: " || message.BootID != s.node.host.GetBootID(s.getSelf())",
		},
		{
			name: "pinned_file_is_deleted", file: "filesync/deletion.go", testName: "TestBackupPinsSupersededFilesUntilItsLeaseEnds",
			original: "case s.isPinned(unlisted.name):", replacement: "case false:",
		},
		{
			name: "merge_skips_an_unreadable_input", file: "filesync/build.go", testName: "TestMergeNeverOmitsAnUnreadableInput",
			original:    "return expected, builder.LoadMerge(merge, getData)",
			replacement: "_, _ = expected, builder.LoadMerge(merge, getData); return builder.Summarize(), nil",
		},
		{
			name: "member_leaves_once_the_joiner_votes", file: "planner/membership.go", testName: "TestMemberLeavesOnlyOnceAWriteQuorumOfTheRestHasTheFiles",
			original: "s.mustAwaitFiles(table)", replacement: "false",
		},
		{
			name: "former_member_deletes_unasked", file: "filesync/deletion.go", testName: "TestFormerMemberKeepsAndServesTheLastCopies",
			original: "s.requestAt = s.getNow() + releaseInterval", replacement: "s.isReleased = true",
		},
		{
			name: "release_precedes_the_joiners_copy", file: "filesync/copies.go", testName: "TestFormerMemberKeepsAndServesTheLastCopies",
			original: "if needsAllFiles && ", replacement: "if false && needsAllFiles && ",
		},
		{
			name: "release_needs_no_write_quorum", file: "filesync/copies.go", testName: "TestReleaseNeedsAWriteQuorumBesideExemptMembers",
			original: "return c.isWriteQuorum(hasAllFiles)", replacement: "return true",
		},
		{
			name: "substitute_never_fetches_old_files", file: "filesync/copier.go", testName: "TestSubstituteFetchesOldFilesOnlyForALostMember",
			original: " || s.offer.needsAllFiles",
		},
	} {
		added.file = "core/" + added.file
		added.testPackage = "core/engine"
		mutants = append(mutants, added)
	}
}
