package mutation

func init() {
	const node, window, busy = "router/core/node_admission.go", "core/admission/node_window.go", "router/core/busy_node.go"
	for _, added := range []mutant{
		{name: "router_has_no_node_window", file: window, original: "case 2*w.markCount > w.resultCount:", replacement: "case false:", testName: "TestExcessOverManyShardsIsRefusedAtOnceAndNotSent"},
		{name: "node_window_follows_any_mark", file: window, original: "2*w.markCount > w.resultCount", replacement: "w.markCount > 0", testName: "TestMarksOnAMinorityOfResultsLeaveTheNodeWindowOpen"},
		{name: "refusal_pauses_no_permit", file: window, original: "w.pausedCount++", testName: "TestFullNodeGetsFewRequests"},
		{name: "node_window_ignores_late_answers", file: node, original: "a.timeoutCount++", testName: "TestMarksOnLateAnswersCloseTheWindow"},
		{name: "node_window_stays_closed", file: node, original: "isStale || conn.getHealth()", replacement: "conn.getHealth()", testName: "TestSlowQuorumAfterMarksRefusesNothing"},
		{name: "settling_waits_for_node_window", file: node, original: " && !request.Kind.IsSettling()", testName: "TestBegunWorkAndOtherCallersPassAFullNodeQueue"},
		{name: "refused_burst_fills_node_queue", file: node, original: "a.acceptsAllUntil = now + burstMeasurementDelay", testName: "TestWorkBehindARefusedBurstIsNotRefused"},
		{name: "retries_need_no_token", file: node, original: "a.retryTokens -= successesPerRetry", testName: "TestRetriesOnAnOverloadedNodeNeedTokens"},
		{name: "shard_queues_share_no_limit", file: node, original: "flowWeight == 0 || !a.isCongested(now)", replacement: "true", testName: "TestShardQueuesOfACongestedNodeShareOneLimit"},
		{name: "onset_burst_keeps_waiting", file: node, original: "!op.isUncertain && now >= op.computeQueueDeadline(now)", replacement: "false", testName: "TestOverloadRefusesTheBurstThatWaitedAtItsOnset"},
		{name: "busy_node_causes_copies", file: busy, original: "if !a.isCongested(now) {", replacement: "if true {", testName: "TestBusyNodeCausesNoCopyOrHedgeUntilItIsSilent"},
		{name: "silent_node_stays_busy", file: busy, original: "c.getSilence(now) < maxBusySilence ||", replacement: "true ||", testName: "TestBusyNodeCausesNoCopyOrHedgeUntilItIsSilent"},
		{name: "busy_leader_causes_search", file: "router/core/search.go", original: " || op.isDelayedByOverload(now)", testName: "TestBusyLeaderCausesNoProbe"},
		{name: "search_leaves_live_cell", file: "router/core/search.go", original: "endCursor = len(nodes)", testName: "TestSearchBesideLiveMembersStaysInTheCell"},
		{name: "search_never_leaves_cell", file: "router/core/search.go", original: "now-search.unansweredSince < otherCellSearchDelay && ", testName: "TestSearchBesideLiveMembersStaysInTheCell"},
		{name: "unused_node_is_pinged_often", file: "router/core/health.go", original: "now-c.lastUsedAt > maxPingInterval", replacement: "false", testName: "TestUnusedSlowNodeIsPingedRarely"},
		{name: "confirmed_leader_causes_detour", file: busy, original: "shardRoute.detour.reachedAt = now", testName: "TestCreditOnALeaderThatFollowersConfirmStartsNoProbeOrDetour"},
		{name: "confirmed_leader_causes_search", file: busy, original: "shardRoute.search.answeredAt = now", testName: "TestCreditOnALeaderThatFollowersConfirmStartsNoProbeOrDetour"},
		{name: "overload_refusal_has_no_backoff", file: "router/core/response.go", original: "isOverloadRefusal(result) && (", replacement: "false && (", testName: "TestRefusedCreditBacksOffWithoutCopyProbeOrDetour"},
		{name: "discoveries_have_no_node_budget", file: "router/core/write.go", original: "leader.discoveries.takeToken(now)", testName: "TestOnsetOfAnOverloadCopiesFewWrites"},
		{name: "needless_copies_continue", file: "router/core/discovery_budget.go", original: "b.learnedAt.Store(now)", testName: "TestNeedlessCopiesStopUntilTheLeaderIsSilent"},
		{name: "attempt_has_no_timeout", file: "router/core/operation.go", original: "Supports(protocol.Version6)", replacement: "Supports(protocol.Version6) && false", testName: "TestAttemptCarriesTheRemainingTime"},
		{name: "router_blames_nodes_for_its_pause", file: "router/core/monitor.go", original: "conn.excuseSilence(lateness, now)", testName: "TestPauseOfTheRouterMakesNoNodeUnresponsive"},
		{name: "starved_router_sends_copies", file: "router/core/starvation.go", original: "m.lateness.Store(sustained)", testName: "TestStarvedRouterSendsNoCopyAndStillFindsAFailedNode"},
		{name: "ticks_stop_beside_node_queue", file: "router/core/core.go", original: "|| isBacklogged {", replacement: "|| isBacklogged && false {", testName: "TestQueueOfEndedOperationsDrains"},
		{name: "tick_reads_every_operation", file: "router/core/timers.go", original: "p.blockWakeTimes[block] > now", replacement: "false", testName: "TestTickReadsNoWaitingOperation"},
		{name: "shared_read_waits_in_ordinary_lane", file: "router/core/shared_read.go", original: "op.laneID = laneSlow //", replacement: "//", testName: "TestSharedReadDoesNotWaitBehindAClosedWindow"},
	} {
		added.testPackage = "router/core"
		mutants = append(mutants, added)
	}
}
