# How archive files reach the replicas

**State.** Built in `internal/core/filesync`. The rules are in [archive.md](../docs/archive.md#archive-files). The options below were compared by argument and by scripted schedules, not by timing, unless a number says otherwise.

## The problem

Outcomes leave the replicated state for [immutable files](archive-files.md), of which a node will have hundreds of gigabytes. The log cannot carry them: merges write 3 to 16 times the data, and a joiner would need hours before it could vote.
But whatever is outside the log loses the log's guarantee. A committed entry is on a write quorum of the *present* table, because no change of the table commits without it. A file was on a write quorum of the table *at its time*, and here votes move within milliseconds of a slow flush.

## Offers and reports are states

| Option | Why not |
|---|---|
| A request and a reply for each step: build, copy, delete | Each needs its own timeout, its own handling of repeats, and an answer to what a new leader or a restarted member has missed |
| Put tasks and reports in the log | An entry for each report, and a disk's content is not replicated state: a rollback would make the log lie about it |
| Each report lists the member's files | 12,000 names for a month of the merchant, several times a second. A bitmap over the catalog is small, but both sides must have the same catalog, which changes while the report travels |
| **One numbered offer per leader, one numbered report per member, each repeated until echoed** | Chosen. A lost message, a new leader and a restart are one case: the numbers differ |

A report says only whether the member has all listed files, all that any reachable node has, or fewer. Under load every member lacks the newest file for a moment, so that ignores files younger than 2 s.
Where safety depends on it, the leader uses a second field instead: the last commit index at which the member had everything.

The first design had one task per shard, with tails and merges taking turns. A merge step on a stalled builder holds that for its timeout of 10 s, which at 100,000 writes/s is 45 MB of tail: above the limit at which the shard refuses writes on a node of 512 MiB. Hence two lanes.

A node limits the tasks that it leads, so that 1,024 shards over their budget do not queue at the builders until they time out. A plain limit would let 16 shards without a quorum stop all others, so a task counts only while it is young.

## Moves

The first rule was that a member leaves once a write quorum of the rest has each of its files. That is not enough, and alone it is also too slow:

- A member that is down is removed regardless. It may return with the last copies, and must not delete them because it finds itself removed.
- A slow member must go within a second, and its substitute must not copy 200 GB for a fault of a minute.

So leaving and deleting are separate. **Deleting protects the data:** a node without the replica keeps and serves its files until the leader releases it, after a round that also proves that the leader is not deposed.
**Leaving protects availability:** a leader can check a write only through members, so a write quorum of them must have the files. A single move of one of six replicas therefore waits for nothing, and only a further move in the same shard can wait for the copy.

A release needs more than a write quorum: every member that is fetching must have finished. A member's claim to have a file means only that no read has failed, and the joiner's copy is the first real read. A schedule deletes the files of all remaining members unnoticed, and the former member restores them.

The request for a release has a second use. A slow member that the map still assigns sends it too, and is never released. While the leader hears it, the substitute takes only new files. When it falls silent, or was wiped, the substitute takes all. No rule needs to know why the member left.

A join used to be cancelled by the first verdict against the joiner. With 36 million outcomes in the state, stalls of 275 to 388 ms did that, and `node replace` took 204 s instead of 8. The state is small now, but a restart of the joiner would still cost the copy and 30 s, so an intended joiner that has answered gets 10 s.

## Deleting

After a restart a node knows only the names on its disk. An unlisted one is an abandoned attempt, or superseded long ago, or a file whose `AddFile` has yet to arrive.

| Option | Why not |
|---|---|
| Delete unlisted files at the start, as for checkpoints | Deletes a copy that an `AddFile` in flight has counted |
| Delete after an hour | A partition can last longer |
| Delete when the catalog would refuse the file's extent | Needs the descriptor, and a replica that is behind also refuses a file from its future |
| **Delete once the commit index of an offer that omits the file is applied** | Chosen. It needs a recovered replica, and an offer to this very process. Each condition has a schedule and a mutant |

## What a second reading found

- **A member deleted superseded files when it applied the merge, before its own log had flushed that.** The cluster was safe, but after a power loss that disk listed files that it no longer had, and a salvage from it alone would have lacked months of keys instead of the last writes.
- **A member forgot the offer while it loaded a state copy,** and the leader, which had its echo, never repeated it. On an idle shard the member then fetched nothing.
- **An isolated node called all its missing files unavailable,** since no reachable node had provided them, and then counted as having every available file. Now some node must have answered, and one success retries all.
- **A builder that had restarted built its task again,** and could report its own file as the offered one. The two differ if a horizon has moved in between.
- **Files that a backup pins were examined on every tick,** and a backup of hours pins thousands. They now wait in a queue of their own.
- The mutant that lets a merge skip an unreadable input first survived: the comparison with the inputs' summaries refused the file. It now removes both checks.

## Limits

- Merges are limited to one per builder, and not in bytes per second.
- A merge stops while one of its inputs is unavailable. Tails still become files, so lookups probe more filters until the file is restored or dropped.
- The planner at first did not compare a shard's files with a joiner's free disk: see [K374](k374-joiner-without-room.md). A joiner stops fetching old files while a 32nd of its archive's size is still free, and stays a member without them. Stopping only at the disk limit would let the rebuild of one node stop the writes on all others.
- A former member's files are deleted only while the shard has a leader.
