package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "version_is_logged_only_before_a_write", file: "core/shard/version.go",
			original: "if s.IsLeader() && ", replacement: "if len(s.queuedWrites) > 0 && s.IsLeader() && ",
			testPackage: "core/engine", testName: "TestIdleShardsSetVersionAndReplaceTheirCheckpoints",
		},
		{
			name: "version_forces_no_checkpoint", file: "core/engine/checkpoints.go",
			original: " || hosted.HasOutdatedCheckpoint()", replacement: "",
			testPackage: "core/engine", testName: "TestIdleShardsSetVersionAndReplaceTheirCheckpoints",
		},
		{
			name: "leader_trusts_its_map_for_the_version", file: "core/shard/version.go",
			original: "index: s.findUnappliedVersion()", replacement: "index: 0",
			testPackage: "core/engine", testName: "TestLeaderWithOldMapWaitsForInheritedVersion",
		},
		{
			name: "write_passes_unapplied_version", file: "core/shard/snapshot.go",
			original: " && s.isVersionSettled()", replacement: "",
			testPackage: "core/engine", testName: "TestVersionThatIsLostWithItsLeaderIsLoggedAgain",
		},
		{
			name: "checkpoint_omits_version", file: "core/kv/view_sections.go",
			original: "s.version >= protocol.Version5 &&", replacement: "s.version > protocol.Latest &&",
			testPackage: "core/engine", testName: "TestStateCopyCarriesVersion",
		},
		{
			name: "conversion_hides_unkeyed_records", file: "core/outcome/version.go",
			original: "{\n\ts.SuspectUnkeyedRecords()", replacement: "{",
			testPackage: "core/kv", testName: "TestUnkeyedRecordsOutlastVersion5",
		},
		{
			name: "late_secret_hides_unkeyed_records", file: "core/kv/version.go",
			original: "s.outcomes.SuspectUnkeyedRecords()", replacement: "",
			testPackage: "core/kv", testName: "TestUnkeyedRecordsOutlastVersion5",
		},
		{
			name: "checkpoint_hides_unkeyed_records", file: "core/outcome/view_format.go",
			original: "if s.listsUnkeyedRecords &&", replacement: "if false &&",
			testPackage: "core/kv", testName: "TestUnkeyedRecordsOutlastVersion5",
		},
		{
			name: "restore_hides_unkeyed_records", file: "core/outcome/version.go",
			original: "fingerprint <= math.MaxUint32", replacement: "fingerprint <= math.MaxUint32 && false",
			testPackage: "core/kv", testName: "TestRestoreNoticesEachKindOfUnkeyedRecord",
		},
		{
			name: "restore_hides_unkeyed_outcomes", file: "core/outcome/archive.go",
			original: "s.mayHaveUnkeyedRecords || mayBeUnkeyed(id, first)", replacement: "s.mayHaveUnkeyedRecords",
			testPackage: "core/kv", testName: "TestRestoreNoticesEachKindOfUnkeyedRecord",
		},
		{
			name: "version_spares_keys_of_version_1", file: "core/kv/version.go",
			original: "if !isNew {\n\t\ts.legacy", replacement: "if false {\n\t\ts.legacy",
			testPackage: "core/kv", testName: "TestKeysWithoutSecretCountAsImportedAtVersion5",
		},
	}...)
}
