package mutation

func init() {
	const (
		queue, creditLoad = "core/engine/queue.go", "core/shard/credit_load.go"
		priorityTest      = "TestBegunWorkGetsMostOfEachIterationAmongManyClients"
		transitTest       = "TestTransitIsBoundedAcrossAllDestinations"
	)
	for _, added := range []mutant{
		{name: "credit_is_new_work", file: queue, original: "case kind.IsBegunWork():", replacement: "case false:", testName: priorityTest},
		{name: "closing_is_new_work", file: queue, original: "case kind.IsClosing():", replacement: "case false:", testName: priorityTest},
		{name: "credits_starve_new_work", file: queue, original: "if !q.classes[later].IsEmpty() {", replacement: "if false {", testName: priorityTest},
		{name: "queue_delay_is_unbounded", file: queue, original: "now-r.queuedAt > maxQueueDelay ||", testName: "TestQueueDelayIsBoundedWithManyClients"},
		{name: "queue_ignores_timeout", file: queue, original: "r.Deadline != 0 &&", replacement: "false &&", testName: "TestQueueDelayIsBoundedWithManyClients"},
		{name: "credit_has_deadline", file: queue, original: "request.Deadline = 0", testName: "TestRequestAfterItsDeadlineIsNotStarted"},
		{name: "late_request_starts", file: "core/engine/admission.go", original: "request.Deadline != 0 &&", replacement: "false &&", testName: "TestRequestAfterItsDeadlineIsNotStarted"},
		{name: "pending_requests_refuse_credit", file: "core/engine/admission.go", original: "factor = begunWorkPendingFactor", replacement: "factor = 1", testName: "TestCreditIsNotRefusedForPendingRequests"},
		{name: "late_write_is_proposed", file: "core/shard/settling.go", original: "admitted.deadline != 0 &&", replacement: "false &&", testName: "TestWriteThatWaitsPastItsDeadlineIsNotProposed"},
		{name: "probe_weighs_as_scan", file: "core/engine/weight.go", original: "&& request.IsProbe()", replacement: "&& false", testName: "TestProbesWeighAsReads"},
		{name: "overload_refusal_stalls_link", file: creditLoad, original: "case isOverloadRefusal(status, refusal):", replacement: "case false:", testName: "TestBusyLinkResendsAllOfItsCredits"},
		{name: "busy_link_is_throttled", file: "core/shard/delivery.go", original: "return s.isLinkStalled(destination) ||", replacement: "return s.isSilentSince(destination, s.deliveries.links.FindEnd(destination).progressAt) ||", testName: "TestBusyLinkResendsAllOfItsCredits"},
		{name: "one_answer_ends_mark", file: "core/admission/in_flight.go", original: "|| f.isMarked && now-f.markedAt < markLifetime", testName: "TestOneUnmarkedAnswerAdmitsNoDebit"},
		{name: "late_writes_are_not_limited", file: "core/shard/deadlines.go", original: "if s.env.result.Status.IsDefinite() {", replacement: "if false {", testName: "TestLateWritesLimitOnlyThoseWithAShortTimeout"},
		{name: "iteration_ignores_timeouts", file: queue, original: "q.limit.noteRequest(request.Deadline, now)", testName: "TestLongIterationsShrinkOnlyForShortTimeouts"},
		{name: "congested_link_debits", file: creditLoad, original: "credits.IsMarked() &&", replacement: "false &&", testName: "TestCongestedLinkRefusesBeforeTheDebit"},
	} {
		added.testPackage = "core/engine"
		mutants = append(mutants, added)
	}
	mutants = append(mutants,
		mutant{name: "turns_by_item", file: "core/admission/queue.go", original: "q.Quantum > 0 &&", replacement: "false &&", testPackage: "core/admission", testName: "TestFlowsTakeTurnsByWeight"},
		mutant{name: "slow_node_shrinks_deadline_window", file: "core/admission/deadline_window.go", original: "lateAnswerDivisor = 4", replacement: "lateAnswerDivisor = 100", testPackage: "core/admission", testName: "TestOneSlowNodeShrinksNoDeadlineWindow"},
		mutant{name: "unmarked_credits_are_unbounded", file: creditLoad, original: "credits.GetCount() >= minUnmarkedCredits", replacement: "false", testPackage: "core/shard", testName: transitTest},
		mutant{name: "every_tick_visits_deliveries", file: "core/shard/delivery.go", original: "maxDeliveryTickPeriod = 10", replacement: "maxDeliveryTickPeriod = 1", testPackage: "core/shard", testName: "TestManyCreditsInFlightSpreadTheVisitsOfDeliveries"},
		mutant{name: "transit_is_bounded_per_shard", file: creditLoad, original: "e.sharedCredits.IsMostlyMarked() &&", replacement: "false &&", testPackage: "core/shard", testName: transitTest},
		mutant{name: "hot_shard_refuses_all_debits", file: creditLoad, original: "maxSharedCredits = 16", replacement: "maxSharedCredits = 1 << 20", testPackage: "core/shard", testName: transitTest},
	)
}
