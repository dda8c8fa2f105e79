package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "loading_replica_serves", file: "core/shard/shard.go",
			original: " && !s.IsLoading()", replacement: "",
			testPackage: "core/engine", testName: "TestLoadingReplicaAcknowledgesButServesNothing",
		},
		{
			name: "loading_replica_applies", file: "core/shard/unapplied.go",
			original: " || s.IsLoading()", replacement: "",
			testPackage: "core/engine", testName: "TestLoadingReplicaAcknowledgesButServesNothing",
		},
		{
			name: "loading_replica_writes_checkpoint", file: "core/shard/checkpoint.go",
			original: " || s.IsLoading()", replacement: "",
			testPackage: "core/engine", testName: "TestLoadingReplicaKeepsItsCheckpointThroughRepairAndRestart",
		},
		{
			name: "unreadable_state_copy_is_not_lost", file: "core/replica/state_load.go",
			original: "r.state.Lost = true", replacement: "",
			testPackage: "core/engine", testName: "TestUnreadableStateCopyCountsAsLostState",
		},
		{
			name: "backlog_entries_get_wrong_indexes", file: "core/replica/backlog.go",
			original: "entries[len(entries)-reader.Len():]", replacement: "entries",
			testPackage: "core/engine", testName: "TestTwoMembersShareBacklog",
		},
		{
			name: "old_state_copy_replaces_later_entries", file: "core/replica/state_copy.go",
			original: " && base.Position.Index > r.log.last.Index && base.Position.IsAfter(r.log.last)", replacement: "",
			testPackage: "core/engine", testName: "TestStateCopyOfDeposedLeaderReplacesNoLaterEntry",
		},
		{
			name: "tombstone_refuses_state_copy_of_later_leader", file: "core/replica/state_copy.go",
			original: "&& !isFromLaterLeader", replacement: "&& (!isFromLaterLeader || true)",
			testPackage: "core/replica", testName: "TestLeaderThatHasNotAppliedRemovalRestoresAddedMember",
		},
		{
			name: "state_copy_from_term_of_removal_revives_member", file: "core/replica/state_copy.go",
			original: " && message.Term > r.state.Tombstone.Term", replacement: "",
			testPackage: "core/replica", testName: "TestStateCopyFromTermOfRemovalRevivesNoMember",
		},
	}...)
}
