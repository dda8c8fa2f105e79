package mutation

func init() {
	mutants = append(mutants, mutant{
		name: "shrinking_backlog_counts_as_overload", file: "frontend/h2server/backlog.go",
		original:    " && sizeBytes >= m.measuredBytes-m.measuredBytes/shrinkDivisor",
		testPackage: "frontend/h2server", testName: "TestBurstIsServedWithinItsDeadlines",
	}, mutant{
		name: "backlog_beyond_read_ahead_is_ignored", file: "frontend/h2server/backlog.go",
		original:    "maxWait = min(maxWait, admission.OverloadDelay)",
		testPackage: "frontend/h2server", testName: "TestOverloadIsRefusedInTimeAndKeepsItsGoodput",
	}, mutant{
		name: "timeouts_share_a_backlog_monitor", file: "frontend/h2server/backlog.go", original: "len(m)-1)", replacement: "0)",
		testPackage: "frontend/h2server", testName: "TestShortTimeoutsGetNoOtherRequestOfABurstRefused",
	}, mutant{
		name: "late_stream_leaves_refusals_to_the_router", file: "frontend/dataapi/stream_window.go", original: " || w.sheddableCount > 0",
		testPackage: "frontend/dataapi", testName: "TestLateStreamPassesFewOperationsToARefusingRouter",
	}, mutant{
		name: "stream_refuses_without_catching_up", file: "frontend/h2server/catch_up.go", original: "retryAt: now.Add(catchUpBackoff)",
		testPackage: "frontend/h2server", testName: "TestStreamThatRefillsItsBacklogIsServedAgain",
	}, mutant{
		name: "yield_waits_for_no_poll", file: "frontend/h2server/yield.go", original: "return err != nil", replacement: "return err == nil",
		testPackage: "frontend/h2server", testName: "TestYieldRunsTheGoroutinesThatWaitForInput",
	}, mutant{
		name: "input_is_dated_when_it_is_taken", file: "frontend/h2server/read_ahead.go",
		original: "arrivedAt: r.arrivals.lastReadArrivedAt", replacement: "arrivedAt: time.Now()",
		testPackage: "frontend/h2server", testName: "TestReadAheadIsBoundedAndDatesTheInput",
	}, mutant{
		name: "stream_without_timeouts_reads_ahead", file: "frontend/h2server/stream.go", original: "!s.readsAhead || ",
		testPackage: "frontend/h2server", testName: "TestOnlyAStreamWithTimeoutsReadsBeyondItsWindow",
	}, mutant{
		name: "short_headers_repeat_a_pseudo_field", file: "frontend/h2server/short_headers.go", original: "r.pseudoMask |= 1 << index",
		testPackage: "frontend/h2server", testName: "TestShortHeadersAreReadAsByTheFramer",
	}, mutant{
		name: "header_block_outlives_its_table", file: "frontend/h2server/block_cache.go", original: "*c = blockCache{}",
		testPackage: "frontend/h2server", testName: "TestCachedHeaderBlocksFollowTheTable",
	}, mutant{
		name: "early_refusal_forgets_unknown_write", file: "frontend/dataapi/early_refusal.go", original: " || s.config.Router.HasUnknownWrite(key)",
		testPackage: "frontend/dataapi", testName: "TestResendOfAnUnknownWriteIsNotRefusedEarly",
	}, mutant{
		name: "slow_batch_gets_keep_the_key_limit", file: "router/batch_queue.go",
		original: "class.callDuration < slowCallDuration", replacement: "class.callDuration >= 0",
		testPackage: "router", testName: "TestOnlySlowCallsUseMostOfMaxInFlight",
	}, mutant{
		name: "queued_batch_get_starts_too_late", file: "router/batch_queue.go", original: "-class.callDuration*5/4",
		testPackage: "router", testName: "TestQueuedBatchGetKeepsTheTimeThatItNeeds",
	})
}
