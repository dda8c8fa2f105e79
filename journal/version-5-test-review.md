# Which tests became weaker with version 5

A fault test may be replaced only by one as strict, and someone who did not write the change checks that. This is that check, from commit ef65440 on.
It compared the names of all tests and mutants at both commits, and the test that each mutant names. It then read the changes to the simulator, the harness and the existing tests.
42 test names and 21 mutant names were gone.

## Weaker, and restored

None of the restored tests found a fault in the product. The authors had reported the changes behind the first, third and fourth row, but not the others.

| Loss | Restored by |
|---|---|
| The store's tests of transfers, holds, links and identities ran at version 3, and then only at 5. A node still replays the rules of 3 and 4 | `TestPaymentRulesHoldAtEarlierVersions` and `TestIdentityRulesHoldAtEarlierVersions` run 27 of them at both |
| The engine's schedules for hold timing ran at version 4, and then almost all only at 5. Before the raise other code bounds a `Capture`, and three of its mutants had been deleted | `TestHoldsAreTimelyAtVersion4`, and those mutants |
| The fixtures' directories no longer had to return first outcomes, because version 5 refuses those repeats. A lost outcome and a kept one differed only in the balance | `TestCommittedPaymentDirectoriesKeepOutcomesAtVersion4`. Commit ef65440 raises them to version 4 first, and may checkpoint them, so this does not always replay their entries |
| A simulated power loss no longer corrupted torn sectors, even in the legacy log format, which must tolerate that | It does again while the map is below version 5. That corrupts a sector in 5 of 3,000 seeds |
| Two new files had the names of existing ones, and overwrote `TestFaultCommand` and the mutants `undecodable_command_is_skipped`, `unreachable_node_leads` and `cluster_id_is_not_compared` | The same test and mutants |

A comparison of names finds only the last row. The first two came from changed defaults of test helpers: "the latest version" and "no version" both silently became 5.
**After each new protocol version, run the old tests at the previous one.** `kvtest.RunAtVersion` does that.

The whole engine package was run once at version 4. Of the tests that ef65440 has, only `TestFastMinorityMakesNoClosedHoldLookMissing` failed: a repeated `Void` gets `expired`
where version 5 returns its outcome. Both answers are true. The package takes minutes, so only the hold schedules run twice; a third of the simulator's seeds start at version 4.

The new mutant `trusted_voter_is_observed_in_simulator` had come to survive its 30 seeds, with and without the corrupt sectors. Only 3 of 300 trust seeds catch it, so a test now names those three.
Any change of the schedules can lose them. A fault that reaches that race more often would be better, and was not built.

## Gone with their feature

| Feature | Tests and mutants | Evidence |
|---|---|---|
| Peers and leaders below version 4 | The closing probes of version 2, its false stalls, its readiness exemption, the version 3 cases of clock jumps, resets, restores, backups and incarnations, and their mutants | The mutated code is deleted. `capture_precedes_pending_gap` survives the hold schedules, since it needs a log without an anchor, which only version 2 wrote; such a hold is now bounded by its first send |
| Commands below version 4 | The refusal of links that they misread, the clock from the `Date` header, `init --for-restore` against old nodes | The `backup` of 2b31e5e, and the `backup` and `export --sum` of 8f30b3f and 6a4e5e2, were run against a new cluster. Each is refused when it fetches the map |
| Margins, and backups that read wall clocks | The refusal of a backup while clocks disagree, and five mutants | A backup copies `expires_at`. Margins in old backups and gaps in old logs keep tests of their own |
| The restore's wait | `--ignore-future-request-ids` and the three tests of the wait | The resend that the wait protected is now refused or answered, in three new tests |
| Guesses at truncated imports | Five tests | Control totals are mandatory, and two tests cut a file at every byte |

## As strict, or stricter

- **Renamed, or moved to another package:** the closing schedules across a sweep and a clock jump, the restored holds, the export's restart, the recount of outcomes, the discovery tests, whose three added cases are refusals.
- **Storage.** Crash and corruption tests run in both log formats. The torn batch still covers all 255 subsets of 8 sectors. The idle log's bound is the same 480 bytes per shard.
- **The simulator** admits more losses (any replaced minority), and has new oracles for versions, deadlines and reused identities. `reused` is excused only for a `Resolve` that was built with other arguments.
- **Changed interfaces:** `Hold`, `capture_all`, `Resolve` with its write, `node add` after a wipe, `init --for-restore`, exit code 3 for a copy that had the same consistency with exit code 0.
- **`TestLivenessCheckAddsNoBacklog`** counts its probes instead of running one seed whose scenario had drifted, and a second test keeps the old load.
- **`TestRestoredRowsPassAFenceAheadOfThisMachine`** allows a minute for a measured offset of five, so a fence that ignores the offset still fails it. It now covers the measurement too.
- **Mutants that name another test** still fail it. The timeout of their baseline guards no property of the product.

## Requires less, because the product promises less

These cannot be restored. Each gives up an answer, and admits no wrong one.

