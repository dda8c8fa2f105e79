# K438: an idle cluster paced its exports like a busy one

**Found** by an independent model-run test of the fix for [K333](k333-background-cpu.md). No release has it.

**How it showed.** Three exports of 80 MB from seven idle nodes on seven CPUs, directly after an import, took 12.0, 10.3 and 7.6 s. Before that fix they took 0.7, 1.1 and 0.6 s. Another run had 11.3 s against 0.7.

**One cause,** from the code. Each flush of the log counted as foreground work, which suspends the budget of an idle node for a second. A node also flushes empty batches, for example to measure its disk while a peer's is suspect.

**A first fix** counted only batches with records.

**Its gain on processes is not shown.** Four runs with it took 3.9 to 4.4 s, then 0.8 to 1.3, then 0.3 to 0.4. But two later runs without it took 4.3 to 4.4, 0.9 to 1.4 and 0.5 to 0.8, one of them beside a slow disk. The host's load varied between the runs.

**The main cause,** from a trace of one node. It never counted as idle during an export: its budget stayed at the minimum of 0.02 cores, and it flushed 2 to 8 batches with records per second.
An idle shard logs entries for its clock and its files, and the export's own `Snapshot` requests counted as foreground work too. The slower the export, the more of them it met.

**Fix.** Only a client's request, or an entry that names a key, is foreground work. The requests of snapshots are not, and neither are the rows of an import, so an export that follows one has the idle budget at once.

| Four exports of 80 MB after an import; seven nodes on three CPUs of a loaded host | Seconds |
|---|---|
| Before, four runs | 7.7 to 11.0 each |
| After, two runs | 0.4, 0.4, 0.4, 0.3; and 0.2, 0.2, 0.3, 0.4 |

**Cost.** Background reads may delay an import as they would an idle node. Beside other writes an export is paced as before: at 32,000 operations/s on seven CPUs, 160 MB took 27 s, against 4.2 s before K333.

**Tests.** `TestIdleNodeHasTheIdleBudget`, and `TestOnlyWritesOfKeysEndTheIdleBudget` with a mutant.
