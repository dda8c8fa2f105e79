package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "candidate_overrules_answering_voters", file: "core/replica/election.go",
			original: " || r.lacksCommittedEntry()", replacement: "",
			testPackage: "core/replica", testName: "TestVotersThatAnswerAnyMemberAreNotOverruled",
		},
		{
			name: "read_overrules_answering_voters", file: "core/replica/read_barrier.go",
			original: " && !r.lacksCommittedEntry()", replacement: "",
			testPackage: "core/replica", testName: "TestVotersThatAnswerAnyMemberAreNotOverruled",
		},
		{
			name: "committed_position_is_not_relayed", file: "core/replica/recovery_query.go",
			original: "reply.IsRelayed && r.recovery.ignoresRelays", replacement: "reply.IsRelayed",
			testPackage: "core/replica", testName: "TestVotersThatAnswerAnyMemberAreNotOverruled",
		},
		{
			name: "uncommitted_incarnation_is_not_shared", file: "core/replica/recovery_query.go",
			original: "r.appendEntriesOfVoter(reply.Payload)", replacement: "",
			testPackage: "core/replica", testName: "TestVotersThatMissedTheCommitAreNotOverruled",
		},
		{
			name: "slow_voters_are_overruled", file: "core/replica/replica.go",
			original: "r.handleRecoveryReply(message)", replacement: "",
			testPackage: "core/engine", testName: "TestSlowVotersAreNotOverruledByDiskThatRanElsewhere",
		},
		{
			name: "verified_voter_is_observed", file: "core/replica/observation.go",
			original: "isUnverified := flags&quorum.Lost != 0 ||", replacement: "isUnverified := true ||",
			testPackage: "core/engine", testName: "TestObservedVoterStaysUnverifiedAcrossRestart",
		},
		{
			name: "restart_ends_revocation", file: "core/replica/observation.go",
			original: "r.env.Node.MarkDiskUnverified()", replacement: "",
			testPackage: "core/engine", testName: "TestObservedVoterStaysUnverifiedAcrossRestart",
		},
		{
			name: "observed_voter_recovers_early", file: "core/replica/membership.go",
			original: " && !member.mayRecoverEarly", replacement: "",
			testPackage: "core/replica", testName: "TestObservedVoterCompletesNoQuorumWithReplacedProcesses",
		},
		{
			name: "voter_keeps_first_recovery_entry", file: "core/replica/follower.go",
			original: "message.BootID == r.recovery.bootID {", replacement: "message.BootID == r.recovery.bootID && r.recovery.recoveryIndex == 0 {",
			testPackage: "core/replica", testName: "TestObservedVoterCompletesNoQuorumWithReplacedProcesses",
		},
		{
			name: "recovery_is_never_postponed", file: "core/replica/leader.go",
			original: "r.postponeObservedRecoveries()", replacement: "",
			testPackage: "core/replica", testName: "TestObservedVoterCompletesNoQuorumWithReplacedProcesses",
		},
		{
			name: "recovery_is_postponed_without_need", file: "core/replica/observation.go",
			original: "!isBlocked || !r.members.voters.HasQuorum(quorum.Write, replies) {", replacement: "!isBlocked || postponed == 0 {",
			testPackage: "core/replica", testName: "TestRebootDoesNotPostponeCommittedRecoveryOfAnotherMember",
		},
		{
			name: "observation_ignores_votes_of_replaced_processes", file: "core/quorum/stalled_voters.go",
			original: " && t.blocksLaterQuorums(replies, observed, 0)", replacement: "",
			testPackage: "core/replica", testName: "TestObservationNeedsWriteVotesBesideReplacedProcesses",
		},
		{
			name: "observed_voters_are_not_absent", file: "core/quorum/voters.go",
			original: "absent := ^replies.Accepted", replacement: "absent := ^replies.Accepted &^ replies.Observed",
			testPackage: "core/engine", testName: "TestObservedOldDiskBesideDeadVoterHidesNoWrite",
		},
	}...)
}
