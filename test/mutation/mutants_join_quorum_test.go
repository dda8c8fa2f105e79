package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "join_by_one_entry_ignores_previous_table", file: "core/replica/membership.go",
			original: "m.findOldTable())", replacement: "config.Old)",
			testPackage: "core/replica", testName: "TestJoinThatChangesTieBreakerHidesNoWrite",
		},
		{
			name: "all_tables_have_same_quorums", file: "core/quorum/table.go",
			original: "range Set(1) << len(t.Members)", replacement: "range Set(1)",
			testPackage: "core/replica", testName: "TestDeadMemberGainsVotesOnlyIfQuorumsStay",
		},
		{
			name: "planner_ignores_two_reboots", file: "core/planner/search.go",
			original: "downCount >= limits.minoritySize", replacement: "downCount >= limits.minoritySize-1",
			testPackage: "core/planner", testName: "TestTwoRebootsBesideTwoDeadMembersBlockNoShard",
		},
		{
			name: "rescaling_adds_penalty", file: "core/planner/history.go",
			original: "next.SumHeaviestVotes(1) > 1 &&", replacement: "next.SumHeaviestVotes(1) > 3 &&",
			testPackage: "core/planner", testName: "TestRescalingDoesNotDelayNextDemotion",
		},
		{
			name: "rescaling_is_reversed_beside_absent_member", file: "core/planner/votes.go",
			original: "return absentCount > 0 &&", replacement: "return absentCount > 1 &&",
			testPackage: "core/planner", testName: "TestRescalingDoesNotDelayNextDemotion",
		},
	}...)
}
