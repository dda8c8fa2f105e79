package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "transfer_answered_at_debit", file: "core/shard/delivery_waiters.go",
			original: "pending.state >= deliveryAnswered && ", replacement: "",
			testPackage: "core/engine", testName: "TestTransferIsAnsweredOnlyOnceCredited",
		},
		{
			name: "credit_applied_on_every_delivery", file: "core/payment/inbox.go",
			original: "if *answer == 0 {", replacement: "{",
			testPackage: "core/engine", testName: "TestNextLeaderDeliversWithoutDoublingCredit",
		},
		{
			name: "credit_below_floor_applied", file: "core/payment/inbox.go",
			original:    `result.SetError(command.StatusExpired, "the source has already settled this transfer")` + "\n\t\treturn",
			replacement: "link.floor, link.answers = delivery.Sequence, nil",
			testPackage: "core/engine", testName: "TestNextLeaderDeliversWithoutDoublingCredit",
		},
		{
			name: "next_leader_ignores_transfers", file: "core/shard/delivery.go",
			original: "len(d.list) < store.GetPayments().CountTransfers()", replacement: "false",
			testPackage: "core/engine", testName: "TestReusedSequenceStopsLinkUntilReset",
		},
		{
			name: "refund_after_credit_error", file: "core/shard/delivery.go",
			original:    "sent.state = deliveryQueued\n\t\treturn",
			replacement: "sent.state, sent.refusal = deliveryAnswered, command.ReasonDestinationNotFound",
			testPackage: "core/engine", testName: "TestLostAnswerToCreditCausesNoRefund",
		},
		{
			name: "floor_passes_unsettled_transfer", file: "core/shard/delivery.go",
			original: "BuildCredit(s.GetShard(), floor)", replacement: "BuildCredit(s.GetShard(), queued.Sequence)",
			testPackage: "core/engine", testName: "TestFloorWaitsForOldestTransfer",
		},
		{
			name: "refusal_reported_before_refund", file: "core/shard/delivery.go",
			original:    "case s.canProposeChange():\n\t\ts.proposeRefund(sent)",
			replacement: "default:\n\t\ts.answerWaiters(sent, func(_ payment.Relation, answer *command.Result) { *answer = command.Result{Status: result.status, Reason: result.reason} })",
			testPackage: "core/engine", testName: "TestRefusalIsAnsweredAfterRefund",
		},
		{
			name: "shard_clock_follows_wall_clock", file: "core/shard/clock.go",
			original: "s.env.Now+s.clock.offset\n", replacement: "convertMs(s.env.Host.ReadWallTime().AgreedMs)\n",
			testPackage: "core/engine", testName: "TestHoldExpiresByElapsedTime",
		},
		{
			name: "hold_timeout_starts_at_old_clock", file: "core/payment/hold.go",
			original: "&hold{debit: debited, timeoutMs: request.HoldTimeoutMs,", replacement: "&hold{debit: debited, timeoutMs: request.HoldTimeoutMs, deadlineMs: s.clock.logged.Ms + request.HoldTimeoutMs,",
			testPackage: "core/payment", testName: "TestEntriesBeforeVersion5ReplayAsReleased",
		},
		{
			name: "resolve_records_nothing", file: "core/kv/once.go",
			original: "s.outcomes.RecordOutcome(&digest, first, nil)", replacement: "",
			testPackage: "core/outcome", testName: "TestResolveReturnsFirstOutcomeOrCancels",
		},
		{
			name: "resolve_cancels_forgotten_write", file: "core/kv/once.go",
			original: "|| isForgettable:", replacement: "|| isForgettable && false:",
			testPackage: "core/outcome", testName: "TestResolveNeverCancelsForgottenWrite",
		},
		{
			name: "refund_needs_existing_source", file: "core/payment/hold.go",
			original: "case amount == 0:", replacement: "case amount == 0 || location.GetVersion() == 0:",
			testPackage: "core/payment", testName: "TestChangedSourceLosesNoMoney",
		},
	}...)
}
