# K452: a reboot no longer fenced the earlier machine of a moved disk

**Found by** an independent model-run test of [shutdown records](k16-planned-reboot.md), which caused it.

**How it showed.** D and E are dead. X is paused, and its disk is copied to a second machine. A and B fail. The operator reboots the first machine, as `trust-disks` asks, and its SIGTERM writes a record with the witnesses A and B.
D and E return, are trusted together with the copy, and commit a write. Later the first machine serves with A and B, without that write. Before the records it waited, as a rebooted node.

**Cause.** The proof takes a trusted disk without a record for one of which no valid record exists. That fails if the original ran on after the copy, even if it flushed only the record.

**No rule of the quorums can refuse it.** In the end X, A and B have the disks and messages of a planned reboot, after which they must serve. The trusted nodes have those of a history in which the first machine lost power, and there the command must work.
Writing no record while the witnesses are down would not help, since they can fail just after the shutdown.

**Change.** The declaration of `--fenced` and `--rebooted` now includes that such an original is never started again. The refusals, the command's help and the runbook say so. That asks more of the operator than commit cc1d362a did, and is a cost of the records.
