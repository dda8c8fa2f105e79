package mutation

func init() {
	const (
		format      = "core/historyfile"
		damage      = "TestDamageIsAnErrorAndNeverAGap"
		acceptance  = "TestCatalogAcceptsOnlyFilesThatKeepEveryRecord"
		engine      = "core/engine"
		simulator   = "testsupport/sim"
		simulated   = "TestStatementsAndSnapshotsAddUpThroughMerges"
		cli         = "tools/cli"
		restoration = "TestRestoreKeepsEveryStatement"
	)
	for _, added := range []mutant{
		{
			name: "damaged_block_is_skipped", file: "historyfile/file.go", testPackage: format, testName: damage,
			original: `return f.NewDamageError("block %d has a wrong checksum or encoding", block)`, replacement: "continue",
		},
		{
			name: "key_ends_with_its_first_block", file: "historyfile/file.go", testPackage: format, testName: "TestKeyIsReadNewestFirstFromAnyPosition",
			original: "min(index.findBlock(buildSortKey(hash, 0))+1,", replacement: "min(first+1,",
		},
		{
			name: "equal_hashes_are_one_key", file: "historyfile/file.go", testPackage: format, testName: "TestKeyIsReadNewestFirstFromAnyPosition",
			original: "!bytes.Equal(record.Key, key)", replacement: "!bytes.Equal(nil, nil) || hashKey(record.Key) != hash",
		},
		{
			name: "merge_with_other_records_is_added", file: "historyfile/catalog.go", testPackage: format, testName: acceptance,
			original: " || file.Summary != SumFiles(c.files[start:end])",
		},
		{
			name: "file_after_a_gap_is_added", file: "historyfile/catalog.go", testPackage: format, testName: acceptance,
			original: " || GetStart(&file) != c.end",
		},
		{
			name: "file_is_added_on_one_report", file: "filesync/tasks.go", testPackage: engine,
			testName: "TestHistoryStaysInTheStateUntilAWriteQuorumHasFlushedIt",
			original: "c.isWriteQuorum(hasFile)", replacement: "hasFile(c.findMember(current.task.builder))",
		},
		{
			name: "files_are_not_pinned", file: "historyfile/catalogs.go", testPackage: engine, testName: "TestBackupPinsSupersededHistoryFiles",
			original: "range c.History.files {", replacement: "range c.History.files[:0] {",
		},
		{
			name: "tail_is_outside_the_budget", file: "filesync/series.go", testPackage: engine, testName: "TestHistoryCountsAgainstTheBudgetOfAFollower",
			original: " + s.History.TailBytes",
		},
		{
			name: "full_shard_accepts_credits", file: "shard/settling.go", testPackage: engine,
			testName: "TestShardWhoseHistoryCannotBecomeFilesRefusesWritesAndCredits",
			original: "return store.GetHistory().IsEnabled() &&", replacement: "return false &&",
		},
		{
			name: "drop_keeps_retained_since", file: "historyfile/catalog.go", testPackage: simulator, testName: "TestDamagedHistoryFilesLeaveNoGap",
			original: "c.horizon = max(c.horizon, SumFiles(c.files[:count]).MaxTime+1)",
		},
		{
			name: "statement_skips_an_unreadable_file", file: "statement/statement.go", testPackage: simulator, testName: "TestDamagedHistoryFilesLeaveNoGap",
			original: "r.visitRecord); err != nil {", replacement: "r.visitRecord); false {",
		},
		{
			name: "batch_starts_at_its_file", file: "historyfile/batch.go", testPackage: simulator, testName: simulated,
			original: "batch.Start.Sum += record.GetChecksum()",
		},
		{
			name: "records_expire_early", file: "history/expiry.go", testPackage: simulator, testName: "TestHistoryExpiresOnlyAfterItsRetention",
			original: "s.expireSeals(minClockMs - s.retentionMs)", replacement: "s.expireSeals(minClockMs - s.retentionMs/2)",
		},
		{
			name: "backup_omits_the_tails", file: "../daemon/server/snapshots.go", testPackage: cli, testName: restoration,
			original: "		w.writeChanges()\n",
		},
		{
			name: "salvage_keeps_retained_since", file: "../tools/backup/restore_history.go", testPackage: cli,
			testName: "TestLostHistoryFileIsAnErrorUntilItIsGivenUp",
			original: ", sources[index].catalogs.History.GetRetainedSinceMs()",
		},
	} {
		added.name = "history_" + added.name
		added.file = "core/" + added.file
		mutants = append(mutants, added)
	}
}
