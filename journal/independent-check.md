# Independent check of the promises

## The problem

The project's checkers were written with the store, so they can share its mistakes. The [first independent check](independent-check-first-release.md) lived outside
the repository and was lost. It had also failed a correct build, when Porcupine timed out on a legal history.

`test/independent` replaces it. A model that wrote none of the store wrote it from the requirements, the user docs and the `.proto` files,
before it read any of the project's checkers. It is its own module, so the compiler keeps `internal/` out of it. Later changes to it were made with knowledge of the store's source.

## Method

Three clusters run side by side, with 5, 6 and 7 replicas, one spare node and 12 shards. Each starts on `8f30b3f` and is upgraded under load, with half of the nodes going back once.
About 110 clients per cluster call all nodes, failed ones too, through the Go client, gRPC, JSON, the stream and the proxy's three forms, with timeouts of 3 ms to 3 s.
A write has a request ID or an idempotency key, and is settled by resends and `Resolve`s through other interfaces. One in eight races with a copy or a `Resolve`.
Every attempt is recorded. Two more clients force random vote tables, and one exports.

The 25 phases, in `phases.go`: a node added, removed, and replaced while dead, beside short pauses; all but f disks slow; pauses of 10 to 150 ms, also with late
messages; f nodes killed, paused or split off; random one-way links; one slow network or disk; a majority killed; everything killed, also without flush markers;
f disks wiped or rolled back in place; one disk rolled back beside dead voters, with and without its marker; another cluster with the same names on five addresses;
graceful restarts; a backup beside a dead node; holds that expire beside pauses, kills and restarts; an overload of one key, and one of transfers. In the disk phases, f nodes miss the latest writes, the victims forget them, and the rest are paused or dead.

| Promise | Check |
|---|---|
| 1. A write is flushed on W votes, and survives | With all but f disks delayed by 300 ms, no write is faster. The history spans two restarts of everything, and ends with a read of every key |
| 2. Each key is linearizable, and versions never repeat | Values, versions, balances and rejection reasons of `Get`, `BatchGet`, `Scan`, `Put`, `Delete` and `Add` fit the version order and real time. `Update` counters are exact, and its function gets no invented value |
| 3. Vote and member changes hide no write | The same history |
| 4. Without a quorum, an explicit error | On the minority side of a split, and beside a dead majority, the store's own error arrives within a 3 s deadline |
| 5. A quorum makes progress | During a fault, a write and a read of each shard complete within 30 s through three interfaces. A probe is exempt, and counted, if two or more failed nodes leave the newest table no write quorum |
| 6. At most once; a refusal never takes effect | Every repeat, also from an earlier phase, returns the first outcome. A write's interval starts at its first attempt that was not refused |
| 7. A minority of old or empty disks, or one beside dead voters, causes no wrong answer | The same history |
| `Resolve` returns the first outcome or cancels for good | It agrees with every other answer, is never `expired`, and is `pending` only for an unfinished transfer. Canceled writes are absent from the history |
| An idempotency key returns the first outcome | As for promise 6. Other arguments are an error |
| A transfer is all or nothing, exactly once, and debits first | Each read of a balance includes the movements that had ended and none that had not started, which is exact for the final reads. A read of a source includes the debit of every credit read before |
| One of `Capture`, `Void` and expiry closes a hold, never early | They race, and all answers must name the same winner, also when the destination refuses. The money has moved by the first answer. Nothing is held or in transit at the end |
| Changes of leader delay no expiry | 36 holds of 1 to 20 s, whose keys are only read. No read shows the refund before the timeout, and every read 2 s after it does |
| A refusal under overload never takes effect | Bursts of 48,000 Adds or 24,000 transfers from each of a Go client, the proxy and a node, beside short pauses, f killed nodes, f paused nodes and slow disks. A failed write is never resent, and is resolved only after the recovery |
| A snapshot adds up and is a consistent cut | Each export has the exact total and every write acknowledged before it. If it says `snapshot`, it has no write without those acknowledged before that one began |
| A restore keeps all that, in another shard count | The same check of the restored cluster. Transfers finish, idempotency keys replay, and request IDs are refused |
| A node of another cluster is never used | The foreign cluster stays empty, and none of its answers is in the history |
| An upgrade fails no call of the Go client | No error in Adds, transfers, holds and closings of the new Go client, or of the released one in its proxy. Holds of the old version close under the new one. The version rises |
| The stream and the proxy behave as the API does | Their calls are in the same history, and valid requests get only the documented error codes |
| The cluster recovers | Within 90 s of each phase; no process exits by itself; replicas at one index have one digest |

