package mutation

func init() {
	mutants = append(mutants, mutant{
		name: "init_ignores_membership_changes", file: "core/engine/engine.go",
		original: " && clusterMap.HasInitialPlacement()", replacement: "",
		testPackage: "core/engine", testName: "TestEmptyNodeNeverInitializesItself",
	})
}