| Test | Before | Now |
|---|---|---|
| `TestReadNeedsNoLeaderAndNoDisk`, the simulator's liveness check | A minority with R votes serves reads | It must not. The check takes that threshold from the product, whose value two mutants guard |
| `TestTrustedDisksBesideOneDiskThatRanElsewhereHideNoWrite` | Two trusted disks and a third recover | They refuse reads until the others return |
| `TestOneFastClockAdmitsNoFutureRequestIDAfterReboot` | One fast clock admits no future request ID | It may, and the write applies once |
| `TestFastMinorityMovesNoHorizon` | Holds for any key | At version 5 only for a key with `first_sent_at`; another one gets `expired` |
| Fixtures from before version 4 | A repeat gets its first outcome | At version 5 it is refused, and the balances are exact |
| Discovery | A majority of the endpoints decides | A map that omits an endpoint which does not serve it is refused |
| `TestClusterFollowsNodesToNewAddresses` | The released load starts with all five addresses | With the two that stay. It now runs the client of ef65440, which refuses three former addresses |

Two gaps are new, and were left. The simulator accepts `expired` for a dated write that never had a record, so it would not notice a needless refusal of a first send; scripted tests cover that.
And `test/independent` resolves no `Capture` or `Void`, which the API now allows; the simulator does.

## Second review: from commit cc1d362a on

This too is an independent, model-run review, by a reviewer who wrote none of the changes. It read every changed or deleted line of the existing tests, the simulator's oracles, the known issues and `bench/scenario` since cc1d362a, and followed up the test names that were gone since the first review.
One timeout had been raised, and no other limit, timing or seed of a fault test was relaxed.

### Weaker, and restored

None of these found a fault in the product.

| Loss | Restored by |
|---|---|
| Commit fb34e41 dropped the assertion that a restored record with a future `first_sent_at` is refused once it has expired. The test's write no longer had a record | `TestRestoreWithoutHorizonsRefusesEarlierFirstSends` has both writes. The record now lasts until its own timestamp has expired |
| `TestLostArchiveFileRefusesItsResendsUntilItIsDropped` and the current command's half of `TestRestoreRevivesNoHoldAfterItsExpiresAt` ran without history, which is no longer the default | Both have the default. The first asks a node which file has outcomes |
| Two new cases of `TestLargeClusterGetsFewMessagesPerOperation` raised the operations' timeout from 5 s to a minute for every test of that cluster | Only those two have the minute |
| The independent check of payments accepted any reason, even `applied`, from a closing with `refunded` | It checks both again |

### Tests that start without history

Each keeps the setting that it had, which is that of an upgraded cluster.

| Test | With history |
|---|---|
| `TestSlowCatchUpConvergesInBoundedSpace` | Passed 4 of 4 runs, with peaks of 109 to 119 of 128 MiB on disk and 192 to 210 of 224 MiB of memory. That is too close for a test that must not fail by chance. Its disk figure omits `archive/` |
| Those of the released `backup` command | Two were run. That command is refused, as it must be: its backup would lack the history |
| The four of `archivingCluster` | Their helper waits for an empty tail of outcomes, and the status adds the history's. With that adjusted, three pass. The fourth damaged a history file, and got the right answer for one, which `TestLostHistoryFileIsAnErrorUntilItIsGivenUp` covers |
| `TestConsumersRebuildEveryBalanceThroughKillsPartitionsAndMoves` | It turns history on itself before its load, and needs keys from before that |

### As strict

| Change | Evidence |
|---|---|
| `TestLeaderBehindTombstoneRecovers` is gone | It was one seed, which no longer reached its case. `TestLeaderThatHasNotAppliedRemovalRestoresAddedMember` scripts that case, and fails under its mutant |
| `TestIdempotencyKeyUsesUnder56Bytes` | Renamed, with the same limit for the table of version 4. The tail of version 5 has its own limit of 72 bytes |
| K19's script is deleted | The script of cc1d362a passes on real processes |
| The fee recipe's test | Gone with the recipe |
| `TestStalledFollowerBoundsItsOpenBatch` turns the window for large writes off | Otherwise its leader could not fill the batch that the test bounds |
| `TestOneStallMovesNoVoteAndReturnsNoLeadershipAtOnce` sends writes; five tests of hot shards spread their leaders | Each restores the situation that the test was written for, which the new choice of leaders or new timing had removed. The assertions are unchanged. This was read, not measured again |
| The onsets of 5 to 9 slow nodes | The earlier load remains, with no failure allowed and half its timeout. Only the added compare-and-sets may fail |
| `TestFullDiskRefusesAndRecovers` shortens the history's retention on the full disk | An added assertion. An hour frees nothing during the test |
| `TestAddNodesAdmitsMembersWithoutQuorum` stops n3 last | Its votes could otherwise move first, which left no outage to test. The assertions are unchanged |
| Mutants with new text or another test | The six that were run are caught |

### Requires less, because the product promises less

| Test | Before | Now |
|---|---|---|
| K102's two scripts | No debit after a second of the destination's silence | A plain key is still debited; an account is not. The test requires `TRANSFER_PENDING`, and then exactly one credit. It stalls the destination, and no longer kills it |
| K106's script | A rejection changes no version | It still does if the answer has `refunded`, exactly then, and a `Put` with that answer's version applies |
| `TestMergesBoundTheFilesAndTheRewrites` | History files of at least 5.3 MiB | 2 MiB, as `docs/limits.md` says, and no rewrite at 4 MiB |
| The expiry of idempotency keys at version 5 | After the retention, also while the clocks disagree | Within five quarters of it, and not while they disagree. The resend gets its first outcome instead |

The decision on K102 and K106 was to keep the debit first only if the other protocol cost over 1.25 times as much, and it [cost 1.4 times](payments-with-legs.md). The planned answers were new outcomes, `pending` and `refunded`.
An error's reason and a field carry the same information, and an existing program cannot misread them. **Neither behaviour is gone:** the known issues ended because the answers and the documents are now true.
