package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "fence_ignores_unapplied_end_of_restore", file: "core/shard/restoring.go",
			original: "s.findLastWrite(admitted.keyHash) != 0", replacement: "false",
			testPackage: "core/engine", testName: "TestLeaderRefusesFenceOutsideRestore",
		},
		{
			name: "restore_ignores_unapplied_cancellation", file: "core/shard/restoring.go",
			original: "s.GetAppliedIndex() < s.replica.GetLog().GetLastIndex()", replacement: "false",
			testPackage: "core/engine", testName: "TestLeaderRefusesRestoreAfterCanceledRequestID",
		},
		{
			name: "restore_ignores_expired_cancellation", file: "core/kv/restore.go",
			original: " || s.horizonMs > 0", replacement: "",
			testPackage: "core/engine", testName: "TestLeaderRefusesRestoreAfterCanceledRequestID",
		},
	}...)
}
