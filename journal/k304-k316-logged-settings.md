# K304, K316: a shard misses a setting, or an older map undoes it

**Found** by a model-run review of the design, and shown on real processes by an independent model-run test.

**How it showed.**

- A shard that was cut off during `history_retention=off` and the following `720h` kept the history that was to be deleted.
- A later leader that had only the map with `off` deleted ten changes that had been recorded after history was on again.
- After a rollback of the map, a shard ignored every new `history_retention`, because its log named a higher version of the map.
- `settings set read_only=true` succeeded while a cell that was cut off accepted 10 of 10 writes.

**Cause.** Only `history_retention` was logged, and only when its value differed. Every other setting came from the leader's map, whatever its age.
So a leader that returned with an older map also ended `read_only`, and expired outcomes by an earlier, shorter retention. The command only logged the errors of its push of the map.

**Options.**

| Option | Why not |
|---|---|
| The command waits for every node | One dead node would block `rebuild_delay`, which is the setting for that case |
| It waits until the nodes without the map are no quorum of any shard | One of them can still be elected. This remains the rule below protocol version 6 |
| A leader refuses writes once it hears of a newer map | A leader that cannot fetch the map stops its shard |
| Shards log the map's version | Each change of membership would cost an entry in every shard |

**Fix.** The map has a *revision* of the settings that shards act on, and the revision of the last `off`. A leader logs each new revision as a `SetSettings`, before any write.
It acts on the newer of its map and its log, unapplied entries included. A shard whose revision is below that of the last `off` restarts its history.
The map also has the lengthened `history_retention` that has deleted the most, with the time of its end. A shard that never had it applies it once, up to that end.
A wrong wall clock can then remove at most what that retention would if it were still in effect. Outcomes need no such step: one that outlives a missed retention only answers a resend.
`settings set` polls the leaders until each has the map and has applied its settings, and until a write quorum of each shard has the map, since `rebuild_delay` and `max_concurrent_moves` are not logged. It otherwise fails with the nodes' names.

A node that leads a shard with newer settings than its map reads the committed map. If that lacks them too, it was rolled back, and the node commits them again, with the longer of each retention.
The command repeats its change until the confirmed map has it, so such a repair cannot replace it unnoticed.
The repair does not repeat a lost `off`. A shard that never logged it keeps its history, without a gap, since the rollback may have been meant to save that.

**Cost.** One entry per shard and change, a section in each checkpoint, and a few numbers in the map, all from protocol version 6. The command takes at least one round of status queries, and fails while any shard has no quorum.
A write compares two revisions.

**Tests.** `logged_settings_test.go` in package `engine`, and `TestSettingsAreConfirmedOnlyByLeadersThatCommittedThem`.
The simulator requires that a shard which passes an `off` has no history, and that no new write applies behind a logged `read_only`.
