package mutation

func init() {
	mutants = append(mutants, mutant{
		name: "rival_ends_ballot_among_slow_voters", file: "core/replica/slow_quorum.go",
		original: " || r.LacksFastQuorum()", replacement: "",
		testPackage: "core/replica", testName: "TestContestedBallotWaitsForSlowVoters",
	})
}
