package mutation

// Each of the simulator's oracles for the archive finds a bug that no scripted schedule leads it to.
func init() {
	const (
		resends = "TestResendsFindMergedFiles"
		crashes = "TestFilesSurviveCrashesBetweenSteps"
		damage  = "TestDamagedCopiesAreNeverAbsentRecords"
		moves   = "TestFormerMemberKeepsScarceFiles"
		drops   = "TestDroppedFileRefusesItsWrites"
	)
	for _, added := range []mutant{
		// A store without the archive gives the same answers.
		{
			name: "check_skips_frozen_tail", file: "core/lookup/check.go", testName: resends,
			original: "query.Frozen.VisitRecords(hash, check.AddRecord)", replacement: "",
		},
		{
			name: "missing_filter_means_absent", file: "core/lookup/check.go", testName: resends,
			original: "!listed.hasFilter || listed", replacement: "listed.hasFilter && listed",
		},
		{
			name: "unreadable_means_absent", file: "core/lookup/search.go", testName: drops,
			original: "Result{UnreadFile: unreadFile, IsUnreadable: true}", replacement: "Result{Check: search.buildCheck()}",
		},
		{
			name: "stale_check_is_accepted", file: "core/kv/archive.go", testName: "TestNewLeaderRepeatsStaleChecks",
			original: "!s.outcomes.IsCheckCurrent(check)", replacement: "false",
		},
		{
			name: "drop_keeps_horizon", file: "core/outcome/archive.go", testName: drops,
			original: "s.forgetFile(file.MaxTime, drop.UnixMs)", replacement: "",
		},
		{
			name: "retention_ends_at_seal", file: "core/outcome/retention.go", testName: "TestFiniteRetentionExpiresFiles",
			original: "s.clockMs + retentionMs + max(getSenderLeadMs(retentionMs), timeUnitMs)", replacement: "s.clockMs + 1",
		},
		// A write quorum has each file.
		{
			name: "file_is_added_on_one_report", file: "core/filesync/tasks.go", testName: crashes,
			original: "c.isWriteQuorum(hasFile)", replacement: "hasFile != nil",
		},
		{
			name: "unlisted_file_is_deleted_at_start", file: "core/filesync/deletion.go", testName: "TestFilesSurviveRestartsBeforeTheirAddFileIsApplied",
			original: "isObsolete := s.isReleased ||", replacement: "isObsolete := s.isReleased || s.offer.sequence == 0 ||",
		},
		{
			name: "former_member_is_released_at_once", file: "core/filesync/deletion.go", testName: moves,
			original: "if s.isReleased || s.inventory.count(unlistedQueue) == 0 ||", replacement: "s.isReleased = true\nif s.isReleased ||",
		},
		{
			name: "shard_never_lacks_copies", file: "core/filesync/status.go", testName: "TestWipingEachDiskInTurnLosesNoFile",
			original: "s.replica.IsLeader() && status.FileCount > 0", replacement: "false",
		},
		// A savepoint and its pinned files have every outcome.
		{
			name: "pinned_file_is_deleted", file: "core/filesync/deletion.go", testName: resends,
			original: "case s.isPinned(unlisted.name):", replacement: "case false:",
		},
		{
			name: "view_omits_frozen_records", file: "core/outcome/archive_view.go", testName: resends,
			original: "stateformat.FrozenTailSection, s.frozen.records.log, yield", replacement: "stateformat.FrozenTailSection, nil, yield",
		},
		// A healed cluster has each file on each member, and no other.
		{
			name: "old_files_are_not_fetched", file: "core/filesync/copier.go", testName: damage,
			original: "s.fetchQueue(oldQueue)", replacement: "",
		},
		{
			name: "superseded_files_stay", file: "core/filesync/deletion.go", testName: resends,
			original: "unlisted.deletableIndex = s.offer.index", replacement: "_ = s.offer.index",
		},
	} {
		added.name = "simulated_" + added.name
		added.testPackage = "testsupport/sim"
		mutants = append(mutants, added)
	}
}
