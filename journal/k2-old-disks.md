# Rolled-back disks lost acknowledged writes

**Found by** an independent model-run test of the documented limits. In both cases the voters that remember the write are silent, and no reachable witness saw it.

## One disk that ran elsewhere

n1's disk runs on a second machine, acknowledges writes, and returns to the first as it left it. That machine's flush marker verified it, so rule C counted it: 6 of 6 writes were lost.

**Cause.** A marker knows only its own machine's processes.

**Fix.** Consecutive processes that each start on the verified disk of the one before share a *lineage ID*, which is in the marker. The
[entry that names an incarnation](k3-second-process.md) has it too. A coordinator does not count a replica as verified if it lacks an entry of another lineage for its node,
and a verified replica that receives one has lost state.

Two simpler rules failed on paper:

- "Unverified if its log lacks the newest entry for its node" also hits a process that is killed before it flushes its own recovery entry. A crash loop beside two dead voters would have needed the operator.
- The coordinator's check alone ends once the replica has received that entry, but not yet the writes after it.

`recover trust-disks` must override the check, since a rebooted disk may lack an entry of the lineage before. So replies have a flag for the operator's word, which lasts for one recovery.

Seed 3025600 found a false mark during the raise. A replica that lacks the new map sends no lineage, its entry had 0, and its next process took that for another machine.
I had seen the case and dismissed it as rare. An unknown lineage now raises no doubt, as at version 3.

## Two disks across a reboot

n1 and n2 return from older images while n3 is paused: 16 of 16 reads were stale.

**Cause.** Rule C allowed for one old disk among the unverified ones.

**Fix.** It allows for the largest minority of the table's members, and takes those with the most votes. This needs no new version.

**Cost.** After a power loss of all nodes, a shard with one dead voter now usually waits for it or for `recover trust-disks`; the error and `status` name both. No rule can avoid that:
(1) a power loss at the time of the images, after which n3 stays dead, and (2) the rollback leave the other four with equal disks and markers.
The wait is exactly the cases in which the silent voters and a minority of unverified ones could have committed alone. So it does not follow process restarts,
one reboot beside one dead voter of five, or a power loss after the dead member has lost its vote.

Two tests expected progress after a power loss beside one dead voter. They now expect the refusal, and full recovery once it returns.

The first version [also waited for voters that had returned](k127-power-loss-with-all-voters-up.md). One case [needed a second fix](k128-trusted-disk-returns.md).

## Tests

`engine/second_machine_test.go`, `replica/incarnation_test.go`, `log_sharing_test.go`, `observation_test.go`, their mutants, and the simulator's faults in `extended_faults.go`.
Those run on every fifth seed from 10,000 on, so that the other seeds keep their scenarios.