A wrong answer does not show which fault caused it, so it fails every promise that excludes one.

### Choices

| Question | Choice | Why |
|---|---|---|
| Linearizability | One greedy pass over the version order; the argument opens `check/order.go` | A search can time out. With `Resolve`, every write has a known outcome, so none is needed. An unsettled write is a failure |
| Balances under transfers | Bounds, and versions that never decrease | A credit has no version that a client learns. The bounds are loose while many transfers are open, so one pair of keys has a single writer |
| Ports | A random loopback address per cluster | Another program could take the port of a killed node |

## The check can fail

`go test -C test/independent ./...` takes about a second. It requires that a correct record passes, that an empty one fails every promise, and that each of
66 wrong records fails the check meant for it. It compares the greedy pass with an exhaustive search on 5,000 random histories.

Builds of `41ace0f` with one defect from `test/mutation` each ran once, at 5 replicas, with only the named phases:

| Defect | Phases | Failed checks |
|---|---|---|
| An append is acknowledged before its flush | `slow-flushes` | 1,361 writes were too fast |
| A recovering replica counts in a quorum | `wipe`, `roll-back` | Order on 146 keys, and 11 other checks |
| Rule C ignores whether a disk is verified | `one-old-disk` | Order on 13 keys, balances, Updates, holds, snapshots, recovery |
| A read ignores unapplied entries | `short-pauses` | Order on 2 keys, balances, Updates |
| The cluster ID is not compared | `foreign` | The foreign cluster had keys; order on 168 keys |
| `Resolve` records nothing | `slow-flushes` | Order on 4 keys, balances, repeats, `Resolve` |
| A transfer is answered at its debit | `short-pauses` | Balances, 147 outcomes, repeats |
| A credit is applied on every delivery | `short-pauses` | Balances, debit before credit, snapshots |
| A snapshot trusts its pause | `short-pauses` | Missed in 17 exports. With more exports, a third of them with `--max-pause 5ms`, 1 of 61 had an inconsistent cut |
| A credit carries no snapshot number | `short-pauses`, `slow`, `one-way` | **Missed** in three runs. It probably needs a transfer that starts and ends between two shards' captures |

The binary of `8f30b3f` ran once with only the phase `expiry`, and failed for two faults that were known: 27 of 36 holds expired late, and 19 closings contradicted their holds, such as `hold_captured` for a missing destination.
The overload phases were not run against a defect.

## Not checked

Power loss (`kill -9` keeps the page cache), corrupt files, memory and disk limits, throughput and fairness under overload, stopped links, `init --for-restore`, identities that a restore lost, TLS and roles, zones and cells, several machines, clock jumps, the end of a retention,
`import`, large or non-numeric values, deleted or overwritten accounts with open holds, the length of a snapshot's pause, and all latency,
which includes the second half of promise 5. The load is 1,000 to 2,900 calls per second per cluster, apart from the bursts.

## Results

Each run was on a shared 32-core machine, with a load average of up to 130.

