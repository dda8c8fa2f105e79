# K438: an idle cluster paced its exports like a busy one

**Found** by an independent model-run test of the fix for [K333](k333-background-cpu.md). No release has it.

**How it showed.** Three exports of 80 MB from seven idle nodes on seven CPUs, directly after an import, took 12.0, 10.3 and 7.6 s. Before that fix they took 0.7, 1.1 and 0.6 s. Another run had 11.3 s against 0.7.

**One cause,** from the code. Each flush of the log counted as foreground work, which suspends the budget of an idle node for a second. A node also flushes empty batches, for example to measure its disk while a peer's is suspect.

**Fix.** Only a batch with records counts.

**Its gain on processes is not shown.** Four runs with it took 3.9 to 4.4 s, then 0.8 to 1.3, then 0.3 to 0.4. But two later runs without it took 4.3 to 4.4, 0.9 to 1.4 and 0.5 to 0.8, one of them beside a slow disk. The host's load varied between the runs.

**Open.** The first export after an import takes six times as long as before K333, and the slowest runs are not explained. Beside 32,000 operations/s on those CPUs, an export of 160 MB took 27 s, against 4.2 s.

**Test.** `TestIdleNodeHasTheIdleBudget`, with a mutant.
