package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "rule_c_ignores_verification", file: "core/quorum/voters.go",
			original: "unverified := replies.Recovering &^ replies.Verified", replacement: "var unverified Set",
			testPackage: "core/engine", testName: "TestUnverifiedDiskWaitsForVoterThatMayHaveNewerWrite",
		},
		{
			name: "rule_c_forgets_lost_members", file: "core/quorum/voters.go",
			original: "^replies.Accepted | replies.Lost", replacement: "^replies.Accepted",
			testPackage: "core/quorum", testName: "TestQuorumWithSilentMembersSurvivesAnyOneOldDisk",
		},
		{
			name: "verified_replica_counts_under_rule_a", file: "core/quorum/voters.go",
			original: "replies.Accepted&^replies.Recovering", replacement: "replies.Accepted&^replies.Recovering|replies.Verified",
			testPackage: "core/engine", testName: "TestVerifiedReplicaDoesNotCountBeforeOthersAreSilent",
		},
		{
			name: "marker_does_not_follow_flushes", file: "daemon/storage/log.go",
			original: "l.marker.nextSequence.Store(next.sequence)", replacement: "",
			testPackage: "core/engine", testName: "TestOldDiskBehindFlushMarkerHasLostState",
		},
		{
			name: "unverified_boot_passes_verification_on", file: "daemon/storage/marker.go",
			original: " && m.isVerified.Load()", replacement: "",
			testPackage: "core/engine", testName: "TestProcessRestartDoesNotVerifyDiskThatWasUnverified",
		},
		{
			name: "marker_ignores_boot_id", file: "daemon/storage/marker.go",
			original: "!isBehind && isSameBoot", replacement: "!isBehind && (isSameBoot || true)",
			testPackage: "daemon/storage", testName: "TestForkOfEqualLengthIsUnverified",
		},
		{
			name: "idle_witness_does_not_flush", file: "core/engine/witness.go",
			original: "saveAt != 0 && ", replacement: "false && ",
			testPackage: "core/engine", testName: "TestIdlePeerFlushesWitnessNumber",
		},
		{
			name: "contradicted_replica_continues", file: "core/replica/halt.go",
			original: "case position.Index > r.log.commitIndex ||", replacement: "case true ||",
			testPackage: "core/engine", testName: "TestReplicaHaltsWhenLeaderContradictsCommittedEntry",
		},
		{
			name: "flush_skips_segment_identity", file: "daemon/storage/changes.go",
			original: "l.requireSameFile(l.openName, l.openInfo)", replacement: "error(nil)",
			testPackage: "daemon/storage", testName: "TestFirstAppendAfterResizeOfTheOpenSegmentFails",
		},
		{
			name: "flush_into_unlinked_file", file: "daemon/storage/log.go",
			original: "l.checkForeignChanges(", replacement: "func(...any) error { return nil }(",
			testPackage: "daemon/storage", testName: "TestNothingIsWrittenAfterDirectoryIsDeletedOrReplaced",
		},
		{
			name: "clock_jump_is_believed_at_once", file: "core/engine/clock.go",
			original: "delay = jumpDelay", replacement: "delay = 0",
			testPackage: "core/engine", testName: "TestBriefJumpOfAllClocksLeavesNoTrace",
		},
		{
			name: "rejected_append_ends_silence", file: "core/replica/silence.go",
			original: "reply.Kind != AppendReply || reply.Accepted", replacement: "true",
			testPackage: "core/engine", testName: "TestVoterThatCannotStoreStateCopyDoesNotBlockRestart",
		},
		{
			name: "verdict_activates_no_idle_shard", file: "core/engine/ticks.go",
			original: "return current != next", replacement: "return false",
			testPackage: "core/engine", testName: "TestIdleShardsAreNotTickedAndStillReact",
		},
		{
			name: "log_budget_is_ignored", file: "core/replica/compaction.go",
			original: "len(r.log.data) > shareBytes", replacement: "false",
			testPackage: "core/engine", testName: "TestLogForDeadMemberStaysWithinNodeBudget",
		},
	}...)
}
