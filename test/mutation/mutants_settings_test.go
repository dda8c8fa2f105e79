package mutation

func init() {
	const writeSettings = "core/shard/write_settings.go"
	for _, added := range []mutant{
		{
			name: "read_only_refuses_resends", file: writeSettings, testName: "TestReadOnlyRefusesOnlyNewWrites",
			original: "return !s.machine.getOutcomes().HasRecord(", replacement: "return true || !s.machine.getOutcomes().HasRecord(",
		},
		{
			name: "leader_admits_undated_write", file: writeSettings, testName: "TestRequiredFirstSendRefusesOnlyNewUndatedWrites",
			original: "case settings.RequiresFirstSend &&", replacement: "case false &&",
		},
		{
			name: "only_map_requires_first_send", file: "core/shard/clock.go", testName: "TestLeaderWithOlderMapAppliesNoForgottenWriteAgain",
			original: "s.getRetention().RequiresFirstSend &&", replacement: "false &&",
		},
	} {
		added.testPackage = "core/engine"
		mutants = append(mutants, added)
	}
}
