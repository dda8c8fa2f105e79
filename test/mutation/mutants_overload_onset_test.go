package mutation

func init() {
	const surge, budget = "router/core/surge.go", "router/core/discovery_budget.go"
	for _, added := range []mutant{
		{name: "routers_share_no_copy_budget", file: "router/core/write.go", original: "p.core.discoveries.addCopies(-1, now)", testName: "TestSilenceOfBusyNodesCausesFewCopies"},
		{name: "copies_beside_a_silent_leader_are_not_refunded", file: budget, original: "leader != nil && leader.isSilent(now)", replacement: "false && leader.isSilent(now)", testName: "TestSilentLeaderBesideFastFollowersIsCopiedWithoutBudget"},
		{name: "surge_closes_no_window", file: "router/core/monitor.go", original: "conn.limitSurge(now)", testName: "TestSurgeWaitsForASilentNodeAndIsNotRefused"},
		{name: "surge_is_refused_without_a_result", file: surge, original: "a.acceptsAllUntil = now + burstMeasurementDelay", testName: "TestSurgeWaitsForASilentNodeAndIsNotRefused"},
		{name: "steady_rate_is_a_surge", file: surge, original: "r.surge.isSurging.Load() && ", testName: "TestSilenceClosesNoWindowAtASteadyRate"},
		{name: "slow_network_closes_the_window_of_a_surge", file: surge, original: " || c.writeLatency.Load() == 0", testName: "TestSurgeOnASlowNetworkClosesNoWindow"},
	} {
		added.testPackage = "router/core"
		mutants = append(mutants, added)
	}
	mutants = append(mutants, mutant{
		name: "wait_for_a_reserve_counts_from_the_first_attempt", file: "core/replica/election.go",
		original: "r.env.Now+shardpolicy.MaxReserveLatency", replacement: "r.election.firstAttemptAt+shardpolicy.MaxReserveLatency",
		testPackage: "core/replica", testName: "TestCandidateThatWasHeldBackStillWaitsForAReserve",
	})
}
