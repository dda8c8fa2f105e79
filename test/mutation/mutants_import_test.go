package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "import_overwrites_later_write", file: "core/keys/import.go",
			original: "current.version() <= arguments.MaxVersion", replacement: "true",
			testPackage: "core/engine", testName: "TestRepeatedImportUndoesNoWriteAfterDelayedBeginAndRestarts",
		},
		{
			name: "row_of_account_marks_no_plain_key", file: "core/ledger/account_import.go",
			original: "s.keys.MarkImported(&location)", replacement: "",
			testPackage: "core/kv", testName: "TestRowOfAccountMarksPlainKeyAsImported",
		},
		{
			name: "delayed_begin_moves_import_run", file: "core/keys/import_history.go",
			original: " && startVersion == arguments.ExpectedStartVersion", replacement: "",
			testPackage: "core/engine", testName: "TestRepeatedImportUndoesNoWriteAfterDelayedBeginAndRestarts",
		},
		{
			name: "checkpoint_omits_import_history", file: "core/kv/view_sections.go",
			original: "s.Keys.YieldImportHistory,", replacement: "",
			testPackage: "core/engine", testName: "TestRepeatedImportUndoesNoWriteAfterDelayedBeginAndRestarts",
		},
		{
			name: "deletion_without_tombstone_is_forgotten", file: "core/keys/change.go",
			original: "s.SuspectDeletions()", replacement: "",
			testPackage: "core/engine", testName: "TestRepeatedImportUndoesNoWriteAfterDelayedBeginAndRestarts",
		},
		{
			name: "upgrade_trusts_tombstones", file: "core/kv/version.go",
			original: "s.keys.SuspectDeletions()", replacement: "",
			testPackage: "core/kv", testName: "TestMissingKeyIsRefusedAfterUpgrade",
		},
		{
			name: "restore_trusts_tombstones", file: "core/kv/restore.go",
			original: "s.keys.SuspectDeletions()", replacement: "",
			testPackage: "core/kv", testName: "TestRestoreKeepsImportHistory",
		},
		{
			name: "version_4_records_deletions", file: "core/keys/import_history.go",
			original: "lacksTombstones = s.imports.isEnabled", replacement: "lacksTombstones = true",
			testPackage: "core/kv", testName: "TestMissingKeyIsRefusedAfterUpgrade",
		},
		{
			name: "unfinished_import_misses_deletion", file: "core/keys/change.go",
			original: " || s.imports.deletions.trackDeletion()", replacement: "",
			testPackage: "core/kv", testName: "TestTrackedRunCreatesNoKeyDeletedSinceItsStart",
		},
		{
			name: "import_run_outlives_its_tracking", file: "core/keys/deletion_tracker.go",
			original: "*t = deletionTracker{}\n\t\treturn false", replacement: "return false",
			testPackage: "core/kv", testName: "TestTrackedRunCreatesNoKeyDeletedSinceItsStart",
		},
		{
			name: "imported_account_ignores_tombstone", file: "core/ledger/account_import.go",
			original: "result.Reason = s.keys.EvaluateMissingKey(request, keyHash)", replacement: "",
			testPackage: "core/kv", testName: "TestImportCreatesAnAccountOnlyAtANewKey",
		},
		{
			name: "imported_account_converts_plain_key", file: "core/ledger/account_import.go",
			original: "result.Reason = command.ReasonNotAnAccount", replacement: "",
			testPackage: "core/kv", testName: "TestImportCreatesAnAccountOnlyAtANewKey",
		},
	}...)
}
