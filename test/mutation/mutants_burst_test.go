package mutation

func init() {
	mutants = append(mutants, mutant{
		name: "overload_keeps_excess_of_its_onset", file: "router/core/burst.go",
		original: "op.isExcess && !op.isUncertain", replacement: "false && !op.isUncertain",
		testPackage: "router/core", testName: "TestOverloadRefusesTheExcessOfItsOnset",
	})
}
