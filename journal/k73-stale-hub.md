# K73: no leader was elected if the only well-connected member was behind

**Found by** a model-run test that followed leads from a reading of the code.

**Symptom.** One node missed a write per shard. Then the other four reached it, but not each other. No shard acknowledged a write in 30 s, although that node reached all five votes.

**Cause.** The voters refused its pre-votes for its log, and could not win themselves. Only a leader sent entries, or a voter after a power loss.

**Fix.** A voter that reaches no write quorum brings the pre-candidate's log up to its own. None of these is acknowledged, and the election follows as usual.

| The candidate's log | The voter sends | Why that is safe |
|---|---|---|
| Is a prefix of the voter's | The missing entries | It stays a prefix of a leader's log |
| Ends before the voter's applied position, and diverges or was compacted away | A state copy | The copy is committed, and includes every replaced entry that can commit |
| Diverges after that position | Its uncommitted entries, which count only if they end in the candidate's current term | They equal a delayed `Append` of that term's leader |

The candidate asks one voter for the last two, after a second without a leader. Otherwise every voter would send a copy, and every brief partition would start some.

**A second bug behind it.** The new leader had lost its vote while it was cut off, so it handed over at once to a voter that could not win: about 157 elections in 25 virtual seconds.
The planner now hands over only to a member whose reported links allow a write quorum. So does a leader that is limited or unreachable (`TestIneligibleHubKeepsLeading`).

**Tests.** `TestStaleHubIsElected`, `TestDivergedHubTakesUncommittedEntries`, `TestDelayedRepairTruncatesNoLaterTerm`, and three mutants in `mutants_election_test.go`.

**What remains.** If the logs diverge, no voter knows the later entries to be committed, and the term has risen since, the candidate keeps its log and the shard waits for a link.
Truncating there could undo what the candidate has acknowledged to a leader of that later term.

**Cost.** A state copy where a leader would have sent a few entries.
