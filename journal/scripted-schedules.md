# Scripted schedules and mutation checks

## Problem

Most recovery rules answer one exact interleaving, such as an acknowledgement that outlives its disk.
Random search rarely builds those, and a test that never fails proves nothing. So each rule has a short script,
and a set of mutants shows that the scripts can fail.

## Two harnesses

| Package | Runs | A script controls | Time |
|---|---|---|---|
| `internal/replica` | Real replicas of one shard, with scripted health | Each message (drop, hold, duplicate, reorder), each flush, who campaigns | 0.5 s |
| `internal/engine` | Real engines, health, planner and storage on `memfs` | Links, frames, disk operations, clocks | 2.4 s |

A frame mixes heartbeats with the messages of all shards, so withholding one message at the engine level also changes
health verdicts and starts elections. Witnesses, init, checksums and clocks exist only there. Hence two harnesses.
Both use only exported names. They share the clock, the links and the client in `internal/scripted`; each keeps only the code that drives
its replicas or engines. The simulator was not merged with them: nearly every line of its node draws a latency or a fault, or feeds the
oracle, so only the dozen lines that open a store and restore an engine could be shared.
 A test for a fault that another store shipped cites the public report.

## Bugs found

A line-by-line review and the scripts found no stale read, lost write or double application. They found these:

| Bug | Effect | Fix | Test |
|---|---|---|---|
| A reply deferred in the same iteration that completed its batch was not yet on the list of flush waiters. | It and every later reply of that replica waited for the node's next flush, which an idle node never makes. | `flushShards` calls `NoteFlush`. | `TestReplyDeferredInSameIterationAsItsFlushIsSent` |
| The reply to a probe restarted replication to a member at its memory or disk limit. | The limited node stored 193 of 201 new keys. | `sendCatchUp` skips it unless a write quorum needs it. | `TestLimitedNodeReceivesNoNewDataUntilLimitEnds` |
| A delayed snapshot revived a removed replica. | It kept stale data. Answers stayed right, because of the tombstone. | A snapshot from before the tombstone is ignored. | `TestReplayedMessagesDoNotReviveOrDeleteMember` |
| A snapshot header could put its table after its state, or its index at 2^64-1. | By reading: a truncation would delete the only table and panic, or the next index would wrap. | `readBase` refuses both. | `TestSnapshotWithImpossiblePositionsIsRefused` |
| A log record could name shard 2^31-1. | By reading: a 16 GiB allocation at start. | `Restore` refuses it. | `TestLogWithImpossibleShardIDIsRefused` |

The fuzz targets found no panic in 70 s each on one core, after these header fixes: 12,347 inputs for `FuzzReceiveFrame`, 13,041 for
`FuzzReceiveSnapshot` and 313,403 for `FuzzReplayBatch`. The first two are slow because each input starts a cluster and then runs it,
so that damage to the state has time to show. That is little coverage; run them for longer with `go test ./internal/engine -fuzz NAME`.

## Limits that remain

- A witness stores a number with its own next flush. If it is idle until a power loss, it forgets the number. A flush for
  each new number would produce a new number, and two idle nodes would flush for ever.
- A rolled-back node that flushes before any witness answers, and then restarts again, may have passed the witnesses' numbers.
  Both cases are within the documented limit of rule C: no reachable peer shows a sign.
- A limited node that was outside the write quorum received no log, so it missed deletes and request expiry and could not shrink.
- A snapshot is useless if the shard writes more than 16 times `RetainedLogBytes` (32 MiB) during the transfer, and catch-up
  converged only if one transfer was faster than that. [resource-limits.md](resource-limits.md) has the fixes for both.

## Mutants

`go test ./test/mutation` patches one line for each mutant through `-overlay`, and requires a named test to pass without the
patch and to fail an assertion with it. A patch that no longer applies, a compile error and a panic all fail the check.
It takes 27 s on 2 cores with the dependencies already built. Build tags were the alternative; they would put the mutants in the product's source.

The scripts catch all 18. The last column is the simulator alone, on seeds 1 to 2,500 at commit a65efa9, where the unmutated code
passes. To repeat it, add `-overlay-directory DIR` and run `go run -overlay DIR/NAME.json ./internal/sim/cmd/simulate`.

| Mutant | The script sees | First failing seed |
|---|---|---|
| `acknowledgement_before_flush` | A write acknowledged on a stalled disk | 1 |
| `read_ignores_unapplied_entries` | A stale read | 1 |
| `no_request_deduplication` | One `Add` applied several times | 1 |
| `no_joint_phase` | A commit without the old table's quorum | 2 |
| `r_plus_w_equals_t` | A stale read | 6 |
| `recovering_replica_counts` | A stale read | 19 |
| `read_joins_round_in_flight` | A stale read | 84 |
| `flush_number_is_sent_before_witness_answers` | A false lost-state mark | 1, no progress |
| `recovery_ends_on_earlier_entry` | A stale read | no wrong answer; no progress at 1,234 |
| `recovery_by_polling_peers` | A stale read | no wrong answer; no progress at 1,562 |
| `earlier_term_committed_by_counting` | A read of a write that is later overwritten | none |
| `rpc_ids_repeat_after_restart` | A stale read | none |
| `no_tombstone` | A stale read | none |
| `no_witnesses` | A stale read | none |
| `vote_ignores_boot_id` | A second vote in one term | none |
| `init_ignores_boot_id` | A stored key reported missing | none |
| `unverified_replica_counts` | Rule C before the witnesses are silent | none |
| `flush_number_is_not_raised` | A false lost-state mark | none |

The simulator gives a wrong answer or breaks an invariant for 7 of the 18. The two late failures to progress were not traced to their mutants,
and are not counted. A clean simulator run therefore says little about the recovery rules; the scripts are their evidence.

A 19th mutant, `store_used_while_lent`, came with the apply job. A script sees a stale read, and the simulator a wrong digest at seed 5.
At first neither driver kept a job pending while inputs arrived. The scripts began and finished jobs in every flush, and the simulator's digest
check finished each job in the iteration that began it. The scripts now begin jobs on the tick, as the engine does, and the digest check waits for
the job: 789 of seeds 1 to 1,500 append while one is pending.

## Wrong guesses

- **A removed replica without a tombstone misleads any old coordinator.** It does not: it is also marked as having lost state, and so counts only
  under rule B. The script needs the removed members to hold fewer than W votes, and the last member that saw the change to be rolled back.
- **The commit rule for earlier terms is easy to reach.** A leader's first entry travels with the older ones. The script fills
  one `Append` with four 64 KiB values to separate them.
- **A passing witness script tests its rule.** Two did not, and only their mutants showed it. In one, the silence timers restarted late and hid
  the missing check. In the other, the node continued from the other witnesses' numbers, so raising its own made no difference.
