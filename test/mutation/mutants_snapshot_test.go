package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "credit_without_snapshot_number", file: "core/shard/delivery.go",
			original: "store.GetSnapshotNumber()", replacement: "0",
			testPackage: "testsupport/sim", testName: "TestSnapshotsAddUp",
		},
		{
			name: "settlement_without_snapshot_number", file: "core/shard/delivery.go",
			original: "max(s.deliveries.snapshotNumber, result.snapshotNumber)", replacement: "0",
			testPackage: "testsupport/sim", testName: "TestSnapshotsAddUp",
		},
		{
			name: "snapshot_trusts_the_pause", file: "core/command/snapshot.go",
			original: "a.ChangeIndex < min(prepared.Index, a.SavepointIndex)", replacement: "a.SavepointIndex != 0",
			testPackage: "testsupport/sim", testName: "TestSnapshotsAddUp",
		},
		{
			name: "snapshot_ignores_changes_before_a_checkpoint", file: "core/kv/savepoints.go",
			original: "s.savepoints.changeIndex = index - 1", replacement: "",
			testPackage: "core/kv", testName: "TestStoreFromACheckpointAssumesAChange",
		},
		{
			name: "pause_extended_by_next_prepare", file: "core/shard/snapshot.go",
			original: "now >= p.deadline+command.SnapshotPauseSpacing*(p.deadline-p.startedAt)", replacement: "true",
			testPackage: "core/engine", testName: "TestDeadCallerDelaysWritesOnlyByThePause",
		},
		{
			name: "partial_restore_answers_reads", file: "core/kv/store.go",
			original: "case s.restore.getActiveID() != 0:", replacement: "case false:",
			testPackage: "core/kv", testName: "TestRestoreRefusesClientsUntilItFinishes",
		},
	}...)
}
