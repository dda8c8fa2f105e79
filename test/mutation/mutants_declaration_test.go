package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "grant_has_no_deadline", file: "daemon/server/admin_recover.go",
			original: "status.Msg.Info)", replacement: "nil)",
			testPackage: "daemon/server", testName: "TestDeclarationIsRefusedAfterItsCommandHasEnded",
		},
		{
			name: "deadline_of_another_process_counts", file: "network/nodedeadline/nodedeadline.go",
			original: "expectedBootID != bootID || ", replacement: "",
			testPackage: "daemon/server", testName: "TestDeclarationIsRefusedByAnotherProcess",
		},
	}...)
}
