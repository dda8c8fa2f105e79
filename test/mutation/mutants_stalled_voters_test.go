package mutation

func init() {
	const rules, volatileReply = "core/quorum/stalled_voters.go", "core/replica/volatile_reply.go"
	const modelTest = "TestCommitBesideStalledVotersMeetsEveryLaterQuorum"
	mutants = append(mutants, []mutant{
		{
			name: "volatile_reply_keeps_flush_marker", file: volatileReply,
			original: "r.env.Node.MarkDiskUnverified()", replacement: "",
			testPackage: "testsupport/sim", testName: "TestReplacedProcessBesideTwoFaultyVotersHidesNoWrite",
		},
		{
			name: "marker_returns_before_volatile_flush", file: "core/engine/witness.go",
			original: "e.env.VolatileBatch > e.env.FlushedBatch", replacement: "false",
			testPackage: "core/engine", testName: "TestVolatileReplyLeavesDiskUnverified",
		},
		{
			name: "volatile_reply_counts_for_any_index", file: volatileReply,
			original: "volatileIndex >= index", replacement: "volatileIndex > 0",
			testPackage: "core/replica", testName: "TestVolatileReplyCountsOnlyForEntriesInMemory",
		},
		{
			name: "unverified_voter_is_volatile", file: volatileReply,
			original: " && flags&(quorum.Recovering|quorum.Verified) != quorum.Recovering", replacement: "",
			testPackage: "core/replica", testName: "TestStalledOldDiskBesideDeadVoterHidesNoWrite",
		},
		{
			name: "volatile_commit_ignores_later_quorums", file: rules,
			original: " && t.blocksLaterQuorums(replies, 0, volatile)", replacement: "",
			testPackage: "core/quorum", testName: modelTest,
		},
		{
			name: "observed_voter_is_never_a_clone", file: rules,
			original: "observed&^minority", replacement: "observed",
			testPackage: "core/quorum", testName: modelTest,
		},
	}...)
}
