package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "late_votes_are_skipped_too", file: "core/replica/election.go",
			original: "r.startEarlyBallot(change)", replacement: "_ = change\nr.becomeCandidate(r.state.Term + 1)\nr.becomeLeader()",
			testPackage: "core/replica", testName: "TestCutOffMinorityRaisesNoTermAndElectsNobody",
		},
		{
			name: "early_candidate_enters_its_term", file: "core/replica/early_term.go",
			original: "r.becomeEarlyCandidate()", replacement: "r.becomeCandidate(r.state.Term + 1)",
			testPackage: "core/replica", testName: "TestCutOffMinorityRaisesNoTermAndElectsNobody",
		},
		{
			name: "working_leader_grants_early_vote", file: "core/replica/early_term.go",
			original: "return r.hasCurrentFastQuorum()", replacement: "return false",
			testPackage: "core/replica", testName: "TestMinorityThatCannotHearTheLeaderTakesNeitherTermNorVotes",
		},
		{
			name: "follower_of_working_leader_grants_early_vote", file: "core/replica/early_term.go",
			original: "return r.leader != 0 && !r.env.hasStaleEcho(r.leader) && !r.isTooSlowToLead(r.leader)", replacement: "return false",
			testPackage: "core/replica", testName: "TestMinorityThatCannotHearTheLeaderTakesNeitherTermNorVotes",
		},
		{
			name: "announced_ballot_gets_early_vote", file: "core/replica/early_term.go",
			original: "case !request.IsAwaited:", replacement: "case false:",
			testPackage: "core/replica", testName: "TestMinorityThatCannotHearTheLeaderTakesNeitherTermNorVotes",
		},
		{
			name: "early_candidate_counts_itself_before_its_flush", file: "core/replica/early_term.go",
			original: "current.isEarly = false", replacement: "current.isEarly, current.flushed = false, true",
			testPackage: "core/replica", testName: "TestEarlyVotesElectOnlyAfterTheCandidatesOwnFlush",
		},
		{
			name: "late_append_ends_early_ballot", file: "core/replica/follower.go",
			original: "r.prefersEarlyBallotTo(from)", replacement: "false",
			testPackage: "core/replica", testName: "TestLateAppendDoesNotEndAnEarlyBallot",
		},
		{
			name: "leader_with_fast_quorum_appends_requested_table", file: "core/replica/requested_change.go",
			original: "r.hasCurrentFastQuorum() || ", replacement: "",
			testPackage: "core/replica", testName: "TestLeaderWithAFastQuorumAppendsNoRequestedTable",
		},
		{
			name: "leader_appends_table_of_candidate_without_echo", file: "core/replica/requested_change.go",
			original: "r.env.hasStaleEcho(from) &&", replacement: "false &&",
			testPackage: "core/replica", testName: "TestLeaderAppendsNoTableForACandidateThatCannotHearIt",
		},
		{
			name: "early_ballot_asks_for_spent_votes", file: "core/replica/early_term.go",
			original: "term = r.election.announcedTerm + 1", replacement: "term = r.election.announcedTerm",
			testPackage: "core/replica", testName: "TestEarlyCandidateThatTurnsSlowIsReplacedInOneSlowHop",
		},
		{
			name: "majority_takes_table_of_leader_without_echo", file: "core/replica/follower.go",
			original: "r.env.hasStaleEcho(r.leader) &&", replacement: "false &&",
			testPackage: "core/replica", testName: "TestMajorityTakesNoTableFromALeaderThatCannotHearIt",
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
			original: "r.hasOpenVote() && r.env.isDown(r.getChosenCandidate())", replacement: "false",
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
