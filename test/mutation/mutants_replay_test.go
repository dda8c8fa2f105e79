package mutation

func init() {
	mutants = append(mutants, mutant{
		name: "replayed_entries_count_as_checkpointed", file: "core/shard/shard.go",
		original: "s.checkpoint.index = image.CheckpointIndex", replacement: "s.checkpoint.index = s.GetAppliedIndex()",
		testPackage: "core/engine", testName: "TestCheckpointAfterReplayHasTheEntriesThatItApplied",
	}, mutant{
		name: "replay_drops_configuration", file: "core/replica/image_apply.go", original: "next.kind == configEntry", replacement: "false",
		testPackage: "core/replica", testName: "TestDroppedEntriesOfAnImageStayInItsBase",
	}, mutant{
		name: "replay_drops_incarnation", file: "core/replica/image_apply.go", original: "i.base.incarnations = i.base.incarnations.add(next, index+1)",
		testPackage: "core/replica", testName: "TestDroppedEntriesOfAnImageStayInItsBase",
	})
}
