package mutation

// mutant is one deliberate protocol bug: original, which must occur exactly once in file, becomes replacement.
type mutant struct {
	name                  string
	file                  string
	original, replacement string
	// testName, in internal/testPackage, must pass without the mutant and fail with it.
	testPackage, testName string
}

var mutants = []mutant{
	{
		name: "no_joint_phase", file: "replica/config.go",
		original: "Table: table, Old: current,", replacement: "Table: table,",
		testPackage: "replica", testName: "TestJointTableNeedsQuorumOfOldTableAndFallsBackWhenTruncated",
	},
	{
		name: "r_plus_w_equals_t", file: "quorum/voters.go",
		original: "Read: table.ReadThreshold", replacement: "Read: table.SumVotes() - table.WriteThreshold",
		testPackage: "replica", testName: "TestReadOneVoteShortOfQuorumIsRefused",
	},
	{
		name: "acknowledgement_before_flush", file: "replica/persistence.go",
		original:    "if r.lastBatch <= r.env.FlushedBatch && len(r.deferred) == 0 {",
		replacement: "if message.Kind == AppendReply || r.lastBatch <= r.env.FlushedBatch && len(r.deferred) == 0 {",
		testPackage: "replica", testName: "TestAcknowledgedWriteSurvivesLossOfUnflushedData",
	},
	{
		name: "read_joins_round_in_flight", file: "replica/read_barrier.go",
		original:    "if r.openBarrier == 0 {",
		replacement: "if len(r.rounds) > 0 {\nreturn r.rounds[0].id\n} else if r.openBarrier == 0 {",
		testPackage: "replica", testName: "TestReadDoesNotJoinRoundInFlight",
	},
	{
		name: "read_ignores_unapplied_entries", file: "shard/read.go",
		original: "if index > s.GetAppliedIndex() {", replacement: "if false {",
		testPackage: "replica", testName: "TestNewLeaderDoesNotReadStaleData",
	},
	{
		name: "recovering_replica_counts", file: "quorum/voters.go",
		original: "replies.Accepted&^replies.Recovering", replacement: "replies.Accepted",
		testPackage: "replica", testName: "TestNodeWithEmptyOrOldDiskDoesNotCompleteQuorum",
	},
	{
		name: "recovery_ends_on_earlier_entry", file: "replica/progress.go",
		original: "r.propose(noopEntry, nil)", replacement: "",
		testPackage: "replica", testName: "TestDeposedLeaderCannotEndRecovery",
	},
	{
		name: "earlier_term_committed_by_counting", file: "replica/leader.go",
		original: "&& index >= r.termStartIndex &&", replacement: "&&",
		testPackage: "replica", testName: "TestEntryOfEarlierTermIsNotCommittedByCounting",
	},
	{
		name: "rpc_ids_repeat_after_restart", file: "engine/engine.go",
		original: "random.Uint64() >> 1", replacement: "0",
		testPackage: "engine", testName: "TestReplyToEarlierIncarnationDoesNotConfirmRead",
	},
	{
		name: "no_tombstone", file: "replica/config.go",
		original: "r.state.Tombstone = message.Position", replacement: "",
		testPackage: "replica", testName: "TestTombstoneStopsCoordinatorWithOldTable",
	},
	{
		// A read round is such a poll: it completes once no member of a quorum is ahead of the coordinator.
		name: "recovery_by_polling_peers", file: "replica/read_barrier.go",
		original: "return BarrierResult{Status: BarrierPassed}", replacement: "r.recovering, r.state.Lost = false, false\nreturn BarrierResult{Status: BarrierPassed}",
		testPackage: "replica", testName: "TestAcknowledgementInFlightFromLostDiskLosesNoWrite",
	},
	{
		name: "no_witnesses", file: "engine/witness.go",
		original: "e.setLostState(true)", replacement: "",
		testPackage: "engine", testName: "TestWitnessExposesRollbackWithoutLocalSign",
	},
	{
		name: "no_request_deduplication", file: "kv/once.go",
		original: "; stored != nil {", replacement: "; false {",
		testPackage: "replica", testName: "TestRetriedWriteAppliesOnce",
	},
	{
		name: "vote_ignores_boot_id", file: "replica/vote.go",
		original: " && r.state.VotedBootID == message.BootID", replacement: "",
		testPackage: "replica", testName: "TestVoteIsRecordedForCandidateBootID",
	},
	{
		name: "store_used_during_job", file: "shard/apply_job.go",
		original: "m.finishJob()", replacement: "",
		testPackage: "replica", testName: "TestEveryUseOfTheStoreFinishesAPendingJob",
	},
	{
		name: "init_ignores_boot_id", file: "engine/engine.go",
		original: " && own.InitBootID == e.bootID", replacement: "",
		testPackage: "engine", testName: "TestWipedNodesIgnoreReplayedInit",
	},
	{
		name: "unverified_replica_counts", file: "engine/witness.go",
		original: "e.witnesses.waited > timeout", replacement: "true",
		testPackage: "engine", testName: "TestReplicaDoesNotCountTowardRuleCUntilWitnessesAnswerOrAreSilent",
	},
	{
		name: "flush_number_is_not_raised", file: "engine/witness.go",
		original: "uint64(max(e.now.UnixMs, 0))*1000", replacement: "0",
		testPackage: "engine", testName: "TestReplacedDiskIsNotMarkedAgainByAbsentWitness",
	},
	{
		name: "flush_number_is_sent_before_witness_answers", file: "engine/witness.go",
		original: "header.flags |= witnessRequestFlag", replacement: "header.flags |= witnessRequestFlag\nheader.flushNumber = e.witnesses.flushedNumber",
		testPackage: "engine", testName: "TestNodeSendsNoFlushNumberUntilWitnessHasAnswered",
	},
}
