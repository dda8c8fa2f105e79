package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "early_joint_entry_is_final_before_a_commit", file: "core/replica/config.go",
			original:    "r.log.commitIndex >= max(config.position.Index, firstCommitIndex)",
			replacement: "(r.log.commitIndex >= max(config.position.Index, firstCommitIndex) || !r.HasCommittedInTerm())",
			testPackage: "core/replica", testName: "TestEarlyJointEntryNeedsTheOldQuorum",
		},
		{
			name: "single_entry_join_moves_votes", file: "core/quorum/table.go",
			original: " && slices.Equal(t.Members[:count], previous.Members)", replacement: "",
			testPackage: "core/replica", testName: "TestOnlyNonVotersJoinByOneEntry",
		},
		{
			name: "requested_change_is_not_flushed", file: "core/replica/conditional_vote.go",
			original: "r.saveEntries()\n\t}\n\tr.replyAfterFlush", replacement: "}\n\tr.replyAfterFlush",
			testPackage: "core/replica", testName: "TestRequestedJointEntrySurvivesThePredecessorsCrash",
		},
		{
			name: "requested_change_commits_by_the_vote_alone", file: "core/replica/requested_change.go",
			original: "replies.Accepted&^replies.Recovering", replacement: "^quorum.Set(0)|replies.Accepted",
			testPackage: "core/replica", testName: "TestRequestedJointEntryNeedsAWriteQuorum",
		},
		{
			name: "requested_change_counts_recovering_member", file: "core/replica/requested_change.go",
			original: "&^replies.Recovering", replacement: "",
			testPackage: "core/replica", testName: "TestRequestedJointEntryIgnoresARecoveringMember",
		},
		{
			name: "requested_change_follows_uncommitted_one", file: "core/replica/requested_change.go",
			original: " || r.IsChanging()", replacement: "",
			testPackage: "core/replica", testName: "TestPredecessorAppendsNoChangeWhileOneIsInFlight",
		},
		{
			name: "unflushed_removal_verifies_disk", file: "core/engine/witness.go",
			original: "baseBatch > e.env.FlushedBatch", replacement: "baseBatch > e.env.OpenBatch",
			testPackage: "core/engine", testName: "TestUnflushedRemovalDoesNotVerifyDisk",
		},
		{
			name: "winner_ignores_its_predecessor", file: "core/replica/election.go",
			original: "!r.awaitsPredecessor()", replacement: "true",
			testPackage: "core/replica", testName: "TestWinnerWaitsBrieflyForItsPredecessor",
		},
		{
			name: "onset_reweight_interrupts_move", file: "core/planner/votes.go",
			original: "best[needsSlowVoter] > 0 && s.awaitsJoinerForFastQuorum()", replacement: "false",
			testPackage: "testsupport/sim", testName: "TestOnsetStaysWithinItsSlowHops",
		},
		{
			name: "onset_slow_disk_is_never_idle", file: "core/engine/log.go",
			original: " || e.now.Monotonic < e.log.nextWriteAt", replacement: "",
			testPackage: "testsupport/sim", testName: "TestOnsetStaysWithinItsSlowHops",
		},
		{
			name: "onset_slow_leader_hands_over_first", file: "core/planner/membership.go",
			original: "if s.view.LacksFastQuorum {", replacement: "if false {",
			testPackage: "testsupport/sim", testName: "TestOnsetStaysWithinItsSlowHops",
		},
	}...)
}
