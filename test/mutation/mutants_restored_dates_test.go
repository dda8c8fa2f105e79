package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "restored_records_always_count_as_dated", file: "core/outcome/archive.go",
			original: "if s.isRestoringDatedRecords {", replacement: "if s.hasVersion6Rules {",
			testPackage: "core/outcome", testName: "TestDropCoversRestoredUndatedWrite",
		},
		{
			name: "restored_records_never_count_as_dated", file: "core/outcome/archive.go",
			original: "if s.isRestoringDatedRecords {", replacement: "if false {",
			testPackage: "core/outcome", testName: "TestDropOfRestoredDatedRecordsRefusesOnlyTheirWrites",
		},
		{
			name: "bound_of_aborted_restore_remains", file: "core/kv/restore.go",
			original: "s.outcomes.SetRestoredIdentityBound(0)", replacement: "",
			testPackage: "core/outcome", testName: "TestBoundOfAbortedRestoreDatesNoRecord",
		},
	}...)
}
