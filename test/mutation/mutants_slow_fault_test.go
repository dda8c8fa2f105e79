package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "conditional_vote_carries_recovery_entry", file: "core/replica/conditional_vote.go",
			original: "kind == incarnationEntry || ", replacement: "",
			testPackage: "core/replica", testName: "TestConditionalVoteBringsNoRecoveryEntry",
		},
		{
			name: "read_keeps_limit_of_earlier_leadership", file: "core/shard/read.go",
			original: "s.replica.GetLeaderPosition().Term == batch.leaderPosition.Term", replacement: "batch.leaderPosition.Term != 0",
			testPackage: "core/replica", testName: "TestReadOfADeposedLeaderWaitsForItsSuccessorsWrite",
		},
	}...)
}
