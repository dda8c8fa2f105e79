package mutation

func init() {
	for _, added := range []mutant{
		{name: "refusal_hides_first_outcome", original: "s.machine.getOutcomes().HasRecord(write, command.PeekCheck(body))", replacement: "false", testName: "TestCongestedLinkRefusesBeforeTheDebit"},
		{name: "idle_link_debits", original: "!s.isDestinationSuspect(id)", replacement: "true", testName: "TestIdleLinkToSilentDestinationMovesNothing"},
		{name: "suspicion_outlasts_probe", original: "state.answeredAt < suspectSince &&", testName: "TestAnsweredProbeEndsTheSuspicion"},
	} {
		added.file, added.testPackage = "core/shard/debit_admission.go", "core/engine"
		mutants = append(mutants, added)
	}
}
