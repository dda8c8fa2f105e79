package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "credit_without_snapshot_number", file: "shard/delivery.go",
			original: "s.machine.getStore().GetSnapshotNumber()", replacement: "0",
			testPackage: "sim", testName: "TestSnapshotsAddUp",
		},
		{
			name: "settlement_without_snapshot_number", file: "shard/delivery.go",
			original: "max(s.deliveries.snapshotNumber, result.SnapshotNumber)", replacement: "0",
			testPackage: "sim", testName: "TestSnapshotsAddUp",
		},
		{
			name: "snapshot_trusts_the_pause", file: "command/snapshot.go",
			original: "a.ChangeIndex < min(prepared.Index, a.CaptureIndex)", replacement: "a.CaptureIndex != 0",
			testPackage: "sim", testName: "TestSnapshotsAddUp",
		},
		{
			name: "snapshot_ignores_changes_before_a_checkpoint", file: "kv/captures.go",
			original: "s.captures.changeIndex = index - 1", replacement: "",
			testPackage: "kv", testName: "TestStoreFromACheckpointAssumesAChange",
		},
		{
			name: "pause_extended_by_next_prepare", file: "shard/snapshot.go",
			original: "now >= p.deadline+command.SnapshotPauseSpacing*(p.deadline-p.startedAt)", replacement: "true",
			testPackage: "engine", testName: "TestDeadCallerDelaysWritesOnlyByThePause",
		},
		{
			name: "partial_restore_answers_reads", file: "kv/store.go",
			original: "case s.restore.getActiveID() != 0:", replacement: "case false:",
			testPackage: "kv", testName: "TestRestoreRefusesClientsUntilItFinishes",
		},
	}...)
}
