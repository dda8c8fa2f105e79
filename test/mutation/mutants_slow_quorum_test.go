package mutation

func init() {
	mutants = append(mutants,
		mutant{name: "slow_quorum_closes_node_window", file: "router/core/slow_quorum.go", original: "s.slowCount++", testPackage: "router/core", testName: "TestSlowQuorumWithinTheTimeoutIsNoLastingOverload"},
		mutant{name: "fast_reads_hide_slow_writes", file: "router/core/slow_quorum.go", original: " || d.writes.isMostlySlow()", testPackage: "router/core", testName: "TestFastReadsDoNotHideASlowQuorum"},
		mutant{name: "slow_quorum_shrinks_deadline_window", file: "core/engine/engine.go", original: "e.env.BaseLatency = e.monitor.EstimateBaseLatency()", testPackage: "core/engine", testName: "TestSlowNetworkRefusesNoWriteWithAShortTimeout"},
		mutant{name: "empty_flush_is_foreground_work", file: "core/engine/log.go", original: "len(batch) > batchPrefixBytes { // an idle", replacement: "true { // an idle", testPackage: "core/engine", testName: "TestIdleNodeHasTheIdleBudget"},
	)
}
