# Splitting the replica

## Problem

`Replica` had 53 fields and 174 methods in 25 files. It owned consensus, the store, client requests, checkpoints and
memory policy. The takeover, transfers and consistent snapshots would all have landed in it. A successor was chosen in two places,
the campaign deadline was written in eight, and neither `replica` nor `engine` asserted anything.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the key of a log entry lives | `shard` keeps one hash per unapplied entry, filled when a read or an apply needs it | An opaque tag in each log slot: `replica` would need a tagging callback during log replay, before a node exists, and an entry with two keys would leak into consensus again |
| How results leave `replica` | A small `Application` interface, called synchronously | etcd's `Ready` struct: truncation, step-down and the end of a barrier must be seen in order with the entries, and a queue of them costs a copy per read round |
| The read barrier | An ID per round; `shard` keeps the reads under that ID | A callback per read allocates |
| Who may lead, who is next, who is full | `planner.ComputeShardPolicy`, cached by each replica until a verdict changes | Computing it only on the leader: followers need the same order to stagger their campaigns |
| A follower's progress | `probing`, `replicating`, `sendingSnapshot` | etcd's probe state sends one append at a time. Here a probed member still gets entries, or every election would cost another round trip |

## Stopping a replica

Two cases used to be ignored, and let replicas diverge silently: a committed command that does not decode, and a leader whose entry differs from
a committed one. Both now halt the replica.

A follower counts entries as applied before a background job applies them, so a decoding error inside the job would come too late: a checkpoint
could already claim that index. `shard` therefore decodes an entry when it computes the key hash, before the entry is taken. That costs nothing overall,
because the hash used to be computed twice on a follower (on append and in the job) and is now computed once.

Input from peers, clients and disks is validated, never asserted: a malformed frame must not crash a node. Assertions cover only what the replica's own
code guarantees, at commit, truncation, compaction, apply and each change of role.
