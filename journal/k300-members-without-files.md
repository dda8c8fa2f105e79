# K300: a member without its archive files counted as recovered

**Found by** an independent model-run test of suspected losses.

**Symptom.** Two members were down while 600 MiB of history was written, and a third was replaced. All three passed `/startupz`, and `wqkv status` showed no shard below its margin. The loss of the other two left most files without a copy.

**Cause.** The margin and `/startupz` looked only at the log. The leader knew which members lacked files, but reported one flag per shard, which only `status --check` read.
That flag had a gap too: a member that catches up through the log took each missed file for one that was added a moment ago, and so counted as complete for 2 s.

**Fix.** The leader reports each member that lacks the archive, by the rule that also releases a former member. The margin, `status --check` with and without `--without`, and `/startupz` read that list.
A member that was down or behind counts again only after it has had every file of an offer from that time. `/startupz` also checks the node's own catalog, which needs no leader and works beside a leader of the previous release.

| Option | Result |
|---|---|
| `/startupz` checks only the local catalog | Not enough: a verified restart serves before it has caught up, and its catalog then lacks the files that it missed |
| Wait for files that no reachable node has | Every member lacks such a file, so one lost file would fail `/readyz` on all of them. Such a file lowers the margin and fails `status --check` instead |
| `/readyz` ignores files | Kubernetes gates its rollouts and its disruption budget on `/readyz`, so it waits at the start too |
| `/readyz` follows later fetches | A drain would take every receiver out of the load balancer. Only `/startupz` follows them |

The shipped startup and liveness probes use `/healthz`, so neither kills a node that fetches.

**Cost.** A node with a new disk is unready until it has its files, at 64 MiB/s. It counts as a failed member in the margin for as long, as all members do for a round trip after a change of the leader. Nothing is added to the path of a request.

**Tests.** `TestNodeWithoutItsArchiveFilesIsNotRecovered`, `TestReturningMemberNeverCountsWithoutTheFilesThatItMissed` and `TestCheckMaintenance`.
