# Idle shards and the log for dead members

## Ticks

Every 20 ms the engine ticked and flushed every shard. With 16,384 shards on 7 nodes that took every CPU of an idle cluster.

| Option | Result |
|---|---|
| A timer wheel with each shard's next deadline | Exact, but every timer in `replica` and `shard` would have to report itself, and a forgotten one never fires |
| A list of active shards, left when `IsIdle` is true | Chosen. Every input earns one tick, so `IsIdle` need only know the work that waits for *time* |
| In addition, a sweep of up to 16 shards per tick | Chosen. Request expiry needs it, and it turns a mistake in `IsIdle` into a delay |

A member that is down is no pending work. Otherwise one dead node would keep most led shards active; the change of its verdict activates them all.
The scans for the oldest checkpoint and for the peer set also visited every shard. The first is now spaced by the shard count, and the second runs only after a change of members.

`wqkv dev --nodes 7 --shards 16384` on 10 cores of a shared machine, 8 s after all shards served:

| | Cores in use when idle | Seconds until all shards serve |
|---|---|---|
| Before | 6.7, 6.1, 6.3 | 7, 25, 16 |
| After | 1.0, 2.3, 1.1 | 6, 6, 8 |
| 128 shards, one run | 0.6 before, 0.3 after | |

In a profile of the first run after the change, ticking shards was about 1% of the samples and planning 35%. The rest was mostly heartbeats and flushes. I did not time the two scans by themselves.

The sweep could hide a wrong `IsIdle` from the simulator, whose nodes have few shards. With the sweep's ticks removed, 4,000 seeds passed.

**A limit on campaigns did not help.** A restart of all nodes at that size keeps every event loop busy with pre-votes, and once did not end within 45 s. I guessed
that the loops were so late that peers deposed each new leader, and limited a node to 5,000 pre-vote rounds a second. Restarts of 6 or 7 nodes then took 18, 16, 19, over 25
and 16 s, against 20, 9, over 25, over 25 and 21 s without it. That is within the noise, so the limit was not kept. The script polled `/metrics` every second, and a status visits
every shard on the event loop, so it probably prolonged what it measured. A restart at this size remains slow; with 8,192 shards one took 8 s.

## One budget for retained log

Each replica kept up to 2 MiB of applied entries for a member that lacked them. With a zone down and 512 shards, that filled the survivors.

| Option | Result |
|---|---|
| Keep nothing for a member that is down | Every restart would cost a snapshot of every shard |
| Divide a budget by the number of replicas | One hot shard among thousands of idle ones would get a few KiB |
| Divide it by the number of replicas that retain entries | Chosen. A leader still keeps what its healthy members need |

The budget is 1/32 of the memory limit, and at most 256 MiB. Compaction is lazy and slices have slack, so the heap grows by up to three times that.

`wqkv dev --zones 3 --shards 512 --memory-limit 1100MiB` with one zone killed, and 2,500 writes/s of 8 KiB to 4,000 keys for 45 s:

| | Failed writes | Live heap of n1 at the end, MB |
|---|---|---|
| Before | 24,358; 35,951; 28,526 | 611, 570, 588 |
| After | 0; 0; 0 | 108, 116, 108 |
