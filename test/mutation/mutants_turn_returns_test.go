package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "release_ignores_turn", file: "core/shard/turn_returns.go",
			original: "queue != nil && s.mustDeferRelease(queue)", replacement: "false",
			testPackage: "core/engine", testName: "TestUpdatersCommitBesideReturns",
		},
		{
			name: "turn_waits_for_silent_destination", file: "core/shard/turn_returns.go",
			original: " && s.env.Now-oldest.startedAt < maxCreditWait", replacement: "",
			testPackage: "core/engine", testName: "TestRefundDoesNotWaitForTurn",
		},
		{
			name: "turn_ignores_unanswered_credits", file: "core/shard/turns.go",
			original: "len(queue.awaitedCredits) > 0", replacement: "false",
			testPackage: "core/engine", testName: "TestUpdatersCommitBesideReturns",
		},
	}...)
}
