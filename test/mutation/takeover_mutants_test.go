package mutation

func init() {
	for _, added := range []mutant{
		{
			name: "term_assigned_without_vote", file: "core/replica/takeover.go", testName: "TestPollIsNoVote",
			original: "r.startElection()", replacement: "r.becomeCandidate(r.state.Term + 1)\nr.election.ballot.flushed = true\nr.becomeLeader()",
		},
		{
			name: "vote_before_flush", file: "core/replica/vote.go", testName: "TestTakeoverWaitsForFlushedVotes",
			original: "r.replyAfterFlush(from, Message{\n\t\tKind: VoteReply,", replacement: "r.send(from, Message{\nKind: VoteReply,",
		},
		{
			name: "voter_trusts_successors_probe", file: "core/replica/takeover.go", testName: "TestOneBadLinkDeposesNobody",
			original: "if isLeaderless && r.leader != 0 {", replacement: "if false {",
		},
		{
			name: "recovering_voter_agrees_to_takeover", file: "core/replica/takeover.go", testName: "TestRecoveringVotersStartNoTakeover",
			original: " && reply.Flags == 0",
		},
		{
			name: "own_pause_counts_against_peer", file: "core/engine/probes.go", testName: "TestSuccessorDoesNotBlameLeaderForItsOwnPause",
			original: "p.startedAt = min(p.startedAt+pause, now)",
		},
	} {
		added.testPackage = "core/engine"
		mutants = append(mutants, added)
	}
}
