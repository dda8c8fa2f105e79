# K333: feed consumers that catch up starve the event loop

**Found** by an independent model-run test of the limits.

**How it showed.** Seven nodes shared three CPUs at 6,000 transfers/s, and 48 consumers resumed from cursors that were 29 s old. 39,026 transfers failed,
there were 55 elections, and the worst second's median was 3.9 s. From files, 32 consumers together also got no more than one gets alone.

**Causes.**

- A node bounded the memory of its pages, but not their CPU time: 64 jobs competed with the event loop. `ListChanges`, backups and exports had no such bound either.
- A pass over a file was kept for the one consumer that caused it, and only eight were kept. So consumers evicted each other's, and most pages cost a pass.

## Options

| Option | Verdict |
|---|---|
| Jobs bounded by a share of `GOMAXPROCS` | A node cannot know that other processes use its CPUs |
| Threads with a low priority | Not built. A Go thread that the kernel starves can hold a runtime lock or delay a stop of the world, and so stall the loop. It also guarantees no progress |
| A larger weight in the request queue | It bounds an iteration, and not the other threads |
| Refuse a page while the node is busy | The router would ask another replica, and a `Watch` would end after 5 s |
| Measure each job's CPU time | The charge must precede the job, or all waiting pages start at once. Estimates from sizes keep the engine deterministic |
| **A CPU budget that follows the loop's wait in the kernel's run queue** | Chosen |

## Fix

`admission.CPUBudget` gets a sample every 50 ms. The budget halves if the loop has waited for over 4% of that time, and grows by a quarter if work has exhausted it.

- **Its minimum is a tenth of the loop's own CPU time,** and 0.02 cores. It thus rises with the writes that a consumer must read.
- **Live pages, catch-up pages, statements and exports have separate accounts,** with 4, 1, 4 and 2 times the budget. A page is live if its first record is in memory and at most 2 s older than the shard's last.
- **A node without requests and writes** tolerates a wait of 40%, and has a minimum of 0.25 cores.
- **A page that has waited for 200 ms is answered without changes.** Every release's `Watch` then asks again, so no format changes. Only a pass that has run for over 1 s still causes a refusal.
- **Batches are shared.** A page can start at any record of one, since the batch keeps the sums. One pass per file runs at a time, the pages of a batch precede new passes, and a pass waits instead of evicting a batch in use.

Outside Linux there are no scheduler statistics, and only the maximum applies: half of the threads.

**The same mistake elsewhere.** The scrubs read 5 MiB/s each. Merges run one at a time for each kind of file, and their work follows the writes: pacing them would only let the files pile up.
A `Scan` runs on the event loop and takes turns by its weight, but **is not in the budget**: routers take its wait for that of the node.
Beside 48 scanning clients, the p99 of single seconds was 6 to 67 ms, against 4 to 15 alone.

## Results

One run each, on a busy host. The script of the find had 0 failed transfers, 7 elections and a worst median of 140 ms.

| Seven nodes | Before | After |
|---|---|---|
| On 3 CPUs, 1,000 writes/s: p99 alone, and beside 48 consumers, ms | 56; 1,196 | 39; 68 |
| On 7 CPUs with the consumers, 8 shards in files: one consumer's first second, changes | 1,702,000 | 1,743,000 |
| The same, 32 consumers together, changes/s | 500,000 to 1,960,000 | 2,850,000 to 4,680,000 |

With 16 shards on five CPUs at 1,000 writes/s, the p99 of single seconds was 3 to 7 ms alone, and 6 to 9 beside repeated backups. Beside 48 consumers it was 7 to 12, and 19 in their first second.
With the consumers and the light client on the nodes' own seven CPUs, one run had **81** against 6 alone, and 319 before the fix. Its consumers started while the cluster was idle, and nothing paces their own CPU use.

At saturation on three CPUs, about 96,000 writes/s, a live consumer received 91,000 changes/s in its first 7 s. One that caught up received 81,000 beside 89,000 writes/s: it advances, but gains only below the peak.

**Cost.** Where the CPUs are contended, a catch-up is slower: one consumer beside the writes on 3 CPUs read 165,000 changes/s, and over 660,000 before.

**Tests.** `TestCatchUpPagesGetOnlyTheBudgetAndLivePagesPassThem` and the others of `engine/background_test.go`, `TestCPUBudgetFollowsTheSpareCPUTime`, `TestBatchServesAnyPointAndStaysWhileInUse`, and `mutants_background_test.go`.
