package mutation

import "cmp"

func init() {
	const attempt, completion = "core/coordinator/attempt.go", "core/coordinator/completion.go"
	const contention = "core/coordinator/contention.go"
	for _, added := range []mutant{
		{
			name: "votes_time_out_by_own_latency", file: attempt, testName: "TestFirstAttemptWaitsForSlowVoter",
			original: "max(minVoteTimeout, c.host", replacement: "max(0, c.host",
		},
		{
			name: "slow_destination_is_silent", file: "core/coordinator/node.go", testName: "TestLateAnswerExtendsTimeoutsOfItsDestinationOnly",
			original: "> timeout+state.latency", replacement: "> timeout",
		},
		{
			name: "closings_fill_limit_of_decisions", file: "core/ledger/decision.go",
			original: "-s.decisions.closingCount", replacement: "",
			testPackage: "core/ledger", testName: "TestUnfinishedClosingsOfHoldsBlockNoPayment",
		},
		{
			name: "failed_finish_is_not_queued", file: completion, testName: "TestTickDecodesNoFinishForSilentShard",
			original: "if wasInFlight {", replacement: "if wasInFlight && false {",
		},
		{
			name: "settled_completion_hides_new_decision", file: completion, testName: "TestSettlementOfEarlierLeaderHidesNoNewDecision",
			original: "!tracked.isListed && state.FindDecision(id) == nil", replacement: "false",
		},
		{
			name: "crossed_payments_both_give_up", file: contention,
			original: "return hasLowerKey && now", replacement: "return hasLowerKey && false && now",
			testPackage: "core/engine", testName: "TestOneOfTwoPaymentsWithCrossedReservationsApplies",
		},
		{
			name: "wait_for_reservation_never_ends", file: contention, testName: "TestWaitForLastingReservationEnds",
			original: " && now <= blocked.waitDeadline", replacement: "",
		},
		{
			name: "contended_key_is_asked_with_higher_keys", file: attempt, testName: "TestContendedKeyIsAskedBeforeHigherKeys",
			original: "asked.keyHash > maxHash", replacement: "maxHash == 0",
		},
		{
			name: "retried_commit_point_aborts_its_postings", file: "core/shard/payments.go",
			original: "paymentCaller{applied, kind}) {\n\t\t\treturn\n", replacement: "paymentCaller{applied, kind}) {\n\t\t\ts.getCoordinator().EndVotedAttempt(getAttemptID(&write))\n\t\t\treturn\n",
			testPackage: "core/engine", testName: "TestOneOfTwoPaymentsWithCrossedReservationsApplies",
		},
		{
			name: "converting_key_stays_on_links", file: "core/shard/payments.go",
			original: " || s.isConverting(keyHash)", replacement: "",
			testPackage: "core/engine", testName: "TestRefusedConversionMovesPaymentsOffLinks",
		},
		{
			name: "reserved_sequence_is_credited_later", file: "core/payment/inbox.go",
			original: "if *answer == 0 {", replacement: "if *answer == 0 || answer.getReason() == command.ReasonReserved {",
			testPackage: "core/ledger", testName: "TestReservationRefusesAndStoresNothing",
		},
		{
			name: "requeued_transfer_keeps_floor", file: "core/payment/transfer.go",
			original: "\ts.raiseFloor(refused.Destination)\n\treturn requeued", replacement: "\treturn requeued",
			testPackage: "core/engine", testName: "TestReservedCreditBlocksNoOtherTransfer",
		},
	} {
		added.testPackage = cmp.Or(added.testPackage, "core/coordinator")
		mutants = append(mutants, added)
	}
}
