package mutation

func init() {
	const pausesFile, simPackage, healthPackage = "core/health/pauses.go", "testsupport/sim", "core/health"
	mutants = append(mutants,
		mutant{
			name: "takeover_ignores_excused_pause", file: "core/engine/stall_timeout.go", testPackage: simPackage, testName: "TestOrdinaryPauseInAnOverloadCausesNoElection",
			original: ", t.excusedPause)", replacement: ")",
		},
		mutant{
			name: "noise_passes_for_an_overload", file: pausesFile, testPackage: simPackage, testName: "TestNoisyHostsDelayNoMasking",
			original: "m.evaluatedAt >= m.pauses.overloadedUntil || ",
		},
		mutant{
			name: "minority_backlog_passes_for_an_overload", file: pausesFile, testPackage: healthPackage, testName: "TestPausesAreExcusedOnlyWhileMostNodesHaveABacklog",
			original: "2*backlogCount > reachableCount", replacement: "backlogCount > 0",
		},
		mutant{
			name: "outage_passes_for_a_pause", file: pausesFile, testPackage: simPackage, testName: "TestFaultsAreMaskedInAnOverload",
			original: "m.pauses.isOutage || ",
		},
		mutant{
			name: "kill_passes_for_a_pause", file: pausesFile, testPackage: simPackage, testName: "TestFaultsAreMaskedInAnOverload",
			original: "peer.link.disconnectedAt = now",
		},
		mutant{
			name: "quiet_cell_excuses_pauses", file: pausesFile, testPackage: healthPackage, testName: "TestMinorityCausesNoOrdinaryPause",
			original: "pausePerPeakFactor*max(m.cellPeak-quietCellPeak, 0), ",
		},
		mutant{
			name: "long_fault_passes_for_noise", file: pausesFile, testPackage: healthPackage, testName: "TestPausesAreExcusedOnlyAfterALongOneAndWhileTheNoiseLasts",
			original: "pause <= maxExcusedPause", replacement: "true",
		},
		mutant{
			name: "second_takeover_ends_the_return_delay", file: "core/planner/leader.go", testPackage: simPackage, testName: "TestShardReturnsLateAfterASecondTakeover",
			original: " && designated.id != s.intended[0] {", replacement: " {",
		},
		mutant{
			name: "steal_passes_for_a_tail_fault", file: "core/health/tail.go", testPackage: healthPackage, testName: "TestStallsThatStealExplainsAreNoFault",
			original: " && !m.isLateByHost()",
		},
	)
}
