package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "half_of_votes_needs_no_tie_breaker", file: "core/quorum/voters.go",
			original: " && t.tieBreaker&present&^unverified != 0", replacement: "",
			testPackage: "core/engine", testName: "TestFirstMachineAndOldDiskInReducedTableHideNoWrite",
		},
		{
			name: "earlier_release_is_presumed_to_break_ties", file: "core/quorum/stalled_voters.go",
			original: "replies.HasIntersectingRecoveries && ", replacement: "",
			testPackage: "core/quorum", testName: "TestObservationInReducedTableNeedsVersion6",
		},
		{
			name: "tie_breaker_admits_no_observation", file: "core/replica/membership.go",
			original: "r.env.ProtocolVersion >= protocol.Version6", replacement: "false",
			testPackage: "core/engine", testName: "TestPowerLossWithStalledVoterInReducedTableNeedsNoOperator",
		},
	}...)
}
