package mutation

import "cmp"

func init() {
	const attempt, completion = "core/coordinator/attempt.go", "core/coordinator/completion.go"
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
	} {
		added.testPackage = cmp.Or(added.testPackage, "core/coordinator")
		mutants = append(mutants, added)
	}
}
