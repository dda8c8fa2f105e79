# K73: no leader was elected if the only well-connected member was behind

**Found by** a model-run test that followed leads from a reading of the code.

**Symptom.** One node missed a write per shard. Then the other four reached it, but not each other. No shard acknowledged a write in 30 s, although that node reached all five votes.

**Cause.** The voters refused its pre-votes for its log, and could not win themselves. Only a leader sent entries, or a voter after a power loss.

**Fix.** A voter that reaches no write quorum brings the pre-candidate's log up to its own. None of these is acknowledged, and the election follows as usual.

| The candidate's log | The voter sends | Why that is safe |
|---|---|---|
| Is a prefix of the voter's | The missing entries | It stays a prefix of a leader's log |
| Ends before the voter's applied position, and diverges or was compacted away | A state copy | The copy is committed, and includes every replaced entry that can commit |
| Diverges after that position | Its uncommitted entries | They equal a delayed `Append` of the leader of their last term |

The candidate asks one voter for the last two, after a second without a leader. Otherwise every voter would send a copy, and every brief partition would start some.

**A second bug behind it.** The new leader had lost its vote while it was cut off, so it handed over at once to a voter that could not win: about 157 elections in 25 virtual seconds.
The planner now hands over only to a member whose reported links allow a write quorum. So does a leader that is limited or unreachable (`TestIneligibleHubKeepsLeading`).

**Tests.** `TestStaleHubIsElected`, `TestDivergedHubTakesUncommittedEntries`, `TestDelayedRepairTruncatesNoLaterTerm`, and three mutants in `mutants_election_test.go`.

**Entries of an earlier term.** At first the entries counted only if they ended in the candidate's current term, so an interrupted election after them left the shard without a leader.
The fear was that truncating could undo what the candidate had acknowledged to a leader of that later term. But that leader commits only by acknowledgements of its own entries, and a candidate that had one would not be behind the voter.
Two effects remain, and each has a rule:

- That leader never resends what was acknowledged. So the candidate raises its term when it takes such entries.
- It may have committed the candidate's entries, and told it so. The voter's then contradict a committed entry, which would halt the candidate, so it ignores them.

`TestDivergedHubTakesEntriesOfEarlierTerm` shows the bug. `TestRepairOfEarlierTermRaisesTheTerm` and `TestRepairOfEarlierTermKeepsCommittedEntry` cover the rules, each with a mutant.
An independent model-run test found that none of 3,000 simulator seeds reaches a repair by entries, so the large seed run says nothing about it. Its own 2,580 random schedules, with 409 repairs, passed, but missed a mutant.

**A long uncommitted prefix.** An independent model-run test found no leader if the logs diverged more than 256 KiB after the voter's commit index: the voter repeated its first chunk, which changed nothing.
It now cycles through its uncommitted entries, one chunk per pre-vote (`TestDivergedHubWithLongUncommittedPrefixIsElected`). Sending all at each pre-vote would flood the link, and the candidate's last position does not show where the logs diverge.

**Cost.** A state copy where a leader would have sent a few entries. One more term after a repair by entries of an earlier one.
