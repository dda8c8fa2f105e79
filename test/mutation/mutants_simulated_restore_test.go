package mutation

// The simulator's clients of a restore find these bugs.
func init() {
	for _, added := range []mutant{
		{
			name: "shard_serves_reads_before_its_restore", file: "core/shard/restoring.go",
			original: "keyHash uint64) {\n\tif s.isClosed() {", replacement: "keyHash uint64) {\n\tif false {",
		},
		{
			name: "restore_writes_after_its_finish", file: "core/kv/store.go",
			original:    "case request.Import.BackupID != s.restore.getActiveID():",
			replacement: "case request.Import.BackupID == 0 && s.restore.getActiveID() != 0:",
		},
		{
			name: "checkpoint_omits_tombstones", file: "core/kv/view_sections.go",
			original: "\t\ts.Keys.YieldTombstones,\n", replacement: "",
		},
	} {
		added.name = "simulated_" + added.name
		added.testPackage = "testsupport/sim"
		added.testName = "TestRestoresAndImportsUndoNoDeletion"
		mutants = append(mutants, added)
	}
}
