# The last independent check of version 5

## The problem

Earlier checks covered the [core](independent-check-version-5.md), [payments](independent-check-payments.md) and the [speed work](independent-check-core-speed.md), on at most nine nodes and with the data of two releases.
This is an independent model-run test: a model that wrote none of the product's code listed the promises, compared them with `test/independent`, and extended that. The list is now [its README](../test/independent/README.md).
The runs had seven to eleven CPUs of a busy machine.

## Promises that had no check from outside

| Promise | Check now |
|---|---|
| `Watch` has no gap | Consumers through Go, gRPC, JSON and the proxy store changes with their cursor, move between nodes and split their partitions. What they store must equal the end of each statement: from now, from an export, and with a snapshot |
| A cursor never spans a gap | Four consumers mirror every balance while history expires after 1 or 2 s, and is turned off and on |
| A statement is complete from `retained_since` | Every test of resends reads every statement, also after lost files, upgrades and restores. Payments page through them during faults, and in two adjacent periods |
| `Lookup` gives each write's state | Samples in those tests, for every kind of write |
| `Resolve` beside a `Capture` or a `Void` with legs | Each races with its `Resolve`. A canceled one never closes its hold |
| Payments outlast the retentions | Some shards are down for four times a retention of 3 s |
| `rebuild_delay` and `max_concurrent_moves` | Each keeps a dead node's replicas in place, also across restarts, and then lets them move. The number of moves at once is not measured |
| Keys with one hash share nothing (K15) | Eight get the same identities, through files and a restore. Eight are among the payments' keys |
| An import undoes no write | Runs are killed while clients delete and overwrite the file's keys, between kills, wipes, a replacement and a restore |
| The data of all four releases opens | Each release's own binary writes keys, outcomes, holds and a backup. The directories are opened after a full stop, and upgraded under load through every later release, with a rollback. Keys, versions and outcomes are compared |
| 100 nodes | Faults are drawn by cell, since nodes from all cells would seldom share a shard |

The checker of payments rejects ten more planted violations.

## Findings

All four are fixed, each with a test that fails without its fix. None lost a write or moved money, and none came from random faults: each lay between two features.

1. **`Lookup` said `applied` for a hold that had expired.** A hold has two records, of its opening and of its closing, and the first looked like that of a transfer. It can outlive the second in two ways:
   under a request ID, if `request_retention` is not shorter than `idempotency_retention`; and if the file with a `Capture`'s outcome is lost.

   | Option | Verdict |
   |---|---|
   | Document it, since `applied` is the hold's first outcome | Chosen first, while only the lost file was known, and wrong. A test with short retentions then reached it with no fault beyond the model |
   | `expired` for every applied write from before the horizon | After one lost file, all older writes of the shard would be `expired`. So would every `Lookup` without `first_sent_at` in an upgraded cluster |
   | A pattern in the fingerprint | It weakens the comparison of arguments, and other writes would match it by chance |
   | **A mark in the opening's outcome** | Chosen. It is a value of the reason's byte, so it takes no space |

   The fix cleared the mark in the outcomes of a backup of format version 4, and missed those of request IDs, which take another path. [A second reader](independent-check-boundaries.md) found that within minutes.
   A hold that was closed before version 5 has no mark.
2. **The true resend of a hold from before version 4 was refused as having other arguments,** once that hold was closed at version 5. The closing gave it a keyed identity, and left the unkeyed fingerprint.
   A caller could conclude that its hold had never been opened. The unit test sent that very resend, and asserted nothing about its answer. Such a record is now compared by the unkeyed fingerprint.
3. **`Resolve` of a colliding key got that error too, instead of `expired`.** The arguments were compared before the ambiguity was noticed. The unit test used only the old form, with a bare key.
4. **A raised `rebuild_delay` postponed no rebuild that was already due.** The node stayed marked as mostly down, which skips the delay.

## Each fix of the wrong answers has a test that fails without it

The fixes of R, the log's end, trust, `Resolve`, holds' deadlines, identities, restores and the imports' runs have mutants. For the others, the fix was disabled once by an overlay, and a test failed each time:

