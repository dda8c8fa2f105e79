package mutation

func init() {
	mutants = append(mutants,
		mutant{name: "slow_quorum_closes_node_window", file: "router/core/slow_quorum.go", original: "s.slowCount++", testPackage: "router/core", testName: "TestSlowQuorumWithinTheTimeoutIsNoLastingOverload"},
		mutant{name: "fast_reads_hide_slow_writes", file: "router/core/slow_quorum.go", original: " || d.writes.isMostlySlow()", testPackage: "router/core", testName: "TestFastReadsDoNotHideASlowQuorum"},
		mutant{name: "slow_quorum_shrinks_deadline_window", file: "core/engine/engine.go", original: "e.env.BaseLatency = e.monitor.EstimateBaseLatency()", testPackage: "core/engine", testName: "TestSlowNetworkRefusesNoWriteWithAShortTimeout"},
		mutant{name: "every_entry_is_foreground_work", file: "core/shard/unapplied.go", original: "len(decoded.Key) > 0 && ", testPackage: "core/engine", testName: "TestOnlyWritesOfKeysEndTheIdleBudget"},
	)
}
