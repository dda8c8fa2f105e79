# K165: the upgrade test awaited a suppressed return

**Found** by CI, once, on overloaded CPUs. In `TestUpgradeFromReleasedCommitFailsNoOperation/8f30b3f`, the wiped n7 answered "1 replicas have not arrived" for 60 s.
It had been replaced in one shard for being slow. It ran 8f30b3f, as did that shard's leader for the last 48 s.

**Cause.** The test expected what 8f30b3f does not do. A wiped node with a released binary awaits every replica that the map intends for it, until the replica or a notice of its removal arrives.
Leaders repeat that notice only since 6a4e5e2 ([damping](damping.md)). Reproduced with 7 processes and 5 replicas, by delaying n7's network until it was replaced, and then wiping it (one run each):

| Leaders | n7 after the wipe | Replacements | `/startupz` passed after |
|---|---|---|---|
| 8f30b3f | 8f30b3f | 0 | 1 s |
| 8f30b3f | 8f30b3f | 1 | 18 s: probation |
| 8f30b3f | 8f30b3f | 2 | 278 s: suppression |
| 8f30b3f | current | 2 | 1 s |
| 6a4e5e2 | 8f30b3f | 2 | 2 s |
| current | 8f30b3f | 1 | 1 s |
| current | 6a4e5e2 | 2 | 2 s |

For the first 12 s of the failure the leader was a current one that had restarted since the replacement. By reading: it has forgotten the replacement, so it sends no notice, but it suppresses nothing either.

**Fix**, in the test only. After a start with a released binary, `checkReleasedReadiness` also accepts a node that awaits no more replicas than there are shards that have replaced it under a leader of 8f30b3f.
Every shard must serve, and the node must be ready in every table that names it. So the test no longer requires that an 8f30b3f leader takes a released node back. No current node or leader is exempt.

**Checks.** A directed test with two replacements failed with the old wait, with the message from CI, and passed with the new one. It is not in the suite, since it depends on real probations.
With `repeatRemovals` disabled in current leaders, the new check still refuses the node.

**The same wait elsewhere.** `TestDeathDuringRaiseKeepsRollback` has no node that could substitute. The rollback in `test/independent` wipes no disk, and is unchanged.

**Failed attempts.** With 6 replicas, one or two slow nodes are not replaced. A first version of the check also exempted current leaders that report a suppression, which would have hidden a missing notice.

## A node of 8f30b3f kept judging itself slow

Among newer peers, a node of 8f30b3f often went on with "repeated stalls" after its fault had ended: slow for 4.3 s, healthy for 0.25 s, and unready throughout. The CI log has about that period for n7.
When a suspicion changes, that release sets its next tick to time 0, and then takes its whole uptime for a stall. A traced build showed one such stall at each change of its own verdict, which sustains the cycle.
Since 6a4e5e2 the deadline is at least the present time. The cycle appeared with peers of 6a4e5e2 too, and in none of the runs with peers of 8f30b3f, perhaps because their own false stalls raise the reference.

The documented rolling upgrade of 7 nodes shows it without any fault, since each restart changes two suspicions. That guess about the reference was right.

**Fix.** To a peer of protocol version 2, a node reports the share of stalls that 8f30b3f would measure: its real ones, and one for each change of a suspicion. Other peers get the real share, and the header is unchanged.
One run each on real processes, unless stated:

| Case | dedad21 | Fixed | Only 8f30b3f |
|---|---|---|---|
| Longest step of the upgrade, until `status --check` passes | 27 s; over 40 s | 0.6 to 0.9 s in 3 runs | 0.5 s; 0.6 s |
| The last old node is unready | 32 s; 82 s, to the end | Never | Never |
| It is unready after 6 s of real stalls, which both builds find | 50 s, to the end | 7 s | |

**Rejected.** The highest share for such peers: they would find no real stall. The adjusted share for all peers of a version 2 cluster: current nodes would find theirs later.

**Tests.** `TestRollingRestartMakesNoVersion2NodeSlow`, whose control without the adjustment turns slow, and `TestRealStallsOfVersion2NodeAreFoundAndEnd`. Both imitate the old measurement in virtual time.

**Cost.** A node of 8f30b3f finds its real stalls only as well as among its own release. Peers of 6a4e5e2 or dedad21 still start the cycle, and the wait of a wiped node under a leader of 8f30b3f remains: both are released code.

## Not reproduced: `node replace` took over 50 s under leaders of 6a4e5e2

An independent model-run test reported it without a script. With 7 nodes and 128 shards, 8 runs with old leaders took 6 to 12 s: with either binary on the new node, and a live, dead or slow old node, or a rolling upgrade meanwhile.
If the new node crashed for 3 s during the moves, the command took 33 s with only old nodes, mixed ones and only current ones alike. That is the 30 s for which a leader defers a canceled join.
An old leader also has [K126](k126-replace-waits-for-suppression.md), which would explain the report. It plans its shard's moves alone, so only its upgrade helps.
