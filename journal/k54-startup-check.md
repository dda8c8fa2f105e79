# K54: `/startupz` passed on a wiped voter, and failed during a drain

**Found** by an independent model-run test of the operator's tools. A wiped, draining node passed with about 800 of its replicas missing, which invites the next wipe.
After a restart of all nodes during a drain, every remaining node failed `/readyz` for a minute, although all shards served.

**Cause.** The check counted the replicas that the map intends for the node. What matters is whether a vote table names it, and a wiped node has no tables.

| Option | Verdict |
|---|---|
| Count only the local tables | A wiped node passes at once |
| Wait a few retransmissions for leaders to address the node | A guess about time. It misses a shard without a leader, such as each one that the wiped node led |
| Ask the other nodes for their tables (chosen) | `GetNodeStatus` has them, in every release |

**Fix** (`server/catch_up.go`). Until its first pass, a node awaits each shard whose newest table names it. It asks its peers, or all nodes if it started without a map.
A shard that has had a leader whose table lacks the node is never awaited, since the joins of a drain follow each other without a gap.
If no table of a shard is known, the map decides; a wiped node also waits for silent nodes if the shard is of its cell.

**Tests.** `TestWipedDrainingNodeStartsUpOnlyWithItsReplicas` fails without the fix. `TestOnlyReplicasOfVoteTablesAreAwaited` has the rule's cases.

**An independent model-run test found two regressions in the first version.** A survey counted only for 0.5 s after its end, so checks with a short timeout and a long period never passed beside a silent peer.
It is now judged when it ends (`TestCheckThatTimesOutStillCompletesTheStartup`). And a wiped node waited for every unknown table, so another cell's outage kept it unready.
It therefore no longer notices that it substitutes in a shard of another cell whose members are all silent; `status --check` fails then.

**Cost.** At most two rounds of status queries a second while a starting node is polled. Its first pass waits up to 2 s for a silent peer.
A node that has just been added can pass before its replicas arrive; `node add` waits for those.
