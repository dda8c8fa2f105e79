package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "join_by_one_entry_ignores_previous_table", file: "core/replica/membership.go",
			original: "m.findOldTable())", replacement: "config.Old)",
			testPackage: "core/replica", testName: "TestJoinThatChangesTieBreakerHidesNoWrite",
		},
	}...)
}
