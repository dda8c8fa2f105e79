# The independent check of version 5

A model-run tester with no part in the fixes listed the promises of the documents, and compared them with `test/independent`. All runs were on one busy machine, with eight CPUs and one wall clock.

## Promises that had no check

| Promise | Check now |
|---|---|
| `Hold` and its repeats return one `expires_at` | It is equal in all answers, and within 1 s of the opening plus the timeout |
| No `Capture` applies from then on, or after the timeout | Captures within 4 ms of it, after a reboot of all nodes, and after a restore |
| `capture_all` moves the whole hold | The balances, with a count of such captures as evidence |
| `Resolve` compares arguments, and settles a `Capture` or `Void` | Other arguments get no outcome. A canceled method never closes its hold |
| A resend never applies twice, and `canceled` and `hold_not_found` are never false | Retentions of 4 s, and resends for 20 s through pauses, kills and a reboot. Each write credits its own key |
| A replaced minority answers no read | Copies replace it beside a slow node. It then resumes, and reaches only itself |
| An empty directory waits for `node add` | A wiped minority is admitted while the nodes that remember are paused. A majority starts without its volumes |
| `api_version` | Each old form on each node: accepted and counted at 4, refused at 5 and after a restore |
| `wallet`, `merchant` and `payments` stay verified | Kills, pauses, partitions and a backup. Then again on the restored cluster |

The released client now also resolves during the upgrade. Every new check has a wrong record that it rejects.
**Still unchecked here:** wrong clocks, power loss, TLS, `trust-disks`, `import`, `--salvage`, `amount_exceeds_hold`, and more than 9 nodes.

**A wrong guess.** The replaced minority first ran in the main cluster, and passed with the fix of R removed: a spare node took the slow member's replicas, so R never fell.
In a cluster without a spare, that build answers all 32 and 48 reads at 5 and 7 replicas. A build that ignores `expires_at` has 49 late captures, and 20 after a restore.

## The one wrong answer

One of 4,533 late captures applied: it was sent 0.9 ms after its `expires_at`, during pauses and late messages. The leader compared that time with the median of its peers' readings,
each corrected by at most the *average* round trip. Late messages put that median behind. A scripted delay of 50 ms reproduces it; the record alone cannot exclude rounding to milliseconds, which the fix also covers.

| Option | Verdict |
|---|---|
| Always the later of the median and the leader's clock | One fast leader would refuse every `Capture` |
| Always the caller's clock | gRPC and JSON callers send none, and this one was JSON |
| **The leader's clock, if it leads by at most 0.5 s** | Chosen. A fast leader refuses at most that much early. A longer, sudden delay of most readings remains, bounded by the timeout |

## Runs

| Commit | Run | Result |
|---|---|---|
| 7bf1f0f | The earlier checker, at 5, 6 and 7 replicas | 5.9 million calls, no violation |
| fc50276 | The extended checker, at 5, 6 and 7 replicas | 5.9 million calls, with the violation above. 93,365 calls during the upgrades, none failed |
| fc50276 | Its benchmarks | 18 of 18 runs verified, with 1.6 million operations, and 6 restores |
| 7bf1f0f | `faultrun`, 5 replicas, 2 minutes | Passed |
| 7bf1f0f | Upgrade with 1,024 shards, at 5 and 6 replicas | 47,632 calls, none failed |
| 7bf1f0f | The same at 5 and 7, with each node killed in turn from the raise on | 56,373 calls, none failed |
| fc50276 | Upgrade with 1,024 shards under `bench` and the commands of `ef65440`, at 5 and 6 replicas | 120,000 operations and 531 sequences of hold, resolve and capture: verified, none failed |
| fc50276 | The same at 6, with three other clusters on its CPUs and a median latency of up to 0.6 s | Verified, but 228 of 60,000 got `resource_exhausted` |
| fc50276 | On those CPUs, three rounds of kills around the raise: of two nodes, and of all (128 shards) | Verified. 3,488 and 0 of 60,000 failed explicitly |
| d62e787, with the fix | The checker without its overload phases, at 5, 6 and 7 replicas | 1.0 million calls, no violation. None of 3,110 late captures applied, and none of 50,791 calls during the upgrades failed |
| d62e787 | Replaced minority, short retention and benchmarks, at 5 and 7 replicas | No violation. 12 of 12 benchmark runs verified |
| d62e787 | `faultrun`, 7 replicas, 1 minute, and 20,000 simulator seeds | Passed |

At one failure in 4,533, the last run is weak evidence for the fix. The scripted test, which fails without it, is the stronger.
