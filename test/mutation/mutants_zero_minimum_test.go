package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "zero_minimum_is_no_argument", file: "core/payment/transfer.go",
			original: "digest.MarkAccountMinimum(request)", replacement: "",
			testPackage: "core/payment", testName: "TestZeroMinimumIsAnArgumentOnlyForAnAccount",
		},
		{
			name: "presumed_minimum_is_an_argument", file: "core/outcome/minimum_mark.go",
			original: "return mark == absentMinimumMark || mark == zeroMinimumMark", replacement: "return mark == zeroMinimumMark",
			testPackage: "core/payment", testName: "TestZeroMinimumIsAnArgumentOnlyForAnAccount",
		},
	}...)
}
