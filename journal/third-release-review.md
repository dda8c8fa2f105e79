# Independent review of the third release

The reviewer wrote none of the release. The last commit reviewed is `af28c46`. Most cluster runs used `be0bc45` to `b9fbcaa`;
the rollback and the comparison of both state machines were repeated on `af28c46`. The machine was oversubscribed, so this file has no figure of speed.

## The faults of 8f30b3f, retried on local clusters

| Case | Verdict | Evidence |
|---|---|---|
| All disks rolled back to different times | Fixed | 16 nodes, copied 0.5 s apart, three runs, one with copies at version 2. Of 1,200 new transfers, all 298 to 337 `applied` were credited. The 171 to 185 in transit were credited after `reset-links`, and 1,200 more then applied. In one run, 10 calls that debited nothing ended as `unknown` |
| Pairs of closings | Fixed | All 25 pairs against four kinds of destination, and 400 races of `Capture` with `Void`. The 60 printed pairs and every race matched the balances |
| Expiry across changes of leader | Fixed | 20 s holds returned after 20.1 to 20.3 s under 74 graceful restarts, and after up to 23.9 s under 93 kills. Five-minute holds under `--stall 1`: 300.1 to 300.4 s. 20 s idempotency keys under restarts: 20.2 to 21.6 s; with 8f30b3f, none of 32 in 70 s |
| `null`, and a hold timeout of 0 | Fixed | Of 23 JSON bodies and 8 command lines, only a timeout of 0.1 ms was accepted, as a hold |
| The end of a draining stream | Fixed | A slow grpc-js reader had 10,000 results for 11,550 applied Adds, and a status that says so. The example applied 150,000 of 150,000 |
| `Resolve` around a restore | Partly fixed | A lost key is `expired` and its resend applies, with backups of both releases. `--for-restore` refuses clients, and a cluster that has answered a key is refused. See the first open finding |
| Import | Fixed for CSV | Of 26 files, 4 valid ones were read correctly, and 20 with totals or signs were refused. Accepted: a total below a single account, and one in JSON Lines with only `key` and `value`, which is taken for an export |
| `--salvage`, `--no-snapshot` | Fixed | 4 of 4 copies kept. The restore needs the flag, and gives the sum that it reports |
| Request IDs a year ahead | Fixed | 162 of 162 refused across a 3.5 s outage |
| Settling at the memory limit | Fixed | Resends, `Resolve`, `Capture` and `Void` succeeded while new writes were refused |
| Memory of a restore | Fixed | It stopped at a limit of 48 MiB, with 43 to 50 MiB of anonymous memory (peak resident: 67 to 77 MiB), and resumed. The table had 57.0 MB before and after |
| A leader cut off from another cell | Fixed | 60 of 60 transfers, with either direction cut; the first took 0.43 s |
| `/startupz` after a wipe | Fixed | 200 at the first check, after 5 s. 8f30b3f still answered 503 |
| Flush marker | Fixed | Mode 0777 is accepted, and a lost marker sets the metric. No container was run |
| deflate; nginx | Fixed | grpcio succeeded. A stream survived 75 s idle |
| The role `read` | Fixed by its test | Not retried by hand |
| `bench merge`, `largerun report` | Fixed | A missing result is inconclusive. The other causes were run only by their tests |
| Status page | Fixed | It named a slow node as slow, explained missing votes and marked spaces in a key. Typing and the phone layout were run only by the browser tests |
| Two answers that differed from the docs | Fixed | An isolated node answered `unknown`. The docs of both were corrected |

## Do old and new replicas diverge?

No divergence was found. A throwaway program linked the `kv` packages of 8f30b3f and of this release, and applied 1,113,914 random entries of version 2 to both:
writes, holds, closings, credits with arbitrary sequences, settlements, refunds, expiry and restores. The encoded states and digests were equal after every entry, and each side loaded the other's checkpoints.
Only answers differed: those of a closing after a pending or refused capture, as intended. It sent no `Snapshot` command and did not reach the transit limits, whose code was read instead.

A rolling upgrade with two nodes going back, under 2,000 payments/s of the old client, failed no operation. A 40 s hold that spanned it returned after 40.3 s.

## Faults found and fixed

- **A restored hold could open twice.** A restore keeps the hold but not the outcome of its request ID. After `--ignore-future-request-ids`, a resend debited again, and every replica
  failed an invariant at its next checkpoint. The random entries found it when they lacked a fence. From version 3 the resend gets its first outcome.
- The wallet example did not build, so none of its tests ran.

## Changed tests

| Test | Judgment |
|---|---|
| The node's queue | **Weaker:** deleted with no successor for bounded iterations, order or the backlog's length. Restored in `engine/queue_test.go`. The backlog's bound was then 300 ms, and is now 100 ms; 8f30b3f had 30 ms |
| Credits at a full node queue | **Changed by design.** They pass only as another connection's share, which is now tested, and the router resends a refusal. Restoring the exemption changed nothing in the simulator: 2,442 to 2,443 transfers/s to one account with it, 2,433 to 2,443 without, over three seeds |
| `TestThrottlePassesCredits` | **Weaker** until `a53e80d`: credits shared a window with the transfers that wait for them. `TestCreditDoesNotWaitForTransfers` now covers it |
| The other throttle and transfer-limit tests | Gone with their code. The window's tests cover the typed refusal, the bound and a resend that stays `unknown` |
| The fuzzer of the stream's request | **Weaker:** only operations were still fuzzed. Restored; 146,000 inputs passed |
| The flush marker's removal | More cases, but **weaker** on `IsLinked`. Restored |
| The overload benchmark | **Weaker** on recovery: it compared p90 with the healthy p99. The check of p99 is restored, over all operations. Immediate retries now need `--retries` |
| `TestEqualNoiseIsExcusedWhileItLasts` | **Weaker, and open:** `9322dd3` raised its wait from 8 to 20 s with the peaks' decay time. It fails at 8 s (9 ms still excused) and at 16 s |
| `TestHedgesAreBudgeted` | Stricter. Without the budget it fails with 4,000 hedges against 656 |
| dataapi's admission, `TestQueueingMovesNoLeader`, the stopped-cell, wallet and restore tests, the history checker, `TestHoldExpiresByElapsedTime` | Stricter |
| `TestPageInBrowser` | As strict. It permits requests for the page's own URL, and its reload check moved to `TestIncidentInBrowser` |
| `TestLimitedNodeExpiresOutcomesOfRejectedPuts` | As strict for what remains: it counts outcomes, since only version 1 made them large |
| Tests of version 1, the state's peak, the transfer index, the plain JSON `Get`, tail latencies and the stall backoff | Gone with their code |
| Mutants | As strict; all are killed |
| The plan for 1,000 machines | Lost its two steps in which every generator dials every node, so that case is unmeasured |

## Open findings

- After a restore, a `Capture` or `Void` of a lost hold with an idempotency key cancels it. The resent hold and `Resolve` then answer `canceled` for a payment that had been made.
  The docs say so. A fix needs the time of the first send in a closing.
- By reading: at the memory limit, each `Resolve` or closing of an unknown identity adds a record, without a bound.
- `/startupz` fails during a restore, so the rolling restart that raises a memory limit cannot wait for it. The docs now say so.
- In the simulator at five times saturation to one account, the p99 of a refusal was 989 ms, against a target of 100 ms, with one or two elections in each run.

## After the review

The first two open findings, the totals in JSON Lines and the loosened test were then fixed: see [resolve.md](resolve.md), [import.md](import.md) and [excused-lateness.md](excused-lateness.md).
The reviewer has not seen those changes.
