# K436: the pacing refused an ordinary load of large writes

**Found** by an independent model-run test of the fix for [K336](k336-large-write-pacing.md), which had caused it. No release has it.

**How it showed.** Seven nodes got 20 MiB/s of large `Put`s beside 2,000 `Add`s/s, with a timeout of 5 s. Before that fix none failed, and their median was 15 to 33 ms. With it, 5 to 7% were refused, and the median was 2.1 to 2.6 s.

**Cause.** Any jitter of a disk or a CPU delays more than 1 in 200 small writes, so the rate fell to its minimum of 1 MiB/s for each leader. The earlier minimum was 4 MiB/s for 64 KiB.

**Fix.** A large write that has waited for a third of its timeout raises the rate to four times the minimum. That needs the deadline, and so protocol version 6 and a client of this release.

| One run each, on a shared host | Refused | Median | `Add` p99 |
|---|---|---|---|
| 64 KiB, before K336 | 0 | 15 ms | 27 ms |
| With K336 | 7% | 2.6 s | 13 ms |
| With this fix | 0 | 1.6 s | 76 ms |
| 16 KiB and a tenth of the flushes 10 to 40 ms late, before K336 | 0 | 33 ms | 39 ms |
| With K336 | 6% | 2.1 s | 47 ms |
| With this fix | 0 | 1.7 s | 44 ms |

**Cost.** Writers with more in flight than the minimum rate carries in a third of their timeout delay small writes as they did before K336. `large-writes-64` was not run again.

**Open.** Such a load still waits for a third of its timeout, also where that gains the small writes nothing. A limit of 1 s for every wait would undo K336 for any deep queue.
The pacer could learn which share of the small writes is delayed without large ones, and slow down only beyond that. That was not tried.

**Test.** `TestLongWaitOfLargeWritesRaisesTheirRate`, with a mutant.

**Closed by [undoing the pacing](k336-large-write-pacing.md#undone),** together with this change and its tests.
