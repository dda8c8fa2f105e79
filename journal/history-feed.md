# The change feed

**Problem.** A notification service, a warehouse and a reconciliation each need every committed change, in order per key and with no gap,
through failovers, moves and restarts. A consumer must never delay a write, and its memory on the server must be bounded. The targets are a change
within 250 ms at p99, a catch-up of a million changes/s, and a cheap idle feed over 2,400 shards.

All numbers here are from five or seven nodes, the load and the consumer on five cores of a busy machine (load average 90 to 335 on 32 cores).
They show where the time goes, and are no benchmark results. The options without a number were rejected by reasoning, and not built.

## The consumer pulls

| Option | Verdict |
|---|---|
| The replica pushes to subscribers | It needs a buffer, flow control and a handover for each subscriber and shard, and apply would have to know them |
| A read that waits at the shard for the next record | The lowest delay. But the router takes a waiting read for a stall: it holds a permit, is hedged, and starts a search. A leader that is cut off would hold it until its timeout |
| Poll every shard | 24,000 read barriers/s for an idle consumer of 2,400 shards |
| **Poll each node for the applied indexes of the shards that it leads, and read the shards whose index has changed** | One request per node and poll. Chosen |

A page is an ordinary read, so hedging, redirects, roles and the search for a good copy of a file needed no new code, and a replica keeps nothing for a consumer.
The indexes are only hints. A shard that no node has reported for 150 ms is read at every poll, which hedges around its leader, and each shard is read periodically in any case.

| Case | Result |
|---|---|
| 128 shards, 5,000 writes/s | The delay from a change's `time` is 32 ms at p50, 64 ms at p99 and 109 ms at most |
| The same, with one of seven nodes paused for 4 s | 31, 75 and 145 ms |
| 2,400 shards, idle | A node's CPU rises from 7.6% to 8.9% of a core, and the consumer takes 3% |

**Wrong guess: a window of 64 pages of 32 KiB.** With 2,400 busy shards and round trips of 20 ms or more, it allowed about 3,000 reads/s. The delay was 1.0 s at p50 and 3.9 s at p99.
Each shard's limit now follows its last page, from 2 KiB, so the same 2 MiB hold 1,024 reads. Two runs then had 75 and 73 ms at p50, and 214 and 164 ms at p99, at a lower load of the machine.
A page is also strictly within its limit now. Otherwise 1,024 pages could each end with a value of 64 KiB.

## The window at 2,400 shards

**Problem.** On [300 machines](where-the-time-goes.md#the-third-table) the delay was 0.2 s at p99 for 35 s, and then 4 to 11 s for the rest of the run. The consumer missed nothing.

**Cause.** A record that has moved to a file needs a page of 256 KiB, so 2 MiB held eight such reads, and the small reads waited behind them. The shards fill their tails at about the same time.
Once the consumer was late, every shard's page overflowed and grew too, although it held a few kilobytes. Eight reads per round trip of 25 ms visit 2,400 shards in 7.5 s.
The tails of that run were a 32nd of the default, but a consumer that pauses for ten seconds should reach the same state.

| Option | Verdict |
|---|---|
| A larger window for every `Watch` | A gateway's bound is its number of streams times the window, so it would serve a sixteenth as many |
| Small pages from files | A pass over a file costs the same however little it keeps, so a catch-up would pay it many times. Not built |
| **16 KiB per shard, from one pool of 32 MiB per router** | Chosen. Up to 128 shards nothing changes. A page without a change also grows to the largest size at once, which saves a round trip |

One machine shows it: seven nodes with 2,400 shards, 10 ms of delay each and tails of 4 KiB, at 40,000 writes/s. The old and the new consumer ran side by side for 42 s, once, on a busy machine.

| Consumer | Changes received | Delay p50 / p99 / max, ms |
|---|---|---|
| Before | 441,646 | 2,429 / 30,095 / 37,983 |
| After | 1,663,963 | 154 / 407 / 715 |

At half of that rate both kept up, at a p99 of 310 and 274 ms. The fix has not run on 300 machines, so that the lag there had this cause is inferred from its start and its size.

## The cursor

It has a position and a running sum of record checksums for each shard. A position alone fails after a rollback, which gives the same positions to other records;
the sum differs from the first such record on. Turning history off or on, and a restore, skip a position. The read barrier makes "ahead of this shard" a final answer, which a lagging replica could not give.

The cursor also names its prefix and its range of hashes. A consumer that passed partition 0's cursor to partition 1 would otherwise skip changes silently.
Partitions are ranges of the key hash, and not its remainder, so that a partition reads only its own shards, and doubling the count splits each cursor.
A cursor of 2,400 shards has 29,000 characters, which is why it is sent once a second and not with each response.

## The snapshot

| Option | Verdict |
|---|---|
| A savepoint, as `export` takes | It pins memory on every shard for as long as the slowest consumer reads, and ends with its replica |
| Take a cursor, scan, then replay from the cursor | A key's value comes before older changes, which breaks the order per key |
| Scan in step with the feed, and drop the changes of keys that are not scanned yet | Exact, but only for a consumer that stores its cursor atomically. One that saw a key, resumes from an earlier cursor, and finds that key deleted meanwhile, keeps it forever |
| **Scan in step with the feed, and send all changes** | Chosen |

The replica takes a page of keys and a snapshot of its history in one step, and adds the keys only to a page that reaches the end of that history.
The cursor has the next hash, so a snapshot survives a failover like the rest of the feed. It is not one instant across keys.

## Catching up

A file is sorted by key, so any part of its feed costs a pass over all of it. A page of 256 KiB from a file of 32 MiB would read that file 128 times.
A pass therefore yields 4 MiB, the node keeps the rest for 5 s, and the router reads 16 pages of one shard in a row, from eight shards at a time.

**Wrong guess: a page can be hedged like any read.** A pass outlasts the hedge delay, so the router repeated it on a second replica, and spread later pages to replicas that lacked the rest.
A large page now goes to the leader, and is hedged only after 1 s or when its node is unresponsive. Three alternating runs of one Go client, over 3.3 million changes of eight shards, mostly in merged files:

| Large pages | Changes/s | CPU of all nodes per change, µs |
|---|---|---|
| Hedged and spread | 473,000; 395,000; 391,000 | 7.6; 9.5; 9.3 |
| **Not** | 1,141,000; 1,003,000; 821,000 | 1.8; 2.1; 2.7 |

The client takes about 0.9 µs per change. The other interfaces miss the million: gRPC reached 667,000 and 650,000 changes/s,
and single runs had about 340,000 for `wqkv watch` and 155,000 for JSON lines.
About two thirds of a replica's work on a page is the pass. Over gRPC, the stream's goroutine spends about 1.2 µs per change, most of it to build and marshal messages; encoding them directly is the next step.
`wqkv watch` spent 6 µs of CPU per change, mostly on JSON, and now encodes on up to eight cores.
