package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "onset_read_is_refused_early", file: "core/replica/read_barrier.go",
			original: " && !r.env.isUnsettled()", replacement: "",
			testPackage: "core/replica", testName: "TestReadThatStartsAsPeersFallSilentGetsItsWholeRound",
		},
		{
			name: "onset_write_is_refused_early", file: "core/replica/routing.go",
			original: "r.role == candidate) && r.env.isUnsettled()", replacement: "r.role == candidate) && false",
			testPackage: "core/replica", testName: "TestLeaderKeepsAWriteThatStartsAsPeersFallSilent",
		},
		{
			name: "elected_relay_keeps_the_write", file: "router/core/write.go",
			original: "p.replaceRelay(op, conn, now)", replacement: "",
			testPackage: "router/core", testName: "TestWriteGoesDirectlyToARelayThatIsElected",
		},
		{
			name: "onset_starts_takeover", file: "core/replica/takeover.go",
			original: " && !r.seesAllPeersStalled()", replacement: "",
			testPackage: "core/replica", testName: "TestUnsettledSuccessorStartsNoTakeoverOnASlowNetwork",
		},
		{
			name: "onset_waiting_read_is_redirected", file: "core/replica/routing.go",
			original: "r.GetLatency(quorum.Read) >= slowRoundLatency && r.env.isUnsettled()", replacement: "false",
			testPackage: "core/replica", testName: "TestUnsettledFollowerKeepsAWaitingReadOnASlowNetwork",
		},
		{
			name: "leader_read_waits_for_later_write", file: "core/shard/read.go",
			original: "index = min(index, maxIndex)", replacement: "",
			testPackage: "core/replica", testName: "TestLeadersReadDoesNotWaitForALaterWrite",
		},
		{
			name: "read_from_before_leadership_skips_writes", file: "core/shard/read.go",
			original: " && s.replica.GetLeaderPosition().Term == batch.leaderPosition.Term", replacement: "",
			testPackage: "core/replica", testName: "TestReadFromBeforeTheLeadershipWaitsForEveryWrite",
		},
	}...)
}
