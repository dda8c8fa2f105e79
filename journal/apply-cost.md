# What a transfer costs its six replicas

## Problem

With idempotency keys and history on, a transfer cost 84 to 95 µs of server CPU at 163,000 to 199,000/s. `ef65440`, which has no history, took 68 to 71 µs at 237,000 to 247,000/s.
The targets were 0.6 times its CPU and 1.7 times its rate, and at most 1.25 times the CPU with 1,024 shards as with 128. **All three are missed**: see [the figures](#against-ef65440).

In the first profile applying was 38% of the CPU, the leader's deliveries 8%, and the router that carried the credits 10% before its wake-ups. The event loops were saturated.

## Method

- **Cluster:** `bench/run-local.sh BINARY --keys 500000 --rate 0 --concurrency 8192 --idempotency-keys --workload payments`, with history on, on a quiet 32-vCPU machine. Runs of one binary differ by up to 20% there, so a gain below 5% is invisible.
- **One replica:** `go test ./internal/core/kv -run '^$' -bench Follower -benchtime 100x -args -keys 500000`. The variants ran at the same time on one CPU of a busy machine, on each of four CPUs. Such ratios repeat within 2%.
- **Seven engines:** `BenchmarkTransferLoops` in `internal/core/engine`, in the same way. A real cluster on four CPUs has a tenth of the entries per batch, so its profile overstates the cost per shard.

The machines have no performance counters, so cache misses are counted from the code.

## Roofline

| Per transfer and replica | Cold cache lines before | Now |
|---|---|---|
| Two keys: directory, slot, record | 8, prefetched | The same |
| The outbox, at the debit and again at the `Settle`; the inbox | About 12, one after another: a binary search, the end, its array | 6, prefetched |
| The transfer in transit and its index | About 14: two allocations, and three visits of a Go map | 6, prefetched or reused |
| The outcome: the tail's slot at the debit and at the `Settle`, and the log | 3 | 3, prefetched |
| Two records of history | 3 | 3, prefetched |

A miss takes about 200 ns on these VMs and about ten overlap, so 26 lines are **0.5 µs**. Without any miss, three decodes, three SipHashes, two records with their checksums and two balances are about **1.5 µs** of the profile.
That gives 2 µs per replica and 12 µs per transfer. One replica alone now takes 2.9 to 3.2 µs, where it took 4.2 to 4.7. In a saturated cluster it takes about 5 µs, since 13 to 17 busy vCPUs share cores and the last cache.

## Each change by itself

| Change | One replica | Cluster, µs before | After |
|---|---|---|---|
| The codec's reader advances an offset; `PeekKind` skips the check | 1% less | 76, 76, 75 | |
| `linktable` for the binary search, `hashindex` for the map of identities | 6 to 7% less | | |
| Entries are decoded in batches; identity, link and settlements are prefetched with `PREFETCHT0` | 11 to 12% less | | 70, 67, 70 (all three) |
| [Credits in peers' frames](credit-channel.md) | | 71, 68, 70 | **53, 60, 53** |
| No Go map in the leader's deliveries; followers reuse settled transfers; a balance is parsed once | 2 to 4% less | 53, 60, 53 | 57, 56, 53: within the noise |
| A follower appends a run of commands in one copy; the leader reuses transfers and deliveries | | 57, 56, 53 | 50, 53, 49, with [the rounds per peer](per-peer-rounds.md) |

With 1,024 shards one replica takes 20 to 22% less after all of them. A keyed `Add` gains only 2 to 7%: it has no link, and its key was prefetched before.
No stored format changed, and the rules for repeats are where they were. A prefetched identity hash is used only if the key still has the same secret, which a restore in the same batch can replace.

**Wrong guess:** that hiding the misses would halve the time. They were a third of it. What remains is flat: no function has more than 3% of a follower, besides `memmove` and the prefetches themselves.

## What did not work

| Option | Result |
|---|---|
| A `Settle` every 100 ms or 64 transfers instead of every tick (`2a4b31be`) | With 1,024 shards it is up to a fifth of the entries. But the loops took the same time, followers 5 to 14% more because the transfers had left the cache, and a cluster at 3,500/s sent 104,000 peer frames instead of 97,000: frames are per peer already. Cluster: 106, 125, 98 µs before and 121, 99, 105 after. Reverted |
| Two apply workers, which get a tick's jobs at once (`598eb2f5`) | 53, 51, 62 µs against 50, 53, 49. Reverted |
| Huge pages for the heap | 1 to 4% of one replica with 128 shards, and nothing with 1,024 |
| Batches of 16 instead of 32 | 1% more |
| Four ticks of entries per job | 8% of one replica, for four times the backlog at a takeover |
| Prefetching a job's entries and the ends of a leader's tails; hash inputs on the stack | Within 2% either way. Not merged |
| Profile-guided optimization | 5 to 8% of one replica on a shared CPU, and nothing on a CPU of its own. Every build would compile all dependencies again |

Not built:

- **Entries that carry the leader's hashes.** The hashes are 7% of a follower and 3% of the cluster. They would cost 16 bytes per entry, and move work to the leader's loop, which limits the rate.
- **An index for the outcomes of request IDs,** as in [server-cpu-per-entry.md](server-cpu-per-entry.md). With its filter prefetched, that table is 4% of `wallet`, half of it growth. Idempotency keys use the tail, which has such an index.
- **No decode on a follower's loop,** which is 7% of that loop. It lets a replica halt before an entry that it cannot read. A job that met one would be past the applied index, and could only stop the process.
- **Link ends without pointers.** With 1,024 shards, creating links and marking them is about a tenth of a short run, in which most transfers are the first of their link.

## Against ef65440

Alternating runs; `ef65440` has no history. Cells are µs of server CPU, and then thousands per second. All were verified.
The first build was not kept. Commit `a16cd9f9` is the same change after a rebase, so it also has other work.

| Run | `ef65440` | This work | History off |
|---|---|---|---|
| A build before `a16cd9f9`, with the two apply workers: 6 s, 16,384 in flight | 79, 65, 66 at 191, 252, 247 | 71, 63, 64 at 188, 236, 217 | 49, 49, 51 at 278, 291, 273 |
| The same with 1,024 shards | | 138, 136, 138 at 110, 107, 111 | |
| `4ef7526d`, on a busy host: 12 s, 8,192 in flight | 79, 94, 106 at 205, 120, 100 | 71, 76, 82 at 164, 126, 114 | 86, 62, 60 at 62, 149, 180 |
| The same with 1,024 shards, for 6 s | 151, 203, 212 at 91, 49, 45 | 114, 162, 143 at 123, 70, 88 | |

In the first series about 4,000 transfers failed in each run with history, and in one of `ef65440`; the freezes of the tails were not staggered yet. In the second the vCPUs waited for the host for up to 94% of the time that they ran,
so only its ratios say anything. The CPU is 0.8 to 1.0 times that of `ef65440` against a target of 0.6, and the rate about equal against 1.7. With 1,024 shards it is 1.6 to 2.2 times that with 128, against 1.25.
History adds 23 to 43% to a transfer, which has two records, against a target of 15%. The 4 s runs above, which end before the first history file, gave 49 to 53 µs.

## What stands in the way

One profile of the saturated cluster, at 63 µs:

| Part | Share |
|---|---|
| Followers' apply jobs, by subtraction | About 40% |
| The event loops: the leader's applying 10, deliveries 4, admission 4, followers' decoding 3, receiving 4, system calls 4 | 43% |
| Checkpoints, which rewrite the tails | 5% |
| Garbage collection | 4% |

The loops' 27 µs allow seven nodes 260,000/s, so the rate needs a second loop per node, not cheaper followers. The CPU target needs followers that do less, such as replicas that store the log and take their state from another's checkpoints,
which would slow a takeover. With 1,024 shards a shard has less than one entry per iteration, and every entry pays for its own append, acknowledgements and cold replica.
