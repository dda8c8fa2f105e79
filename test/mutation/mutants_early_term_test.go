package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "late_votes_are_skipped_too", file: "core/replica/election.go",
			original:    "case r.maySkipLatePreVotes():\n\t\tr.startElection()",
			replacement: "case r.maySkipLatePreVotes():\n\t\tr.becomeCandidate()\n\t\tr.becomeLeader()",
			testPackage: "core/replica", testName: "TestCutOffMinorityRaisesTheTermOnceAndElectsNobody",
		},
		{
			name: "late_pre_votes_are_skipped_in_every_term", file: "core/replica/early_term.go",
			original: "r.leader != 0 && r.env.isSuspect(r.leader) && ", replacement: "",
			testPackage: "core/replica", testName: "TestCutOffMinorityRaisesTheTermOnceAndElectsNobody",
		},
		{
			name: "two_pre_candidates_skip_late_pre_votes", file: "core/replica/early_term.go",
			original: " || current.hasPrecedingRival", replacement: "",
			testPackage: "core/replica", testName: "TestCrossingPreVotesYieldOneCandidate",
		},
	}...)
}