| Commit | Seed | Calls | Verdict |
|---|---|---|---|
| `8b67b25` | 1 | 1.6 million | **Failed** at 5, 6 and 7 replicas: `node add` did not finish in 3 minutes |
| `41ace0f` | 1 | 1.1 million | **Failed** at 5 and 7: the Go client reported 3 expired request IDs as `ErrUnknown` |
| `35d2f95` | 658919 | 0.8 million | **Failed** at 6: the same, once |
| `4f06bb9` | 1 | 1.8 million | **Failed** at 5 and 7: `node add` did not finish in 3 minutes |
| `0d4cc57` | 287399 | 2.9 million | **Failed** at 5, 6 and 7, in 6.5 minutes: `node add` did not finish in 3 minutes |
| `0dd91cf` | 287399 | 2.6 million | **Failed** at 5 and 7: `node add` did not finish in 3 minutes |
| `8ecdbb3` | 287399 | 1.3 million | Passed at 5, 6 and 7. Run by the author of that commit |
| `1a2b5af` | 104762 | 1.2 million | Passed at 5, 6 and 7, in 4.5 minutes. Run once, on a fresh clone and with a random seed, by a model that wrote none of the store |
| `fd24610` | 643997 | 2.0 million | **Failed** at 6, in 7 minutes: `node remove` did not finish in 3 minutes. Passed at 5 and 7. Run once, on a fresh clone and with a random seed, by a model that wrote none of the store |
| `e613984` | 643997 | 1.2 million | Passed at 5, 6 and 7. Run once, by the author of that commit. Replacing a dead node took 3 to 6 s |
| `8fdcc0b` | 941803 | 3.5 million | **Failed** at 5 for lack of evidence: the cluster refused no Add of the bursts. No violation at 5, 6 or 7 |
| `82f0afb` | 941803 | 4.4 million | Passed at 5, 6 and 7, with bursts of Adds twice as large |
| `016ca21` | 464913 | 4.6 million | Passed at 5, 6 and 7, in 4 minutes. Run once, with a random seed, by a model that wrote none of the store |
| `6583a8a` | 327511 | 4.6 million | Passed at 5, 6 and 7, likewise. At 7 replicas, 9 probes were exempt. The simulator's seeds 9,123,001 to 9,153,000 passed |
| `991d891` | 56878 | 5.0 million | Passed at 5, 6 and 7, in 5 minutes. Run once, with a random seed, by a model that wrote none of the store |

The run on `991d891` completed all 25 phases in each cluster, with 1.9 million ordered operations, 784,000 transfers, 16,000 holds, 108 timed expiries, 70,000 transfers refused for overload,
66,000 calls during the upgrade, 607 snapshots, 2,106 forced vote changes and 223 takeovers. No probe was exempt.
The clusters refused 18,933, 27 and 1 Adds of the bursts at 5, 6 and 7 replicas, so the evidence for refused Adds is weak at 6 and 7.

The run on `016ca21` had 2.2 million ordered operations, 775,000 transfers, 15,000 holds, 108 timed expiries, 39,900 Adds and 84,000 transfers refused for overload,
64,000 calls during the upgrade, 627 snapshots, 2,096 forced vote changes and 225 takeovers. No probe was exempt. On the same commit, the simulator's seeds 9,000,001 to 9,123,000 passed, and so did `test/mutation`.
The earlier runs in the table, up to `e613984`, had 22 phases and started on `2b31e5e`.

The run on `fd24610` failed only the recovery promise, at 6 replicas, where the last phase was then skipped. Every other promise passed in all three clusters, on 1.25 million ordered operations,
159,000 transfers, 21,000 holds, 516 snapshots, 4,542 forced vote changes, 8 membership changes and 698 takeovers. At 5 replicas, 6 probes of promise 5 were exempt; at 6 and 7 none was.

