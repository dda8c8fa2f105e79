# K438: an idle cluster paced its exports like a busy one

**Found** by an independent model-run test of the fix for [K333](k333-background-cpu.md), which had caused it. No release has it.

**How it showed.** Three exports of 80 MB from seven idle nodes on seven CPUs took 12.0, 10.3 and 7.6 s. Before that fix they took 0.7, 1.1 and 0.6 s.

**Cause.** Each flush of the log counted as foreground work, and an idle node flushes empty batches too. So the budget for idle nodes never applied.

**Fix.** Only a batch with records counts. The exports then took 4.2, 1.0 and 0.4 s, the first directly after the import. One run each, on a shared host.

**Remains.** Beside 32,000 operations/s on those CPUs, an export of 160 MB took 27 s, against 4.2 s before K333. That is the pacing's purpose.

**Test.** `TestIdleNodeHasTheIdleBudget`, with a mutant.
