# K189: a start on empty mount points marks the intact disks as rolled back

Fixed since by [node admission](node-admission.md): the empty process no longer joins. The rest applies to a node with `rejoin-cluster-id`.

**Found by** an independent model-run test of the operator's procedures. Commit 6a4e5e2 has it too.

**Symptom.** Three of five nodes run for 5 s on empty directories, and then restart on their real ones. All three report `disk_rollback`, and no shard serves. No write is lost.

**Cause.** The empty process flushes under the node's name, and its peers store those flush numbers. The real disk then lacks a witnessed flush, which is true, although no commit depended on it.

**Why it is not fixed.** The empty process would have to withhold its numbers while its replicas have lost state. But it acknowledges entries meanwhile, and under rule B such a reply completes a commit.
With one empty node the entry commits, and with three it does not. Until the commit is announced, that node has received the same entries in both cases, so it cannot know whether its flush mattered.
Withholding would therefore hide the first case, a real rollback. The quorum rules tolerate that for a minority, but beyond one the witnesses are the only evidence, so I did not weaken them. This is by reasoning; no fix was built.

**Changed.** The runbook has the way out, which it had forbidden. Since [K166](k166-zeroed-log-tail.md) it needs `--accept-damage`. In three of three runs on real processes the plain command was refused, and with the flag the balance was served.

**The first steps lost writes.** They assumed that a stopped shard had acknowledged nothing on the empty directories. An independent model-run test restarted all five nodes there in turn, so the shards stopped only at the remount, and 32 of 32 writes were lost.
The runbook now sends such nodes back to the directories under the mount points. With three and with five nodes, two runs each, that lost no write.
