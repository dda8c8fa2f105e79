# Fault runs on real processes

## Problem

The simulator runs the deterministic core only. Sockets, the routing client, the gRPC and JSON servers, files, signals and
restarts can break a promise too, so the same checks must run on histories recorded from real processes.

## Design of the check

| Choice | Why | Rejected |
|---|---|---|
| An `unknown` write is resent under its ID until it is answered | Its interval closes, and the resend tests at-most-once | Leaving it open to infinity: each open write doubles Porcupine's search |
| A refused write is never resent | Only then can its later appearance be seen | |
| The model holds values and versions | Catches a repeated version and a stale condition | A plain register |
| Six active keys, advancing every 300 steps | Contention with short histories per key; old keys are still read | Fixed keys: the checker's memory is quadratic in a key's history |
| All clients start a step at the same instant | Operations overlap at 500 steps/s | Independent pacing |
| One first attempt in 20 times out within 3 ms | A resend races with its original even with no fault | |
| A transport error counts as `unknown` | connect-go, like gRPC, gives it the code `unavailable`; `IsWireError` tells them apart | Trusting the code, which would call an applied write refused |
| Progress is required during a fault, unless its nodes hold too many votes | Promise 5 counts votes | Counting nodes: see finding 2 |

The runner fails on two mutants, each in one 8 s run: a read that skips its quorum (not linearizable), and no request
deduplication (resend, refusal, money and linearizability checks).

## Results

Nine runs of 50 to 60 s with 5, 6 and 7 replicas, one of them with 12 nodes in three zones: 361,422 operations, 2,720
forced vote changes and 217 fault rounds. No check failed. Ten rounds were exempt from progress, all with two or more faulty nodes.
After the leader of a key was slowed by 800 ms, isolated, paused or killed, one client's write plus read took 1 to 6 ms at
the median and at most 158 ms, on a shared machine. Progress after `kill-all`, which leaves one node dead, takes the recovery timeout plus 0.4 to 1 s.

## Findings

1. **The status hid the old half of a joint table.** Four runs stalled for the whole minute with two faulty nodes, while
   every replica showed a table in which the others held W votes. The first guess was a liveness bug in recovery.
   A dump of all replicas showed `changing`: the planner had seen the first failure and appended a joint entry that returned a
   vote to a member on probation, and the second failure blocked the old half. That is within promise 5, but an operator could
   not have seen it either. Fixed: `ShardStatus` has `previous_members` and `previous_write_threshold`.
2. **Probation lowers fault tolerance with 5 or 7 replicas. Not changed.** A healed member keeps zero votes for up to 128 s, so
   seven responsive replicas can have `1 1 1 1 1 0 0` with W = 4, and two simultaneous failures block the shard. The planner returns
   votes once a voter is down, which is too late for a simultaneous second failure. Returning them at once would make a
   flapping node cause a reweight per cycle. docs/guarantees.md states the limit.
3. **A blocked shard was reported as serving.** The leader reached W votes, but one of them had lost state and could not
   recover, so every write was refused while `wqkv status` showed no problem. Fixed: a leader whose commit is overdue
   does not report `serving`. `TestBlockedShardIsNotReportedAsServing` fails without the fix.
4. **A replica's throughput is one 1 MiB send window per shard and round trip. Not changed.** With a round trip plus flush of 300 ms that is
   3.4 MB/s. At about 6 MB/s of writes to a shard, the replica ends its recovery and then follows by repeated snapshots (85
   in under a minute over nine shards), in bounded memory and disk, and is never ready for votes.

## Mistakes in the tests

- The checker took a read with a broken connection for an unresolved write.
- `TestSlowCatchUpConvergesInBoundedSpace` required readiness under unpaced writes. It passed until the writes outran the
  window of finding 4. It now requires the end of recovery and the space bounds under unpaced writes, and readiness under 5 MB/s.
- In one early run a paused node exited without output at the moment that the launching shell exited. The cause is unconfirmed;
  it did not recur in runs that had their own Unix session ID.

## Not covered

`kill -9` keeps the page cache, so these runs cannot show a missing flush. That needs the simulator, or `-endpoints` and real power loss.

## A leader that needed a wiped member never stepped down

Seed 103 at 7 replicas stalled two shards for the whole minute of a round. The leader reached exactly W votes, one of them on a member with lost
state, so it could not commit, and that member could not recover without a commit. The leader's check counted only votes, so it stayed, and
the followers that still heard it refused pre-votes, although four healthy members were connected. The simulator had not found this: its
progress phase isolates every node outside the chosen quorum.

A leader whose commit is late now applies the quorum rules to the members that it reaches, and steps down if they can never suffice.
`TestLeaderThatNeedsWipedMemberStepsDown` fails without that. The runner also checks the history after a stall now, which it had skipped.

## A history without final reads

If the final reads failed, the runner saved the history and checked nothing, so a lasting stall could hide a wrong answer. The full check cannot simply run then:
it would report an unresolved write that took effect as a violation, and the balances need the final reads. The model now lets an unresolved `Put`, `Delete` or `Add`
take effect once, at any time after its call, if its condition can hold. Such a history gets the checks of linearizability, resends and refusals. A complete
history still fails on any unresolved write with a request ID. `TestHistoryIsCheckedWhenFinalReadsFail` plants a wrong answer and makes the final reads fail.

## Payments

The key model orders a key's operations by version, and no answer has the version of a credit. Three checks were considered:

| Check | Verdict |
|---|---|
| Final balances equal the acknowledged payments | Kept for its clear message. It misses a credit that arrives after its answer, and a hold that expires early |
| One Porcupine model of all accounts | Not built: it cannot be partitioned, and a transfer is not atomic anyway |
| Split each payment into the effects that its outcome implies, and search each account as a counter | Chosen. An expiry is an effect from the hold's timeout to the first answer that reports it |

Accounts are created with a balance of 0 at their first debit and may be overdrawn, so every snapshot must sum to 0 whichever accounts exist, and early credits are refunded.

`TestFaultRunnerCatchesPaymentMutants` builds three mutants of the server, and kills all nodes under load until the check fails:

| Mutant | Reported as | Runs needed, in two trials |
|---|---|---|
| `credit_applied_on_every_delivery` | Money is not conserved | 1, 1 |
| `transfer_answered_at_debit` | Not linearizable | 1, 1 |
| `credit_without_snapshot_number` | A snapshot does not sum to 0 | Survived 7; then 2 |

The last survived at first because a snapshot's commands reach all shards within one commit, so no debit and credit fitted between two captures.
The snapshot client now delays each of its frames by up to 20 ms.

The runner found one fault: a backup or export that was canceled during a round of its snapshot panicked, because late answers wrote to a result that the return had set to nil.
