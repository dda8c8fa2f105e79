package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "returning_witness_is_asked_again", file: "core/engine/peers.go",
			original: "slices.Contains(e.witnesses.answered, id)", replacement: "false",
			testPackage: "core/engine", testName: "TestReturningWitnessReportsNoRollbackOfIntactDisk",
		},
		{
			name: "late_peer_is_no_witness", file: "core/engine/peers.go",
			original: "slices.Contains(e.witnesses.answered, id)", replacement: "e.env.HasHeardWitnesses",
			testPackage: "core/engine", testName: "TestReturningWitnessExposesRollbackWithFirstAnswer",
		},
		{
			name: "stalled_flush_extends_timeouts", file: "core/planner/fastest_quorum.go",
			original: "min(latency+health.Flush, inputs.MaxWriteLatency)", replacement: "latency + health.Flush",
			testPackage: "core/engine", testName: "TestStalledMajorityExpiresWritesAndKeepsItsLeader",
		},
		{
			name: "expired_proposal_is_refused", file: "core/shard/write.go",
			original: "s.proposals[count].request, command.StatusUnknown", replacement: "s.proposals[count].request, command.StatusUnavailable",
			testPackage: "core/engine", testName: "TestStalledMajorityExpiresWritesAndKeepsItsLeader",
		},
		{
			name: "leader_waits_for_stalled_disk", file: "core/replica/latency_limit.go",
			original: "if !policy.HasAlternativeLeader {", replacement: "if true {",
			testPackage: "core/engine", testName: "TestLeaderThatNeedsStalledDiskStepsDown",
		},
		{
			name: "step_down_ends_wait_of_rule_c", file: "core/replica/leader.go",
			original: "!r.isBlockedByOverdueMembers()", replacement: "r.getPolicy().Overdue == 0",
			testPackage: "core/engine", testName: "TestLeaderWaitsOutRecoveryTimeoutBesideStalledDisk",
		},
		{
			name: "latency_limit_is_fixed", file: "core/replica/latency_limit.go",
			original: "limit.raiseCount++", replacement: "",
			testPackage: "core/engine", testName: "TestQuorumOfVerySlowDisksElectsAndCommits",
		},
		{
			name: "scan_waits_only_for_its_prefix", file: "core/shard/unapplied.go",
			original: "bytes.HasPrefix(", replacement: "bytes.Equal(",
			testPackage: "core/engine", testName: "TestScanWaitsOnlyForEntriesThatCanChangeItsKeys",
		},
		{
			name: "router_does_not_search", file: "router/core/operation.go",
			original: "op.needsSearch(now)", replacement: "false",
			testPackage: "router/core", testName: "TestSearchFindsShardOnNodesThatTheMapDoesNotName",
		},
	}...)
}
