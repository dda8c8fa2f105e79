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

## Open: a node of 8f30b3f can keep judging itself slow

Among newer peers, a node of 8f30b3f often went on with "repeated stalls" after its fault had ended: slow for 4.3 s, healthy for 0.25 s, and unready throughout. The CI log has about that period for n7.
When a suspicion changes, that release sets its next tick to time 0, and then takes its whole uptime for a stall. A traced build showed one such stall at each change of its own verdict, which sustains the cycle.
Since 6a4e5e2 the deadline is at least the present time. The cycle appeared with peers of 6a4e5e2 too, and in none of the runs with peers of 8f30b3f, perhaps because their own false stalls raise the reference.

A restart or upgrade of the node ends it. With two such nodes in a shard of six, `status --check` passes only in their healthy moments, which slows an upgrade, and with three it could time the test out. That has not been seen.
