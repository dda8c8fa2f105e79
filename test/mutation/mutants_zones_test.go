package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "move_escapes_zone_rule", file: "core/planner/votes.go",
			original: "return zoneScopeAll", replacement: "return zoneScopeSpread",
			testPackage: "core/planner", testName: "TestOnlyMemberOfThirdZoneDoesNotLeave",
		},
		{
			name: "search_leaves_ready_member_without_vote", file: "core/planner/search.go",
			original: " || s.hasUnusedVoter(best))", replacement: ")",
			testPackage: "core/planner", testName: "TestJoinerGainsVoteInLeaderZoneWithHalfTheMembers",
		},
	}...)
}
