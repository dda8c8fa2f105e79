package mutation

func init() {
	const repeatedRestore = "TestRepeatedRestoreAddsEachArchivedRecordOnce"
	const pins = "TestBackupPinsFilesOnEveryReplicaUntilItsLeaseEnds"
	mutants = append(mutants, []mutant{
		{
			name: "restore_adds_repeated_batch", file: "core/kv/restore_cursors.go",
			original: "batch.Previous == s.restoreCursors[batch.Stream]", replacement: "true",
			testPackage: "tools/backup", testName: repeatedRestore,
		},
		{
			name: "checkpoint_omits_restore_cursors", file: "core/kv/view_sections.go",
			original: "s.restoreCursors.yieldSection,", replacement: "",
			testPackage: "tools/backup", testName: repeatedRestore,
		},
		{
			name: "restore_cursor_only_counts_batches", file: "core/command/restore_batch.go",
			original: "RestoreCursor(xxh3.HashSeed(b.Records, uint64(b.Previous)))", replacement: "RestoreCursor(xxh3.HashSeed(nil, uint64(b.Previous)))",
			testPackage: "tools/backup", testName: "TestRestoreFailsIfAnEarlierRunSentOtherBatches",
		},
		{
			name: "restore_drops_time_of_archived_record", file: "core/outcome/backup_archive.go",
			original: "uint64(record.Time)", replacement: "0",
			testPackage: "tools/backup", testName: repeatedRestore,
		},
		{
			name: "scan_visits_newest_first", file: "core/archive/scan.go",
			original: "slices.Backward(offsets)", replacement: "slices.All(offsets)",
			testPackage: "core/archive", testName: "TestScanVisitsEachRecordOnceAndOldestFirst",
		},
		{
			name: "scan_repeats_merged_records", file: "core/archive/scan.go",
			original: "max(current.First, r.nextHash)", replacement: "current.First",
			testPackage: "core/archive", testName: "TestScanVisitsEachRecordOnceAndOldestFirst",
		},
		{
			name: "scan_in_hash_order", file: "core/archive/scan.go",
			original: "bits.Reverse64(number)", replacement: "number << (64 - sliceBits)",
			testPackage: "core/archive", testName: "TestPartOfScanMakesFileWithShortLookups",
		},
		{
			name: "pin_ends_with_the_view", file: "core/kv/savepoints.go",
			original: "request.IsBackup && request.Step == command.SnapshotRelease", replacement: "request.IsBackup",
			testPackage: "core/kv", testName: pins,
		},
		{
			name: "pin_takes_the_present_catalog", file: "core/kv/savepoints.go",
			original: "leased.view.GetCatalogs()", replacement: "s.OpenView().GetCatalogs()",
			testPackage: "core/kv", testName: "TestSavepointOfACreditPinsItsFilesBeforeItsLease",
		},
		{
			name: "old_command_backs_up_newer_shard", file: "daemon/server/old_commands.go",
			original: "case maxFormatVersion < version && isComplete:", replacement: "case maxFormatVersion < version && isComplete:\n\t\treturn nil\n\tcase false:",
			testPackage: "daemon/server", testName: "TestBackupNeverHasEarlierFormatThanItsShard",
		},
		{
			name: "old_restore_admits_undated_hold", file: "core/shard/restoring.go",
			original: "kv.HasUndatedHold(restore.Records)", replacement: "false",
			testPackage: "core/engine", testName: "TestLeaderRefusesRestoreOfUndatedHold",
		},
	}...)
}
