package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "import_overwrites_later_write", file: "core/keys/import.go",
			original: "current.version() <= arguments.MaxVersion", replacement: "true",
			testPackage: "core/engine", testName: "TestRepeatedImportUndoesNoWriteAfterDelayedBeginAndRestarts",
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
	}...)
}
