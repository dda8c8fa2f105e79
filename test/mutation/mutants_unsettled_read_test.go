package mutation

func init() {
	mutants = append(mutants, mutant{
		name: "onset_read_is_refused_early", file: "core/replica/read_barrier.go",
		original: " && !r.env.isUnsettled()", replacement: "",
		testPackage: "core/replica", testName: "TestReadThatStartsAsPeersFallSilentGetsItsWholeRound",
	})
}
