package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "split_vote_keeps_backoff", file: "core/replica/election.go",
			original: "r.role == candidate && !r.election.ballot.hasRival", replacement: "false",
			testPackage: "core/replica", testName: "TestSplitVoteAfterAnOutageIsRepeatedWithoutItsBackoff",
		},
		{
			name: "cut_off_voter_keeps_its_entries", file: "core/replica/log_sharing.go",
			original: " && r.reachesWriteQuorum()", replacement: "",
			testPackage: "core/engine", testName: "TestStaleHubIsElected",
		},
		{
			name: "voter_sends_no_repair", file: "core/replica/vote.go",
			original: "r.sendRepair(from, message.Position)", replacement: "",
			testPackage: "core/replica", testName: "TestDivergedHubTakesUncommittedEntries",
		},
		{
			name: "delayed_repair_truncates", file: "core/replica/candidate_repair.go",
			original: "!r.acceptsRepair(reply.Position) || ", replacement: "",
			testPackage: "core/replica", testName: "TestDelayedRepairTruncatesNoLaterTerm",
		},
		{
			name: "repair_keeps_term", file: "core/replica/candidate_repair.go",
			original: "reply.Position.Term < r.state.Term {", replacement: "false {",
			testPackage: "core/replica", testName: "TestRepairOfEarlierTermRaisesTheTerm",
		},
		{
			name: "repair_contradicts_committed_entry", file: "core/replica/candidate_repair.go",
			original: "r.contradictsCommittedEntry(previous.Index, entries) {", replacement: "false {",
			testPackage: "core/replica", testName: "TestRepairOfEarlierTermKeepsCommittedEntry",
		},
		{
			name: "ballot_ignores_late_votes", file: "core/replica/election.go",
			original: " && !r.awaitsLateVotes()", replacement: "",
			testPackage: "core/replica", testName: "TestBallotWaitsForLateVotesWithinItsBound",
		},
		{
			name: "ballot_has_no_deadline", file: "core/replica/slow_quorum.go",
			original: " && r.env.Now-current.startedAt < current.getLateVoteTimeout()", replacement: "",
			testPackage: "core/replica", testName: "TestBallotWaitsForLateVotesWithinItsBound",
		},
		{
			name: "slow_voter_keeps_its_entries", file: "core/replica/vote.go",
			original: "r.encodeEntriesForRefusal(message.Position)", replacement: "nil",
			testPackage: "core/replica", testName: "TestCandidateTakesEntriesOfSlowVoter",
		},
	}...)
}
