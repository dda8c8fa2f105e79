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
	}...)
}
