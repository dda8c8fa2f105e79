package mutation

func init() {
	mutants = append(mutants, mutant{
		name: "empty_replica_outvotes_silent_voter", file: "core/replica/recovery.go",
		original: "return quorum.Recovering | quorum.Waiting", replacement: "return quorum.Recovering",
		testPackage: "core/replica", testName: "TestAcceptedLossOutvotesNoSilentVoter",
	})
}
