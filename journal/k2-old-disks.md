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

## Two disks across a reboot

n1 and n2 return from older images while n3 is paused: 16 of 16 reads were stale.

**Cause.** Rule C allowed for one old disk among the unverified ones.

**Fix.** It allows for the largest minority of the table's members, and takes those with the most votes. This needs no new version.

**Cost.** After a power loss of all nodes, a shard with one dead voter now usually waits for it or for `recover trust-disks`; the error and `status` name both. No rule can avoid that:
(1) a power loss at the time of the images, after which n3 stays dead, and (2) the rollback leave the other four with equal disks and markers.
The wait is exactly the cases in which the silent voters and a minority of unverified ones could have committed alone. So it does not follow process restarts,
one reboot beside one dead voter of five, or a power loss after the dead member has lost its vote.

Three tests expected progress after a power loss beside one absent voter. They now expect the refusal, or keep only one disk unverified.

## What an independent model-run test of the fix found

**A cut link after a power loss.** With all five nodes back, an election needs every vote. If n1 had the longest log and did not reach n2, it could not win and refused everyone else: 2 of 10 shards stopped.
Now a voter that waits for a silent one attaches the missing entries to its refusal of a pre-vote. The candidate takes them only if they extend its log. Truncating for a voter, or a state copy from one, was not attempted,
so the wait remains if every member that reaches all voters has a conflicting or compacted tail. It also remains beside a stalled disk, whose vote needs a flush; `status` now mentions disks and links.
That wait is probably not necessary. A stalled voter could send its vote and its acknowledgements unflushed too, to count only against the second old disk. That is a new kind of evidence in elections and commits, and was not built.

**A truthful `trust-disks`.** n1 moves to a second machine beside two dead nodes, the operator vouches for it, and later the old disk returns to the first machine while the other two are silent. The writes are lost.
No running node has seen the second machine, so all three have exactly the state of a process restart beside two dead voters, which must serve. The runbook now has the former machine rebooted first, which clears its marker.

## Tests

`engine/second_machine_test.go`, `replica/incarnation_test.go`, their mutants, and the simulator's faults "second machine" and "last copies hidden on several disks".
Those run on every fifth seed from 10,000 on, so that the other seeds keep their scenarios.
