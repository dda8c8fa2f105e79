package mutation

// The simulator's oracles reach the credit channel.
func init() {
	for _, added := range []mutant{
		{
			name: "channel_drops_snapshot_number", file: "core/creditchannel/channel.go",
			original: "result.AssignNumber(command.PeekKind(answered.body))", replacement: "",
		},
		{
			name: "answer_completes_other_credit", file: "core/creditchannel/channel.go",
			original: " || c.attempts[index].id != id", replacement: "",
		},
		{
			name: "overdue_credit_is_dropped", file: "core/creditchannel/channel.go",
			original: "c.passToRouter(oldest, c.overdue.addAttempt(oldest))", replacement: "c.freeAttempt(oldest)",
		},
		{
			name: "engine_drops_credit_messages", file: "core/engine/frames.go",
			original: "return e.credits.ReceiveCreditMessage(from, message.Kind, message.Payload)", replacement: "return nil",
		},
		{
			name: "batch_skips_a_credit", file: "core/engine/credits.go",
			original: "for _, result := range batch {", replacement: "for _, result := range batch[:1] {",
		},
	} {
		added.name = "simulated_" + added.name
		added.testPackage = "testsupport/sim"
		added.testName = "TestCreditsTakeTheChannel"
		mutants = append(mutants, added)
	}
	mutants = append(mutants, mutant{
		name: "overdue_answer_is_dropped", file: "core/creditchannel/channel.go",
		original: "c.finishOverdueAttempt(response.ID)", replacement: "",
		testPackage: "testsupport/sim", testName: "TestPaymentsAmongSlowNodesRepeatNoStep",
	}, mutant{
		name: "overdue_credit_ends_twice", file: "core/creditchannel/overdue.go",
		original: " && late.claim.TryAcquire()", replacement: "",
		testPackage: "core/creditchannel", testName: "TestFirstResultEndsOverdueCredit",
	}, mutant{
		name: "slow_destination_counts_as_silent", file: "core/shard/debit_admission.go",
		original: "return state.pathAllowance", replacement: "return 0",
		testPackage: "testsupport/sim", testName: "TestFirstPaymentsToSlowCellSucceed",
	}, mutant{
		name: "ended_delay_excuses_silence", file: "router/core/connection.go",
		original: "c.lowerStaleReadLatency(sample.write, now)", replacement: "",
		testPackage: "router/core", testName: "TestWriteLowersRoundTripAfterDelayEnds",
	}, mutant{
		name: "credit_among_slow_nodes_takes_detour", file: "router/core/detour.go",
		original: "waited > r.getDetourDelay()", replacement: "waited > relayDelay",
		testPackage: "router/core", testName: "TestCreditAmongSlowNodesTakesNoDetour",
	}, mutant{
		name: "links_have_no_limit", file: "core/shard/payments.go",
		original: " || s.exceedsLinkLimit(write)", replacement: "",
		testPackage: "core/engine", testName: "TestPaymentsBeyondLinkLimitCollectVotes",
	})
}
