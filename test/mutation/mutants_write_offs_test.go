package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "write_offs_share_an_entry", file: "core/shard/link_reset.go",
			original: "s.splitWriteOffs(body))", replacement: "body)",
			testPackage: "core/engine", testName: "TestEachWriteOffOfAKeyHasItsOwnVersion",
		},
		{
			name: "statement_passes_a_write_off", file: "core/command/kind.go",
			original: "k == ResetLinks || ", replacement: "",
			testPackage: "core/engine", testName: "TestListChangesWaitsForAnAcknowledgedWriteOff",
		},
	}...)
}
