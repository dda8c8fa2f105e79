package mutation

func init() {
	const trustLoop = "\tfor _, hosted := range e.shardList {\n\t\thosted.Trust(id)"
	const observability = "return isUnverified && flags&quorum.Unobservable == 0"
	mutants = append(mutants, []mutant{
		{
			name: "fenced_copy_is_trusted", file: "daemon/node/hosts.go",
			original: "fencing == FenceAllHosts && !hasNoImages", replacement: "false",
			testPackage: "daemon/server", testName: "TestFencedDiskIsTrustedOnlyWithoutOriginal",
		},
		{
			name: "trust_verifies_disk", file: "core/engine/witness.go",
			original: trustLoop, replacement: "e.markDiskVerified()\n" + trustLoop,
			testPackage: "core/engine", testName: "TestWordForStalledVoterAdmitsNoOldDisks",
		},
		{
			name: "trust_verifies_disk_in_simulator", file: "core/engine/witness.go",
			original: trustLoop, replacement: "e.markDiskVerified()\n" + trustLoop,
			testPackage: "testsupport/sim", testName: "TestTrustOfStalledVoterAfterReplacements",
		},
		{
			name: "cleared_lost_state_verifies_disk", file: "core/engine/engine.go",
			original: "hosted.OverruleCommitReports()", replacement: "hosted.OverruleCommitReports()\ne.markDiskVerified()",
			testPackage: "core/engine", testName: "TestWordForStalledVoterAdmitsNoOldDisks",
		},
		{
			name: "one_trusted_member_completes_quorum", file: "core/quorum/voters.go",
			original:    "t.sumVotes(counted&replies.Trusted) >= threshold",
			replacement: "counted&replies.Trusted != 0 && t.sumVotes(counted) >= threshold",
			testPackage: "core/engine", testName: "TestWordForStalledVoterAdmitsNoOldDisks",
		},
		{
			name: "trust_of_another_command_counts", file: "core/replica/trust.go",
			original: "id == 0 || id != r.recovery.trust.id", replacement: "id == 0 || r.recovery.trust.id == 0",
			testPackage: "core/replica", testName: "TestTrustCountsOnlyAmongReceiversOfOneCommand",
		},
		{
			name: "trust_passes_to_another_process", file: "core/replica/trust.go",
			original: " || member.bootID != bootID", replacement: "",
			testPackage: "core/replica", testName: "TestTrustEndsWithTheProcess",
		},
		{
			name: "trust_outlasts_replacement", file: "core/replica/trust.go",
			original: "return r.incarnations.findOtherLineage(", replacement: "return true || r.incarnations.findOtherLineage(",
			testPackage: "core/replica", testName: "TestTrustDoesNotCoverReplacementAfterCommand",
		},
		{
			name: "trusted_voter_is_observed", file: "core/replica/observation.go",
			original: observability, replacement: "return isUnverified",
			testPackage: "core/replica", testName: "TestTrustedVoterIsObservedOnlyOnceItsTrustHasEnded",
		},
		{
			name: "trusted_voter_is_observed_in_simulator", file: "core/replica/observation.go",
			original: observability, replacement: "return isUnverified",
			testPackage: "testsupport/sim", testName: "TestTrustBeforeReplacementsBesideStalledVoter",
		},
		{
			name: "earlier_release_observes_trusted_voter", file: "core/replica/follower.go",
			original: "!r.admitLeaderUnderTrust(from)", replacement: "false",
			testPackage: "core/replica", testName: "TestTrustedVoterIsObservedOnlyOnceItsTrustHasEnded",
		},
	}...)
}
