package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "rule_c_ignores_verification", file: "quorum/voters.go",
			original: "replies.Recovering&^replies.Verified", replacement: "0",
			testPackage: "engine", testName: "TestUnverifiedDiskWaitsForVoterThatMayHaveNewerWrite",
		},
		{
			name: "rule_c_forgets_lost_members", file: "quorum/voters.go",
			original: "missing|replies.Lost", replacement: "missing",
			testPackage: "quorum", testName: "TestQuorumWithSilentMembersSurvivesAnyOneOldDisk",
		},
		{
			name: "verified_replica_counts_under_rule_a", file: "quorum/voters.go",
			original: "replies.Accepted&^replies.Recovering", replacement: "replies.Accepted&^replies.Recovering|replies.Verified",
			testPackage: "engine", testName: "TestVerifiedReplicaDoesNotCountBeforeOthersAreSilent",
		},
		{
			name: "marker_does_not_follow_flushes", file: "storage/log.go",
			original: "l.marker.nextSequence.Store(next.sequence)", replacement: "",
			testPackage: "engine", testName: "TestOldDiskBehindFlushMarkerHasLostState",
		},
		{
			name: "unverified_boot_passes_verification_on", file: "storage/marker.go",
			original: " && m.isVerified.Load()", replacement: "",
			testPackage: "engine", testName: "TestProcessRestartDoesNotVerifyDiskThatWasUnverified",
		},
		{
			name: "marker_ignores_boot_id", file: "storage/marker.go",
			original: "!isBehind && isSameBoot", replacement: "!isBehind && (isSameBoot || true)",
			testPackage: "storage", testName: "TestForkOfEqualLengthIsUnverified",
		},
		{
			name: "idle_witness_does_not_flush", file: "engine/witness.go",
			original: "saveAt != 0 && ", replacement: "false && ",
			testPackage: "engine", testName: "TestIdlePeerFlushesWitnessNumber",
		},
		{
			name: "contradicted_replica_continues", file: "replica/halt.go",
			original: "case position.Index > r.commitIndex ||", replacement: "case true ||",
			testPackage: "engine", testName: "TestReplicaHaltsWhenLeaderContradictsCommittedEntry",
		},
		{
			name: "flush_into_unlinked_file", file: "storage/log.go",
			original: "l.requireSameFile(l.openName, l.openInfo)", replacement: "error(nil)",
			testPackage: "storage", testName: "TestNothingIsWrittenAfterDirectoryIsDeletedOrReplaced",
		},
		{
			name: "clock_jump_is_believed_at_once", file: "engine/clock.go",
			original: "delay = jumpDelay", replacement: "delay = 0",
			testPackage: "engine", testName: "TestBriefJumpOfAllClocksLeavesNoTrace",
		},
		{
			name: "horizon_follows_the_clock", file: "kv/expiry_horizon.go",
			original: "(s.outcomes.buckets[count-1].number + 1) * bucketWidthMs", replacement: "limitMs",
			testPackage: "engine", testName: "TestLongJumpOfAllNodeClocksRefusesNoWriteAfterItEnds",
		},
		{
			name: "rejected_append_ends_silence", file: "replica/silence.go",
			original: "reply.Kind != AppendReply || reply.Accepted", replacement: "true",
			testPackage: "engine", testName: "TestVoterThatCannotStoreSnapshotDoesNotBlockRestart",
		},
		{
			name: "verdict_activates_no_idle_shard", file: "engine/ticks.go",
			original: "return current != next", replacement: "return false",
			testPackage: "engine", testName: "TestIdleShardsAreNotTickedAndStillReact",
		},
		{
			name: "log_budget_is_ignored", file: "replica/compaction.go",
			original: "len(r.log.data) > shareBytes", replacement: "false",
			testPackage: "engine", testName: "TestLogForDeadMemberStaysWithinNodeBudget",
		},
	}...)
}