The run on `1a2b5af` completed all 22 phases in each cluster, with 720,000 ordered operations, 83,000 transfers, 13,000 holds, 142 snapshots, 1,920 forced vote changes,
9 membership changes and 764 takeovers. At 5 replicas, 24 probes of promise 5 were exempt and 408 were checked; at 6 and 7 none was exempt.
The check requires that `node add` succeeds, but not that the node then has its replicas, so it cannot see [an early return](second-release-review.md#the-last-changes), such as the one that `ec20141` fixed.

A failed phase skips the later ones, and promise 3 then fails if no membership change has finished. In the run on `0d4cc57` every other promise passed, on 1.8 million ordered operations,
239,000 transfers, 27,000 holds, 1,033 snapshots, 5,290 forced vote changes and 1,045 takeovers. The skipped phases ran on that commit at 5 and 7 replicas with `-phases`, without a violation.
At 6 replicas, all phases passed on `4f06bb9` and `0dd91cf`.
No run showed a wrong answer, a lost write or lost money. The first two runs had no upgrade yet.

### Findings

| Finding | Cause | State |
|---|---|---|
| After faults, a new node lacked replicas for over 4 minutes, and replacing a dead node took 61 to 63 s | The limit on a shard's changes also deferred an operator's moves | `4306028` fixed that cause. Replacing a dead node still took 61 to 62 s in three of the six clusters of the two passing runs, and 4 to 7 s in the others. In the run on `fd24610` it took 61 to 62 s in all three. That matches the rebuild delay of 1 minute; the cause was not examined |
| After faults, `node add` still waited for minutes, although the new node had all its replicas | The command also waits for other shards, in which the return of a once slow member is deferred | `f9c0d42` ended the deferral at an operator's move, but a pause during the command began another, so it was reverted. The command now waits only for its own moves |
| At 6 replicas, `node remove` of a running node still reported 4 or 5 shards that had yet to leave it, from 114 s until it was killed at 3 minutes. It took 8.5 s at 5 replicas and 2.1 s at 7 | Not found. The check kept forcing vote tables meanwhile. `docs/vote-policy.md` says that the limit on a shard's changes does not delay these moves | `e613984` fixes a likely cause, which a planner test reproduces: the node was a substitute for a member whose return was deferred |
| An expired request ID gave `ErrUnknown`, and by the source every resend would too | An attempt's outcome was unknown, and the client then remembered the ID as unknown | Since `0170d4a` a resend gets `ErrFailedPrecondition` |
| A client that had run through an upgrade refused the new features for up to 11 s after the last restart | It refreshes its map at most every 10 s | After `fcf350a` it still took 5.7 to 6.8 s, the raise included, and 5.4 to 9.9 s in the runs on `0dd91cf`, `8ecdbb3` and `1a2b5af` |
| The function of an `Update` could get an empty value that the key never had | Found by the [review of the key model](key-model.md#review), not by a run | Fixed in `f8e60da` |

### Changes to the check after a failure

- In the second and third runs, `node add` and `node remove` came first and did not wait for all moves, because the vote policy then documented the delay. That hid the
  second finding. The original phases are back.
- The check of a restore first required `failed_precondition` from the first call with an old request ID. It now resends up to four times after `unknown`, which the API allows
  for any write with an attempt whose outcome is unknown. This is less strict. A client that keeps answering `unknown` still fails.
- A first trial of the overload phases sent stream messages above the documented limits, so most of a burst never arrived. The driver now sends at most 1,000 operations per message, on several streams.
- After the run on `8fdcc0b`, a burst of Adds grew from 24,000 to 48,000 per client. No check was changed.

## Changed tests of the third release

This covers the commits after `af28c46`, where the [release's review](third-release-review.md#changed-tests) ends, up to `6583a8a`. It adds the earlier changes of the damper and of package `admission`, which that review does not list.
After `af28c46` no test or mutant was deleted, and only the first two rows changed.

| Test | Change | Judgment |
|---|---|---|
| `TestEqualNoiseIsExcusedWhileItLasts` | Waits 8 s again, not 20 s | Strict: as before `9322dd3` |
| Mutant `whole_capture_marked_before_version_3` | Matches longer text | Strict: it removes the same condition, and is killed |
| `TestUnexplainedQueueingBouncesNoLeader` | Deleted; its workload is a case of `TestQueueingMovesNoLeader` | Rightly gone. It allowed one handover per shard and required that the leaders leave. The successor allows none, and requires the intended leaders and tables |
| Other tests of the planner | `changeWindow` became `damping.Window` | Strict: both are 5 minutes |
| `TestPersistentBacklogIsCutToOneInterval` | Deleted | **Weaker, by design.** It bounded a backlog by 100 ms. `TestPersistentBacklogIsBoundedAndMarked` and `TestExcessIsRefusedAtOnceAndNotSent` allow 300 ms, for the documented 200 ms. The second fails if a refusing queue keeps its 600 ms |
| `TestPauseDuringABacklogRefusesNothing` | Deleted | Rightly gone with the queue's own limit. `TestQueueLimitFollowsTheThroughputButNotAStall` covers the stall, and `TestFaultOfOneNodeNearSaturationFailsNoOperation` allows no refusal during a pause |
| `TestQueueLimitFollowsTheThroughputButNotAStall` | Expects 600 ms of work, not 200 ms | Strict: the values are exact, and follow the documented limit |
| `TestIdleFlowsAreForgotten` | Deleted | Strict: `TestFlowsAreServedInTurnAndMarkedByTheirOwnWait` allows an empty queue no flow, instead of three |
| `TestWindowShrinksOncePerRoundTripAndReopens` | The window doubles after 500 ms, not 100 ms, and grows at another rate | Strict: the sizes are exact. The slower reopening is a change of design |

`991d891` then lowered two limits and changed no workload, so both tests are stricter. `TestPersistentBacklogIsBoundedAndMarked` allows 100 ms instead of 300 ms,
which is the bound of the deleted `TestPersistentBacklogIsCutToOneInterval`. `TestExcessIsRefusedAtOnceAndNotSent` allows a completion 150 ms instead of 300 ms.

## Reverted additions

**Reverted.** The rest of this entry was written with code that is not in the product; see [reverted-speed-work.md](reverted-speed-work.md).

| `299867a` | 449076 | 4.8 million | Passed at 5, 6 and 7, in 5 minutes, likewise. See [several threads](#several-threads-and-the-shared-loop) |

### Several threads and the shared loop

The run on `299867a` completed all 25 phases in each cluster, with 2.1 million ordered operations, 789,000 transfers, 15,000 holds, 753 snapshots, 2,370 forced vote changes and 206 takeovers.
No probe was exempt. Its nodes have `GOMAXPROCS=2`, so their event loops use one thread, and its clients do not set `SharedLoop`.

To cover both, the same commit ran `wqkv dev` (7 nodes, 6 replicas, one 32-core machine) under `wqkv bench --rate 0 --concurrency 49152 --duration 22s`, which selects ten clients with a shared loop there.
The faults, by second: n1 and n2 paused from 3 to 4.5; n3 delayed by 800 ms from 6 to 10; n1 killed at 8, n2 at 10, and both restarted at 12; n4 paused five times for 30 to 150 ms from 15; n5 killed at 18 and restarted at 19.
Each row ran once. The last column is the share of the CPU samples of n3, n6 and n7 in the goroutines that `parallel.Runner` starts beside the event loop.

| Workload | Successes | Failures | History operations | Equal digests | Additional threads |
|---|---|---|---|---|---|
| `wallet` | 32.0 million | 19,263 `conflict_timeout`, 15 `timeout`, 2 refusals | 344,000 | 645 of 645 | 19 to 32% |
| `payments --hold-percent 10` | 3.6 million | 315,066 refusals | None | 645 of 645 | 16 to 34% |
| `wallet --history-keys 256`, nodes with `--max-procs 2` | 31.5 million | 18,816 `conflict_timeout`, 16 `timeout`, 1 refusal | 2.9 million | 641 of 641 | 12 to 36% |

All three were verified, with no violation, unresolved write or failed read. No node exited by itself, and `status --check` passed afterwards.
The `conflict_timeout`s began before the first fault. The cause of the `timeout`s was not examined.

**Finding: `--max-procs` does not limit the event loop's threads.** The third row should have used one thread. `usableThreadCount` in `internal/daemon/node/threads.go` is computed when the package is
initialized, before the flag is applied. So these nodes had the limit of a 32-core machine, 8 threads and 16 groups. It caused no wrong answer.

The runs with several threads use the project's own verifier, and omit old or empty disks, partitions, upgrades, member changes, snapshots, expiry and the gRPC interfaces.
Neither check covers these changes of the docs since `6a4e5e2`:

- the time limits and fairness of the callers' queues, and a stream beside a stopped shard;
- the election time beside a slow majority, and the return of a leadership to a stalling node;
- a link reset that is rolled back, and `Resolve` of a write that a restore lost;
- the totals in `import`, the wait of `status --check`, and all figures of speed.
