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
		name: "no_joint_phase", file: "core/replica/config.go",
		original: "config.Old = current", replacement: "",
		testPackage: "core/replica", testName: "TestJointTableNeedsQuorumOfOldTableAndFallsBackWhenTruncated",
	},
	{
		name: "r_plus_w_equals_t", file: "core/quorum/voters.go",
		original: "Read: table.GetEffectiveReadThreshold()", replacement: "Read: table.SumVotes() - table.WriteThreshold",
		testPackage: "core/replica", testName: "TestReadOneVoteShortOfQuorumIsRefused",
	},
	{
		name: "acknowledgement_before_flush", file: "core/replica/persistence.go",
		original:    "if r.disk.lastBatch <= r.env.FlushedBatch && len(r.deferred) == 0 {",
		replacement: "if message.Kind == AppendReply || r.disk.lastBatch <= r.env.FlushedBatch && len(r.deferred) == 0 {",
		testPackage: "core/replica", testName: "TestAcknowledgedWriteSurvivesLossOfUnflushedData",
	},
	{
		name: "read_joins_round_in_flight", file: "core/replica/read_rounds.go",
		original:    "if b.openBarrier == 0 {",
		replacement: "if len(b.rounds) > 0 {\nreturn b.rounds[0].id\n} else if b.openBarrier == 0 {",
		testPackage: "core/replica", testName: "TestReadDoesNotJoinRoundInFlight",
	},
	{
		name: "read_ignores_unapplied_entries", file: "core/shard/read.go",
		original: "if index > s.GetAppliedIndex() {", replacement: "if false {",
		testPackage: "core/replica", testName: "TestNewLeaderDoesNotReadStaleData",
	},
	{
		name: "recovering_replica_counts", file: "core/quorum/voters.go",
		original: "replies.Accepted&^replies.Recovering", replacement: "replies.Accepted",
		testPackage: "core/replica", testName: "TestNodeWithEmptyOrOldDiskDoesNotCompleteQuorum",
	},
	{
		name: "recovery_ends_on_earlier_entry", file: "core/replica/progress.go",
		original: "r.proposeRecoveryEntry(incarnation{member.node, reply.BootID, reply.LineageID})", replacement: "",
		testPackage: "core/replica", testName: "TestDeposedLeaderCannotEndRecovery",
	},
	{
		name: "earlier_term_committed_by_counting", file: "core/replica/leader.go",
		original: "&& index >= r.leadership.termStartIndex &&", replacement: "&&",
		testPackage: "core/replica", testName: "TestEntryOfEarlierTermIsNotCommittedByCounting",
	},
	{
		name: "rpc_ids_repeat_after_restart", file: "core/engine/engine.go",
		original: "random.Uint64() >> 1", replacement: "0",
		testPackage: "core/engine", testName: "TestReplyToEarlierIncarnationDoesNotConfirmRead",
	},
	{
		name: "no_tombstone", file: "core/replica/config.go",
		original: "r.state.Tombstone = message.Position", replacement: "",
		testPackage: "core/replica", testName: "TestTombstoneStopsCoordinatorWithOldTable",
	},
	{
		// A read round is such a poll: it completes once no member of a quorum is ahead of the coordinator.
		name: "recovery_by_polling_peers", file: "core/replica/read_barrier.go",
		original: "return BarrierResult{Status: BarrierPassed}", replacement: "r.recovery.recovering, r.state.Lost = false, false\nreturn BarrierResult{Status: BarrierPassed}",
		testPackage: "core/replica", testName: "TestAcknowledgementInFlightFromLostDiskLosesNoWrite",
	},
	{
		name: "no_witnesses", file: "core/engine/witness.go",
		original: "e.setLostState(true)", replacement: "",
		testPackage: "core/engine", testName: "TestWitnessExposesRollbackWithoutLocalSign",
	},
	{
		name: "late_witness_overrides_operator", file: "core/engine/engine.go",
		original: "e.acceptDisk()", replacement: "e.TrustDisk(0)",
		testPackage: "core/engine", testName: "TestLateWitnessDoesNotRestoreClearedMarks",
	},
	{
		name: "no_request_deduplication", file: "core/outcome/lookup.go",
		original: "; stored != nil {", replacement: "; false {",
		testPackage: "core/replica", testName: "TestRetriedWriteAppliesOnce",
	},
	{
		name: "vote_ignores_boot_id", file: "core/replica/vote.go",
		original: " && r.state.VotedBootID == message.BootID", replacement: "",
		testPackage: "core/replica", testName: "TestVoteIsRecordedForCandidateBootID",
	},
	{
		name: "store_used_during_job", file: "core/shard/apply_job.go",
		original: "m.finishJob()", replacement: "",
		testPackage: "core/replica", testName: "TestEveryUseOfTheStoreFinishesAPendingJob",
	},
	{
		name: "init_ignores_boot_id", file: "core/engine/engine.go",
		original: " && own.InitBootID == e.bootID", replacement: "",
		testPackage: "core/engine", testName: "TestWipedNodesIgnoreReplayedInit",
	},
	{
		name: "unverified_replica_counts", file: "core/engine/witness.go",
		original: "e.witnesses.waited > timeout", replacement: "true",
		testPackage: "core/engine", testName: "TestReplicaDoesNotCountTowardRuleCUntilWitnessesAnswerOrAreSilent",
	},
	{
		name: "flush_number_is_not_raised", file: "core/engine/witness.go",
		original: "uint64(max(e.now.UnixMs, 0))*1000", replacement: "0",
		testPackage: "core/engine", testName: "TestReplacedDiskIsNotMarkedAgainByAbsentWitness",
	},
	{
		name: "flush_number_is_sent_before_witness_answers", file: "core/engine/witness.go",
		original: "header.flags |= witnessRequestFlag", replacement: "header.flags |= witnessRequestFlag\nheader.flushNumber = e.witnesses.flushedNumber",
		testPackage: "core/engine", testName: "TestNodeSendsNoFlushNumberUntilWitnessHasAnswered",
	},
}
