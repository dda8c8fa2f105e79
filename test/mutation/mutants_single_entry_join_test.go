package mutation

func init() {
	mutants = append(mutants, mutant{
		name: "single_entry_join_moves_votes", file: "core/quorum/table.go",
		original: " && slices.Equal(t.Members[:count], previous.Members)", replacement: "",
		testPackage: "core/replica", testName: "TestOnlyNonVotersJoinByOneEntry",
	})
}
