package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "replaced_process_counts", file: "core/replica/incarnation.go",
			original: "return quorum.Recovering | quorum.Lost", replacement: "return 0",
			testPackage: "core/replica", testName: "TestReplacedProcessCompletesNoQuorum",
		},
		{
			name: "replaced_process_votes", file: "core/replica/election.go",
			original: "reply = &qualified", replacement: "",
			testPackage: "core/replica", testName: "TestReplacedProcessCompletesNoQuorum",
		},
		{
			name: "replaced_process_acknowledges", file: "core/replica/follower.go",
			original: "r.checkOwnIncarnation(r.log.last.Index)", replacement: "",
			testPackage: "core/replica", testName: "TestReplacedProcessCompletesNoCommit",
		},
		{
			name: "state_copy_supersedes_no_process", file: "core/replica/state_copy.go",
			original: "r.checkOwnIncarnation(0)", replacement: "",
			testPackage: "core/replica", testName: "TestStateCopyTellsProcessThatItIsReplaced",
		},
		{
			name: "base_record_omits_incarnations", file: "core/replica/persistence.go",
			original: "len(base.incarnations) > 0", replacement: "false",
			testPackage: "core/replica", testName: "TestIncarnationsSurviveStateCopyAndRestart",
		},
		{
			name: "read_reply_counts_as_sent", file: "core/replica/read_barrier.go",
			original: "r.qualifyFlags(reply)", replacement: "reply.flags",
			testPackage: "core/replica", testName: "TestReadCountsReplyUnderPresentLog",
		},
		{
			name: "superseded_entry_ends_recovery", file: "core/replica/recovery.go",
			original: "newest.position.Index > r.recovery.recoveryIndex", replacement: "false",
			testPackage: "core/replica", testName: "TestRecoveryEntryBeforeReplacementEndsNoRecovery",
		},
		{
			name: "coordinator_believes_obsolete_marker", file: "core/replica/incarnation.go",
			original: "reply.flags &^ quorum.Verified", replacement: "reply.flags",
			testPackage: "core/replica", testName: "TestDiskThatRanElsewhereCompletesNoQuorum",
		},
		{
			name: "replica_believes_obsolete_marker", file: "core/replica/incarnation.go",
			original: "newest.hasOtherLineage(r.env.LineageID)", replacement: "false",
			testPackage: "core/replica", testName: "TestDiskThatRanElsewhereIsLostOnceItLearnsOfThat",
		},
		{
			name: "only_newest_lineage_counts", file: "core/replica/incarnation.go",
			original: "return l.otherLineagePosition", replacement: "return Position{}",
			testPackage: "core/replica", testName: "TestLaterEntryOfOwnLineageDoesNotVerifyDiskThatRanElsewhere",
		},
		{
			name: "reply_omits_lineage", file: "core/replica/replica.go",
			original: "r.env.message.LineageID = r.env.LineageID", replacement: "",
			testPackage: "core/replica", testName: "TestDiskThatRanElsewhereCompletesNoQuorum",
		},
		{
			name: "ended_process_is_named", file: "core/replica/progress.go",
			original: "member.staleRPCID = r.env.LastRPCID", replacement: "",
			testPackage: "core/replica", testName: "TestDelayedReplyOfEndedProcessSupersedesNoLaterOne",
		},
		{
			name: "machines_share_a_lineage", file: "daemon/storage/marker.go",
			original: "m.lineageID.Store(bootID)", replacement: "m.lineageID.Store(1)",
			testPackage: "core/engine", testName: "TestMarkerOfFirstMachineDoesNotVerifyDiskThatRanElsewhere",
		},
		{
			name: "rule_c_allows_for_one_old_disk", file: "core/quorum/voters.go",
			original: "max((len(table.Members)-1)/2, 1)", replacement: "1",
			testPackage: "core/engine", testName: "TestMinorityOfOldDisksLosesNoWrite",
		},
		{
			name: "write_ignores_silent_read_quorum", file: "core/quorum/voters.go",
			original: "limit = min(limit, t.storedReadThreshold)", replacement: "",
			testPackage: "core/replica", testName: "TestClonedDiskCommitsNothingBesideReadQuorumOfItsOriginal",
		},
		{
			name: "entries_of_voter_follow_any_log", file: "core/replica/log_sharing.go",
			original: "previous != r.log.last", replacement: "previous.IsAfter(r.log.last)",
			testPackage: "core/replica", testName: "TestRepeatedEntriesOfVoterAreIgnored",
		},
		{
			name: "blocked_voter_keeps_its_entries", file: "core/replica/vote.go",
			original: "r.encodeEntriesForCandidate(message.Position)", replacement: "nil",
			testPackage: "core/replica", testName: "TestPowerLossWithCutLinkRecoversAlone",
		},
		{
			name: "refusing_voter_is_observed", file: "core/replica/observation.go",
			original: "case reply.Accepted && ", replacement: "case ",
			testPackage: "core/replica", testName: "TestStalledDiskWithLastCopyLosesNoWrite",
		},
		{
			name: "unflushed_reply_counts", file: "core/replica/observation.go",
			original: "reply.Flags |= quorum.Unflushed", replacement: "",
			testPackage: "core/replica", testName: "TestUnflushedRepliesReachNoThreshold",
		},
		{
			name: "unflushed_reply_reaches_old_version", file: "core/replica/extension.go",
			original: "m.Flags&quorum.Unflushed == 0", replacement: "quorum.Unflushed != 0",
			testPackage: "core/replica", testName: "TestNoReplyPrecedesItsFlushBeforeVersion4",
		},
		{
			name: "observation_outlasts_restart", file: "core/replica/progress.go",
			original: "r.forgetObservations()", replacement: "",
			testPackage: "core/replica", testName: "TestObservationEndsAtRestartOfAnotherMember",
		},
	}...)
}
