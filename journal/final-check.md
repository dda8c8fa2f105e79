# The final check of version 4

It ran on c226fd4; later commits change only comments and the journal. Independent model-run tests wrote both checkers, without a part in the fixes.

## Histories

The [checker for large clusters](large-cluster-checks.md) records every request kind through the Go client, gRPC, JSON, streams and the proxy, and ends with a backup and a restore. Each run lasted 6 or 7 minutes on one machine, once.

| Run | Nodes | Replicas | Writes | Reads | Violations |
|---|---|---|---|---|---|
| Faults | 100 | 5 | 88,033 | 151,450 | 0 |
| Faults | 108 | 6 | 71,603 | 103,713 | 0 |
| Faults | 100 | 7 | 76,864 | 129,435 | 0 |
| Rolling upgrade from 6a4e5e2, then faults | 100 | 5 | 133,179 | 255,509 | 0 |
| Rolling upgrade from 8f30b3f, then faults | 100 | 6 | 107,130 | 199,582 | 0, and 16 excused |
| Beside the `wallet` workload | 9 | 5 | 88,156 | 236,675 | 0 |
| Beside `merchant` | 9 | 7 | 77,955 | 208,187 | 0 |
| Beside `payments`, with TLS | 9 | 6 | 77,866 | 224,464 | 0 |
| Power losses on ext4, with lost page caches and torn writes | 7 | 5 | 85,730 | 145,414 | 0 |

The faults were kills, pauses, reboots, stalled disks, partial and one-way partitions, empty and old disks, clock steps of a minority, and changes of membership. A large run draws 11 to 16 kinds of round at random.
Each workload verified its balances before and after the restore; operations failed explicitly during the faults.

Until an upgrade ends, the checker excuses the old release's known bugs. The 16 are `hold_captured` for a pending `Capture` that was then refused, which 6a4e5e2 fixed.

**Limits.** The large runs saturated their CPUs at about 200 writes/s, with the data on tmpfs. No run stepped the clocks of a majority. The triggers of the known issues were left out.

## Earlier releases

Clusters of 2b31e5e, 8f30b3f and 6a4e5e2 were each stopped by SIGTERM, by SIGKILL, and by SIGKILL with a simulated reboot. The new binary opened all nine and restored 18 backups. Values, versions, resends, `Resolve`, holds, sums and digests matched.

## The scripts that first showed the bugs

| Scripts | Passed | The others |
|---|---|---|
| Lost data and wrong answers | 52 of 60 | K5, K7, K9, K10 and K15 are open. K61 and both of K4 stop at [the refusal of damaged logs](k166-zeroed-log-tail.md) |
| Outages and commands | 66 of 73 | K16 (two) and K18 are open. K26 and K45 have another remedy, and K30 and K70 cannot set up their case |
| Exhaustion and security, on 5b398fd | 19 of 22 | Both of K82 need `--allow-volatile-storage`, and K109's compares whole MiB, 0 with 0. Copies with those changes pass |

On 5b398fd, copies of the exhaustion scripts also ran with more load. Those of K78 (two), K80, K82's deletes, K83's panics, K85 and K87 pass at ten times their load, and K109's at five times its duration. Three stopped early:

| Script | At ten times |
|---|---|
| K84 | The node ended the streams at its limit for uploads, which the script does not expect. Ignoring that, the heaps returned to 6 MiB and all writes applied |
| K37 | Eighty stalled exports did not reach a verdict in 20 minutes. The script reads a byte from each, and a shard keeps eight snapshots. This was not examined further |
| K81 | Two runs of 450 s on an overloaded machine stopped before the restarts; in the second a node had exited |

**K81's exit.** My first guess was a lack of CPU, but five nodes on one CPU stayed below 440 MiB. With a disk delay of 1.5 s, three died at the script's `RLIMIT_DATA` of 1,280 MiB.
That limit counts address space, which was 280 to 440 MiB above the resident size. Without it, the same delay for 120 s left a peak of 912 MiB resident, below the `memory-limit` of 1,152 MiB, and no node exited.
So I take it for the script's limit. The restart after 450 s of load remains untested.

## Leads

- `holdTable.listDue` is depth-first, so a lasting backlog of expiries may pass over the oldest holds. One run on overloaded CPUs had a lag of over 5.6 s.
- A node without CPU, or beside a stopped shard, can reach its shutdown timeout with streams open. They end as `unavailable`, without some results.
- `backup --salvage` of a cluster that awaits its restore writes an empty backup, where the other modes refuse.
- In a full shard with cut links, a few `Add`s end as `unknown` after 5 s instead of being refused.
