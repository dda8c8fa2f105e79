package mutation

func init() {
	mutants = append(mutants,
		mutant{
			name: "shared_round_below_version_5", file: "core/replica/shared_rounds.go",
			original: "s.env.ProtocolVersion < protocol.Version6", replacement: "s.env.ProtocolVersion < protocol.Version5",
			testPackage: "core/engine", testName: "TestShardsShareOneReadRoundFromVersion6",
		},
		mutant{
			name: "shared_round_counts_earlier_reply", file: "core/replica/shared_rounds.go",
			original: "if shared.rpcID == rpcID {", replacement: "if shared.rpcID >= rpcID {",
			testPackage: "core/engine", testName: "TestReplyToEarlierSharedRoundDoesNotConfirmRead",
		},
		mutant{
			name: "shared_reply_omits_flags", file: "core/replica/shared_rounds.go",
			original: " && r.getFlags() == 0", replacement: "",
			testPackage: "core/engine", testName: "TestRecoveringReplicaReportsItsFlagsToSharedRound",
		},
		mutant{
			name: "shared_round_is_never_hedged", file: "core/replica/shared_rounds.go",
			original: "if s.env.Now >= shared.lateAt {", replacement: "if false {",
			testPackage: "core/engine", testName: "TestSharedRoundIsHedgedAroundStalledPeer",
		},
		mutant{
			name: "acknowledgement_leaves_with_earlier_batch", file: "core/replica/acknowledgements.go",
			original:    "queue := &e.acknowledgements[e.FlushedBatch%2]",
			replacement: "queue := &e.acknowledgements[e.FlushedBatch%2]\n*queue = append(*queue, e.acknowledgements[1-e.FlushedBatch%2]...)",
			testPackage: "core/engine", testName: "TestAcknowledgementWaitsForItsOwnBatch",
		},
		mutant{
			name: "follower_read_takes_committed_for_applied", file: "core/shard/read.go",
			original:    "index = min(index, maxIndex)",
			replacement: "if index = min(index, maxIndex); index <= s.replica.GetLog().GetCommitIndex() {\nindex = 0\n}",
			testPackage: "core/engine", testName: "TestFollowerReadAppliesEntriesOnlyForItsKey",
		},
		mutant{
			name: "shared_round_passes_without_counting", file: "core/replica/shared_rounds.go",
			original: "if result, isFinished := r.evaluateRound(answered.round); isFinished {", replacement: "if result := (BarrierResult{}); true {",
			testPackage: "core/engine", testName: "TestSharedRoundCountsUnderTableThatChangedInFlight",
		},
	)
}
