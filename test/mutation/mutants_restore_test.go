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
			name: "restore_ignores_expired_cancellation", file: "core/outcome/state.go",
			original: " || s.horizonMs > 0", replacement: "",
			testPackage: "core/engine", testName: "TestLeaderRefusesRestoreAfterCanceledRequestID",
		},
		{
			name: "restore_trusts_tool_for_lost_horizons", file: "core/shard/restoring.go",
			original: "s.proposeLostHorizons(fence.HorizonMs)", replacement: "",
			testPackage: "core/engine", testName: "TestRestoredShardCancelsNoWriteThatItMayHaveLost",
		},
		{
			name: "lost_horizon_ignores_fast_clocks", file: "core/kv/restore.go",
			original: " + command.MaxRequestIDLead.Milliseconds()", replacement: "",
			testPackage: "core/engine", testName: "TestRestoredShardCancelsNoWriteThatItMayHaveLost",
		},
		{
			name: "restore_batch_has_no_room_for_legs", file: "core/command/restore_batch.go",
			original: " + MaxKeyLegsBytes", replacement: "",
			testPackage: "core/history", testName: "TestLargestRecordFitsItsBound",
		},
		{
			name: "restore_streams_wrap", file: "tools/backup/record_stream.go",
			original: "RestoreStream(2*shardIndex + 2)", replacement: "RestoreStream(uint16(2*shardIndex + 2))",
			testPackage: "tools/backup", testName: "TestEachOfTheMostShardsHasItsOwnStream",
		},
		{
			name: "backup_evicts_another_backup", file: "core/kv/savepoints.go",
			original: "return len(c.backupLeaseIDs) == 0", replacement: "return true",
			testPackage: "core/kv", testName: "TestExportsCannotKeepBackupFromItsSavepoint",
		},
	}...)
}
