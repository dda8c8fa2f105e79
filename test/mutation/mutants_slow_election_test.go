package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "late_votes_are_skipped_too", file: "core/replica/election.go",
			original: "r.startElectionWithChange(change)", replacement: "_ = change\nr.becomeCandidate()\nr.becomeLeader()",
			testPackage: "core/replica", testName: "TestCutOffMinorityRaisesTheTermOnceAndElectsNobody",
		},
		{
			name: "late_pre_votes_are_skipped_in_every_term", file: "core/replica/early_term.go",
			original: "!r.replacesSlowLeader() || ", replacement: "",
			testPackage: "core/replica", testName: "TestCutOffMinorityRaisesTheTermOnceAndElectsNobody",
		},
		{
			name: "two_pre_candidates_skip_late_pre_votes", file: "core/replica/early_term.go",
			original: " || current.hasPrecedingRival", replacement: "",
			testPackage: "core/replica", testName: "TestCrossingPreVotesYieldOneCandidate",
		},
		{
			name: "new_ballot_forgets_its_rival", file: "core/replica/election.go",
			original: "r.env.Now < r.election.rivalUntil", replacement: "false",
			testPackage: "core/replica", testName: "TestBallotThatFollowsAGrantedPreVoteSkipsNothing",
		},
		{
			name: "requested_change_promotes_member_without_table", file: "core/replica/requested_change.go",
			original: " && !r.members.getConfig().position.IsAfter(member.electionPosition)", replacement: "",
			testPackage: "core/replica", testName: "TestRequestedChangePromotesAMemberThatHasTheTable",
		},
		{
			name: "lone_member_skips_late_pre_votes", file: "core/replica/early_term.go",
			original: "fastVoters&^quorum.Set(0).With(r.members.selfIndex) != 0", replacement: "true",
			testPackage: "core/replica", testName: "TestLoneFastMemberRaisesNoTerm",
		},
		{
			name: "slow_candidate_is_awaited", file: "core/replica/early_term.go",
			original: "r.hasOpenVote() && r.env.isDown(r.state.VotedFor)", replacement: "false",
			testPackage: "core/replica", testName: "TestCandidateThatTurnsSlowIsReplacedWithoutLatePreVotes",
		},
		{
			name: "pre_vote_counts_as_vote", file: "core/replica/election.go",
			original: " && reply.Kind == VoteReply", replacement: "",
			testPackage: "core/replica", testName: "TestPreVoteNeverCountsAsAVote",
		},
		{
			name: "rival_ends_ballot_among_slow_voters", file: "core/replica/slow_quorum.go",
			original: "(!current.hasRival || r.LacksFastQuorum())", replacement: "!current.hasRival",
			testPackage: "core/replica", testName: "TestContestedBallotWaitsForSlowVoters",
		},
		{
			name: "voter_campaigns_against_its_candidate", file: "core/replica/election.go",
			original: " && !r.awaitsOtherCandidate():", replacement: ":",
			testPackage: "core/replica", testName: "TestVoterDoesNotCampaignWhileItsCandidateAwaitsSlowVotes",
		},
		{
			name: "earlier_pre_vote_deposes_candidate", file: "core/replica/election.go",
			original: "case r.awaitsOtherCandidate():", replacement: "case false:",
			testPackage: "core/replica", testName: "TestVotersEarlierPreVoteDoesNotDeposeItsCandidate",
		},
		{
			name: "conditional_vote_counts_without_entries", file: "core/replica/conditional_vote.go",
			original: "r.log.contains(reply.Position)", replacement: "true",
			testPackage: "core/replica", testName: "TestConditionalVoteWithoutItsEntriesIsARefusal",
		},
		{
			name: "conditional_vote_is_not_recorded", file: "core/replica/vote.go",
			original: "(accepted || isConditional) &&", replacement: "accepted &&",
			testPackage: "core/replica", testName: "TestConditionalVoteIsTheVoteOfItsTerm",
		},
		{
			name: "conditional_vote_carries_any_table", file: "core/replica/conditional_vote.go",
			original: "kind == configEntry && !r.isNewestVoteChange(index)", replacement: "false",
			testPackage: "core/replica", testName: "TestVoterWithNewerTableDoesNotVoteConditionally",
		},
		{
			name: "deferred_vote_loses_its_entries", file: "core/replica/reply_queue.go",
			original: "return len(queued.message.Payload) > 0", replacement: "return true",
			testPackage: "core/replica", testName: "TestConditionalVoteKeepsItsEntriesBehindAnotherDeferredReply",
		},
	}...)
}