| Fix | Test that failed |
|---|---|
| The old forms of requests (K8) | `TestNewClusterRefusesOldFormsOnEveryPath` |
| Empty and copied directories (K9, K189, K164) | `TestRejoinClusterIDAdmitsOnlyItsCluster`, `TestCopyIsAdmittedAtNewAddressOnlyWithoutOriginal` |
| Control totals, and text among balances (K10) | `TestOnlyBothTotalsConfirmAnotherFile`, `TestTextNeedsAllowTextUnderAnyHeader` |
| Held money in an export | `TestRowWithHeldAmountIsRefused` |
| Exit code 3 below a snapshot | `TestCopyBelowRequestedConsistencyIsKeptAndExitsWith3` |
| A restore needs `--for-restore` | `TestRestoreCancelsNoIdempotencyKey` |
| The proxy's default socket | `TestProxyWithCertificateDefaultsToPrivateSocket` |
| A connection ends with its certificate | `TestConnectionIsClosedWhenEitherCertificateExpires` |
| The empty salvage | `TestBackupAndRestore` |
| Holds expire in the order of their deadlines | `TestListDueReturnsTheEarliestDeadlines` |

The seven rows from the control totals to the salvage were also tried once with the commands, on three clusters with TLS, without a finding. The order of expiries was only read.

## Wrong guesses, and faults of the checker

- Four progress probes failed at 7 replicas after a reboot. The logs had every leader within 4 s, and the probes had made three attempts in 20 s.
  The three clusters shared one checker process, which the other two were overloading. Each now has its own; no limit changed.
- A dead node left a shard although `rebuild_delay` was an hour, also after the fourth fix. Another member had returned from behind a substitute, and the dead one was the least useful. That is right, so the check omits shards with a substitute.
- A new phase delays all answers to clients, with 48 readers of one key, so that [reads share requests](shared-reads.md). **It does not detect a read that joins a request in flight:** that bug was planted, and survived three variants of the phase.
  All paths are equally late there, so no client sees the newer value first. Only the router's own random test guards that rule.
- The overloads do not fit beside 100 nodes on seven CPUs. One was stopped after five minutes, and that stage skips them.
- The checker still counts `pending` from a `Resolve` after an acknowledged transfer as a violation, although the store may answer so during a change of leader. No run has met it.

## Runs

The stages are those of `test/independent/run-all.sh`. Up to four ran at once, so the times say nothing of the store.

| Commit | Run | Result |
|---|---|---|
| `85c74b1c` | `faults`, in one process | 5.9 million calls. Only the four starved probes failed |
| Between these two | `large-faults`, stopped during its first overload | The upgrade and 26 phases, 1.9 million calls. The stop left writes unsettled, and the report's violations are from its last 15 s |
| `906fecc6` | `faults`, at 5, 6 and 7 replicas | Passed: 6.8 million calls, 35,184 of them during the upgrades. `wallet`, `merchant` and `payments` verified 1.6 million operations, before and after their restores |
| `906fecc6` | `payments`, at 5, 6 and 7 replicas | Passed: 32,905 payments and 399 exports. The feed from an export had 125,979 changes |
| `906fecc6` | `resends`, at 5, 6 and 7 replicas | All 22 tests passed, with the directories, backups and rolling upgrades of all four releases: 437,701 resends, and 178,329 changes in statements |
| `906fecc6` | `large-faults` | The upgrade of 100 nodes had 142,594 calls, and none failed. **The run then failed,** before its faults: two status calls took over 5 s while two other stages shared its CPUs |
| `550a0e16` | `large-payments` | Passed: 9,760 payments on 100 nodes, 36 exports and three restores |
| `550a0e16` | The settings of rebuilds, at 5, 6 and 7 replicas | 29 replicas waited for both settings, and were then rebuilt within 5 s |
| `550a0e16` | `large-faults`, without the upgrade | Passed: 662,779 calls in 27 phases and a restore |
| `a5c565eb`, the final code | `faults`, at 5, 6 and 7 replicas | Passed: 6.6 million calls |
| `a5c565eb` | `payments` and `resends`, at 5, 6 and 7 replicas | All 6 and all 22 tests passed, with the data of all four releases |
| `a5c565eb` | `large-faults`, on 15 CPUs | Passed in one run: 1,274,501 calls on 100 nodes, 489,662 of them during the upgrade, in 27 phases and a restore. It skips the overloads, the replaced minority, the short retention and the benchmarks, which `faults` has |

In the `payments` stage of `906fecc6`, the check that no rebuild happens examined no shard: it took the intended members from a call that omits them. The log's count of 0 showed that. It now fails without such a shard, and the rows from `550a0e16` on have that version.

## Still unchecked

Power loss, wrong clocks and TLS under faults, and `Resolve` of `CreateAccount` and `UpdateAccount` under faults.
