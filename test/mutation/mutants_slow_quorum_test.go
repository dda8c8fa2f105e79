package mutation

func init() {
	mutants = append(mutants,
		mutant{
			name: "slow_quorum_closes_node_window", file: "router/core/node_admission.go", original: "if isCongested(result) {", replacement: "if true {",
			testPackage: "router/core", testName: "TestSlowDisksCauseNoRefusalWithAnyMixOfTimeouts",
		},
		mutant{name: "slow_quorum_shrinks_deadline_window", file: "core/engine/engine.go", original: "e.env.BaseLatency = e.monitor.EstimateBaseLatency()", testPackage: "core/engine", testName: "TestSlowNetworkRefusesNoWriteWithAShortTimeout"},
		mutant{name: "every_entry_is_foreground_work", file: "core/shard/unapplied.go", original: "len(decoded.Key) > 0 && ", testPackage: "core/engine", testName: "TestOnlyWritesOfKeysEndTheIdleBudget"},
	)
}
