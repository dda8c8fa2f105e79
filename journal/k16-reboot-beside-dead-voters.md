# Shards waited for dead voters after a reboot

**Found by** an independent model-run test of the documented limits. With one of three zones down and 5 replicas, a planned reboot of one more node stopped 5 of 16 shards until `recover trust-disks`.

**Cause.** The two dead members kept their votes, so with the rebooted one they were a write quorum, and rule C had to wait. In one zone a dead member loses its vote. In three, the zone rule forbade that.

**Attempt, withdrawn.** Commit caca5be let the planner ignore the zone rule with 5 or 7 replicas of which f are dead, since the loss of another zone then stops the shard under every table.
On real processes all 16 shards served 6 s after the reboot. But the planner's test harness checks the zone rule on every proposal, and had to be given the same exemption. That weakened an existing check.

Two mistakes on the way. Counting every member that the leader saw as down failed `TestLeadersLeaveSlowLinksWithinThreeSeconds`: behind one slow direction a living zone looks down.
And the exempt table looked like one that has yet to spread over zones, so a rebuild ignored the rule too.

**Second attempt, withdrawn.** Commit ac0969d took one dead vote, and checked the zone rule on the table with that vote put back. An independent model-run review judged its harness weaker too, since an existing seed passed only that way.
An independent model-run test showed the harm: if a second zone died just before the first returned, 0 of 32 keys took a write, which no command could end.

**The two rules exclude each other.** Five replicas in three zones have a zone X with one member. If a zone Z with two is dead, the zone rule for the loss of the third says votes(Z) + votes(X) ≥ W,
which is the condition under which the reboot of X must wait. No table of these members has both, so that wait stays.

**Third attempt, withdrawn.** Commit 1ecf087 gave X a second vote, with R and W at 4 of 6, so that the other two survivors could reboot.
An independent model-run test then started one member of the dead zone and killed X. With only two of five down, 5 of 32 keys took a write, against all before.
A promised margin counts for more than this wait, so the change and its test are reverted. `TestAnyThreeOfFiveMembersCommitAfterZoneOutage` fails with it.

**The read threshold.** Taking a dead member's vote leaves R < W, and the [fence of replaced processes](k3-second-process.md) makes rule C wait if a dead voter and a rebooted one have R.
That would have added a wait in one zone. So while a voter is down, R rises just above those votes (`TestRebootBesideDeadMinorityNeedsNoOperator`).
It costs one more vote change per shard, and with f dead a read needs 3 replicas where 2 sufficed.

## The waits that are necessary

Rule C waits only if the silent voters, those with lost state and a minority M of rebooted members have W votes, or for a write R votes. Two histories then give every running node the same disk, marker and messages:

1. Nothing has happened since the reboot. The brief requires an answer.
2. With W: the silent voters and M were cut off from the rest, committed a write, and M rebooted from earlier images. With R: M's disks are clones, whose originals still answer reads together with the silent voters.

An answer in the first is wrong in the second. So a power loss with a voter still down waits, and so does a node that crashes together with f others, before any vote can move.
That is not proved for the waits [beside stalled voters](k127-power-loss-with-all-voters-up.md), which answer.
Equal votes at 6 replicas would not help: two dead and two old disks have W. A setting that declares disks never rolled back would be `trust-disks` given in advance, and was not added.

## A shutdown record, modeled and dropped

It was [built later](k16-planned-reboot.md), with a rule that refuses step 2 below.

The proof above needs the rebooted member to keep running after its image was taken, which a clean shutdown excludes. So a node could flush a last record that names f *witnesses* per shard.
Its next process would count as verified only in quorums that include them all, under a new lineage. The node and its witnesses are a majority, so one of them has a current disk and knows of any earlier successor.

[An exhaustive model](../internal/core/quorum/restart_model_test.go) judges every quorum by the real rules. Two members restart, are imaged and return from their images, over three commits, while any members are silent.

| Rules | States at 5 replicas, and for two tables of 6 | Result |
|---|---|---|
| Today's, with `trust-disks` | 30,042; 124,582; 93,298 | No loss |
| The record, without `trust-disks` | 636,876; 5,423,050; 6,015,436 | No loss |
| The record, with `trust-disks` | | **One old disk loses a write**, in all three tables |

1. n1 shuts down and names n2 and n3. Its disk is imaged, as is usual while a machine is off.
2. n1 reboots. n2 and n3 are cut off, so the operator runs `trust-disks` on n1, n4 and n5. The word is true, and a write commits.
3. n1 returns from the image, beside n2 and n3 alone. The three serve without the write.

**No other record helps.** At step 3 the three have the same disks and messages as after a planned reboot without step 2. So a design that serves after that reboot must refuse step 2, and that command is the only way out when n2 and n3 never return.
Rule D can fence a flush marker, because it is on one machine. It cannot fence a record, which every image contains. The operator could promise that no image exists, but guarantee 7 would then depend on every backup tool.

| Other design, on paper | Why not |
|---|---|
| The witnesses hand out a one-time token, and the successor is then verified | Step 2 needs no token. And witnesses that lose their disks one after another hand it out twice |
| At SIGTERM, the two other survivors get two votes each, with R = W = 5 of 7 | It risks no answer, and is the refusal of step 2 by other means: if both die before the table returns, three living members have no way out. The third attempt was withdrawn for that |

At 6 and 7 replicas, one reboot or recreated pod beside a dead zone already needs no operator (`TestRebootBesideDeadZoneBlocksNoShard`). What waits is 5 replicas beside a dead zone, and several reboots beside a dead voter.
