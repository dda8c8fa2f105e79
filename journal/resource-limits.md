# Nodes at a resource limit, and catch-up in bounded memory

## Problem

A node at its memory or disk limit got no log while the others held a write quorum. That protected its memory and nothing else:

- It kept its votes while it fell behind. With 4 of 9 nodes limited, status showed no shard below its margin.
- After a restart it stayed recovering, because recovery ends with a log entry.
- `Delete` and `Expire` are log entries too, so it could never shrink.

## Decision

**Limited is a health state.** The node already reported the limit in every frame. Its peers now give it the verdict `limited`,
which the planner treats as slow, so votes, the margin, probation and replica moves needed no rules of their own.

**A limited member is updated whenever that does not enlarge it.** Every append reply carries the size of the member's
keys, values and outcomes. The leader sends entries or a snapshot while its own size, plus its unapplied entries, is no larger.
The size counts data and not allocations, so equal replicas report equal sizes. This one rule delivers deletes, expiry and the
no-op that ends recovery. If the leader's state is larger, the member has no room for it by any path.

Voters at a limit still get everything when no write quorum has room, because deletes must commit. Members without votes do not.

Rejected by reasoning, and not built:

| Option | Why not |
|---|---|
| Send only `Delete` and `Expire` | A log has no gaps, and versions are log indexes |
| Let the member drop its data | It lowers the number of copies in a shortage, and the member then counts as having lost state |
| Call the node down | Reads and deletes must continue when most nodes are limited |
| Refuse writes while any member is limited | One small node would stop all its shards |

Three further changes let the node notice the room:

- Only a collection lowers the live heap, and an idle process collects every 2 minutes. A limited node collects every 3 s.
- Checkpoints follow the log's growth, and a limited node's log hardly grows. It now rewrites a checkpoint that is a quarter
  larger than its data, and keeps an eighth of the usual log.
- Limits are checked every 100 ms instead of every second. Rejected Puts added about 200 MiB/s in the run below.

## Measurements

Real processes on 4 cores of a shared machine, 60,000-byte values; each scenario ran twice.

**Memory.** Six nodes, 32 shards, 30 s retention; n6 had `--memory-limit 256MiB` and the others 2 GiB.

| Step | Result |
|---|---|
| 5,000 Puts | All succeeded. n6 was limited at 193 to 195 MiB, with no votes and no leaders |
| 4,000 Deletes | n6 was healthy again within 2 s |
| 60,000 rejected Puts, 256 in flight | About 25,000 were recorded and the rest refused. Peak resident memory was 1,846 to 1,967 MiB of 2,048, and all shards were reported below their margin |
| Wait for the retention | All nodes were healthy and accepted Puts, with no operator action |

n6 peaked at 294 MiB resident, 15% over its limit. The limit is soft: writes admitted before the check still complete.

**Disk.** Seven nodes, 16 shards, a 12 s rebuild delay; a file filled the file system of n7 past `--min-free-disk`. Two seconds later
n7 had no votes. Restarted while limited, it was ready within 2 s. Its 14 replicas moved and every Put succeeded. Within 28 s of the
file's deletion it had its replicas, votes and leaders back.

## Wrong guesses

- **"The retained log is at most 2 MiB, so replaying it is cheap."** A rejected Put of 40 bytes adds up to 64 KiB of state. In the first
  run n6 rose from 278 to 336 MiB resident while outcomes expired, which fits a replay of such Puts before the `Expire` that removed them.
  A replica now compacts its log through a state that was over 2 MiB larger than the present one, so the member gets a snapshot.
  In the second run the rise was from 292 to 294 MiB.
- **A disk hysteresis of 5% of the minimum.** With a minimum near the file system's size, the node never resumed. It is now at most 64 MiB.

## When every node is full

Even placement makes all nodes reach their limits at about the same time. Each handed its shards to those that remained, and the last could hand them
to nobody: it led 122 of 129 shards in one trial and 110 in another, and would have served nearly every read.

A limit now affects leadership only while the shard can still accept new data. A full shard is led by its preferred leader, or by a voter chosen by a hash if that one has no vote.
Seven nodes with 384 MiB each, six replicas, loaded with 40,000-byte values until a Put was refused; one run each:

| | Leaders per node, 15 and 35 s later | Elections | Reweights | Replicas per node |
|---|---|---|---|---|
| Before | 110, 19 and five with none | 1,128 | 174 | 110 or 111 |
| After | 18 or 19 | 720 | 635 | 102 to 125 |

Neither count rose between the two readings. In the second run, replicas also moved to the nodes that filled last, as the policy for slow members prescribes.
That frees nothing when all nodes are alike, and was left. At 5 and 7 replicas the same trial did not stay full, and the leaders were even again after the probation.

**The first version (`8a86ca2`) looped.** It called a shard full if its leader reached no write quorum with capacity. With two of five nodes limited and one link cut, a leader behind the cut
handed the shard to a limited node, which reached such a quorum and handed it back: 166 elections in 42 s. The [independent check](independent-check-first-release.md) found it. The two conditions now exclude each other.
A shard goes to a limited node only if the limited members alone block every write quorum, and leaves it only if a quorum with capacity is reachable. In between, the leader stays.

## Catch-up

A snapshot is useless if the shard writes over 32 MiB during its transfer, and the leader repeated it without end. Retaining more
log only moves the threshold, so the leader applies backpressure: during a repeated transfer it refuses writes over 1 KiB from a backlog
of 16 MiB until the member has caught up, and all writes above 24 MiB. Balance updates therefore continue while large values wait.

The first version did this during every transfer, and failed the test in which a stalled transfer must not block writes. Now the
first transfer is never waited for, and neither is a slow, down or limited member. This was tested in scripted schedules only.

The fix of [K24](k24-catch-up-under-writes.md) replaced the backpressure.

## What remains

- With limited nodes and a cut link together, a leader can refuse Puts although another member reaches a write quorum with capacity.
- A node that is too small for its share loses its replicas, has room, gets them back and is limited again, about once per rebuild
  delay and probation. Placement does not know memory sizes; `--capacity` does that job.
- Deletes are accepted at a limit, and each keeps a small outcome.
