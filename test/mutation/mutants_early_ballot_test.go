package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "early_ballot_ends_before_declining_voters_vote", file: "core/replica/early_term.go",
			original: "b.earlyTerm != 0", replacement: "false",
			testPackage: "core/replica", testName: "TestEarlyBallotAwaitsVotersThatDeclinedAtFirst",
		},
		{
			name: "early_ballot_has_no_deadline", file: "core/replica/early_term.go",
			original: "return earlyBallotTimeout", replacement: "return time.Hour",
			testPackage: "core/replica", testName: "TestEarlyBallotHasADeadline",
		},
		{
			name: "announced_ballot_ends_before_its_candidates", file: "core/replica/early_term.go",
			original: "r.env.Now + earlyBallotTimeout", replacement: "r.env.Now + lateVoteTimeout",
			testPackage: "core/replica", testName: "TestEarlyBallotAwaitsVotersThatDeclinedAtFirst",
		},
		{
			name: "late_pre_votes_are_skipped_in_every_term", file: "core/replica/early_term.go",
			original: "!r.replacesSlowLeader() || ", replacement: "",
			testPackage: "core/replica", testName: "TestMinorityWithoutALeaderStartsNoEarlyBallot",
		},
		{
			name: "late_vote_request_ends_early_ballot", file: "core/replica/replica.go",
			original: "r.prefersEarlyBallotTo(from)", replacement: "false",
			testPackage: "core/replica", testName: "TestLateVoteRequestDoesNotEndAnEarlyBallot",
		},
	}...)
}
