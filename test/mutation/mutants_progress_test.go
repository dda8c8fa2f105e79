package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "returning_witness_is_asked_again", file: "core/engine/peers.go",
			original: "slices.Contains(e.witnesses.answered, id)", replacement: "false",
			testPackage: "core/engine", testName: "TestReturningWitnessReportsNoRollbackOfIntactDisk",
		},
		{
			name: "late_peer_is_no_witness", file: "core/engine/peers.go",
			original: "slices.Contains(e.witnesses.answered, id)", replacement: "e.env.HasHeardWitnesses",
			testPackage: "core/engine", testName: "TestReturningWitnessExposesRollbackWithFirstAnswer",
		},
	}...)
}
