package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "move_escapes_zone_rule", file: "core/planner/votes.go",
			original: "return zoneScopeAll", replacement: "return zoneScopeSpread",
			testPackage: "core/planner", testName: "TestOnlyMemberOfThirdZoneDoesNotLeave",
		},
	}...)
}
