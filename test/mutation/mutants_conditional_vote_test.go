package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "conditional_vote_counts_without_entries", file: "core/replica/conditional_vote.go",
			original: "r.log.contains(reply.Position)", replacement: "true",
			testPackage: "core/replica", testName: "TestConditionalVoteWithoutItsEntriesIsARefusal",
		},
		{
			name: "conditional_vote_is_not_recorded", file: "core/replica/vote.go",
			original: "(accepted || isConditional) &&", replacement: "accepted &&",
			testPackage: "core/replica", testName: "TestConditionalVoteIsTheVoteOfItsTerm",
		},
		{
			name: "conditional_vote_carries_table", file: "core/replica/conditional_vote.go",
			original: "kind == configEntry || ", replacement: "",
			testPackage: "core/replica", testName: "TestVoterWithNewerTableDoesNotVoteConditionally",
		},
	}...)
}
