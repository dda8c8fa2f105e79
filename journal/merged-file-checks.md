# Only the builder checked a merged file

**Found by** an independent model-run reading of the journal, which admitted it. It needs faulty hardware or a bug, so it was not shown on real processes.

**The risk.** A tail's file is compared with the frozen tail on every replica. A merged file of outcomes was compared with its inputs only by its builder, and then replaced them everywhere. One node's faulty memory could so lose idempotency keys for good.

**Fix.** Each other member reports a merged file only after a job has checked that its records match its descriptor and its filter, and that their sum is that of the member's own inputs.
A write quorum must report, so a wrong file is never added. Its task times out, and the next has another builder. For history, the apply already compared the descriptors, so the members add only the first check.

- **Horizons differ.** The horizon can move between the build and the check. Equal sums would then fail a right file, and a busy shard's oldest run might never merge.
  The member first applies the offer's index, so its horizon is not before the builder's, and then drops the records before it from both sides.
- **A member may lack the inputs.** Requiring them would stop the merges of a shard with two substitutes and one dead member for hours. Such a member compares with the inputs' descriptors if the step takes them whole, and otherwise checks only the file itself.
- **A drop changes the inputs.** An independent model-run test of the drops found that the first version then stalled a shard's merges until the task's timeout, 10 to 160 s: the file had a dropped input's records, so every check rejected it.
  The simulator failed in 65 of 1,500 seeds with many lost files. The leader now ends a merge that has lost an input, and a builder first applies the offer's index. With only the first rule 2 of 600 seeds failed, with only the second 29, and with both none.

**Cost.** Each member reads each merged file once more, and for a partial step or with a horizon also its inputs. A node runs one such job at a time, off the event loop.

**Tests.** `TestMembersRefuseAMergedFileThatLacksARecord`, `TestDropOfInputEndsItsMerge` and `TestMergedFileIsComparedWithItsInputs`.
