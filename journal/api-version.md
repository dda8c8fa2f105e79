# Breaking the API once, behind a cluster setting

**Problem.** Four requests gave wrong results when a caller forgot a field or named the wrong key ([k8-absent-values.md](k8-absent-values.md)), and each equals a documented, correct call.
They must be refused, but the clients of a running cluster can only be changed after its nodes. So an upgraded cluster accepts both forms until its operator sets `api_version=5`, and has to show whether that is safe.

## Where the old forms are decided

Requests arrive as gRPC, JSON or stream operations, at a node or at a proxy, and as frames from compiled Go clients.

| Option | Problem |
|---|---|
| Each frontend checks its own map | Frames need a second check. A proxy's map lags, and its counts would need a reporting call to reach `status` |
| The state machine checks | It would need a log entry for the setting in every shard, and a refusal would cost a commit |
| Refuse every connection of protocol version 4 | It breaks the Go programs that use no old form |
| **The node checks each frame; a frontend marks what only its message shows** | One session flag, and one field of a command that is not encoded |

The last is `daemon/oldapi`. Every request passes a session, because a node's own frontend uses the embedded router. The check costs a new-form request a flag test and two comparisons.

An old Go client encodes a missing amount as a new one encodes `capture_all`, and changing the command would change its fingerprint, so that a resend across the client's upgrade would be refused as reused.
The version of the connection tells them apart instead. An old Go client's `Transfer` with a timeout equals its `Hold`, byte for byte. It opens the hold that its caller asked for, so it stays accepted.

The mark is sent only from protocol version 5 on, since older nodes refuse unknown flags. The counts start then, which is also when the setting can first change.
They count attempts and not calls, and a total cannot show that a form has stopped, so `status` also gives the time since the last one.

## Restored clusters

A restore could copy the source's `api_version`, and take 4 for an old backup. That would leave a cluster accepting ambiguous requests without anyone having chosen it, also years later.
So a restored cluster is new, at 5. Old clients then get an explicit error that names the setting, and the setting can be lowered, which also lets an operator undo a switch that came too early.

## Settings

The settings are fields of the cluster map, which already has an agreed order, reaches every node and client, and is on each node's disk. `settings_table.go` gives each a name, a parser and the protocol version that encodes it;
the Admin calls and the command only list that table. `set` also pushes the map to every node, since gossip alone would let an old form pass just after the command had returned.

A repeated `init` compared all settings with the map's, and would have failed after any change. It now ignores the changeable ones once the map has a second version.

`max_concurrent_moves` replaces the planner's constant of two optional joins for each leading node. A limit for the whole cluster would need a coordinator. The urgent replacement of a slow member keeps its own limit, so a pause cannot hold up writes.
