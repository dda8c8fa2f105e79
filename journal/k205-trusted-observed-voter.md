# K205: two old disks hide writes beside a trusted voter that was stalled (open)

**Found by** a model-run reading of the [rule for observed voters](k127-power-loss-with-all-voters-up.md), whose journal named the limit. On real processes 16 of 16 reads missed an acknowledged write, and none without the stall.

**How it shows.**

1. The disk of n5 stalls. n2 and n3 start on second machines, and the first ones stay on. Writes commit on n1 to n4, with n5 observed.
2. All five stop, and n5 reboots. The operator runs `recover trust-disks --rebooted`, which only n5 answers. Its disk is current.
3. The first machines of n2 and n3 return with their disks and flush markers, and serve with n5.

The runbook's step to power off the originals prevents it. That step and the command's refusal now name every cloned or moved node of the cluster.

**Cause.** The commit relies on n5 staying unverified until it has the entries that name the second machines. The operator's word ends that.

**No node can decide it later.** n5 has no record of step 1: its disk was stalled, and its marker is gone. At step 3 the three have the state of a history without step 1, in which they must serve. Only step 1 can wait.

**Failed attempt.** Rule C allowed for a minority of old disks also beside an observed voter. Step 1 then waits, and nothing is lost. But identical clones look like reboots, so K127 returns whole:
a power loss or two reboots beside one stalled, full or failed disk stop the shard, and eight tests of that fail. The operator would end each such outage with `trust-disks`, which risks more. It was not kept.

**Not built.** A node that knows that its disk has changed machines could say so in a new flag, and count as possibly old even then. That leaves identical clones, and restores the wait for containers whose identifiers change.

**Test.** `test/knownissues/trusted_stalled_voter_admits_two_old_disks.py`, expected to fail.
