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
could already claim that index. `shard` therefore decodes an entry when it computes the key hash, before the entry is taken. The hash is now computed once on a follower instead of twice,
which was expected to pay for the decoding. It did not: see [the cost](#cost).

Input from peers, clients and disks is validated, never asserted: a malformed frame must not crash a node. Assertions cover only what the replica's own
code guarantees, at commit, truncation, compaction, apply and each change of role.

## Cost

The target was at most 3%, and it is missed. Saturation on one machine, in alternating runs, fell from 2.21 million operations/s at 4.45 µs (2b31e5e) to 1.86 million
at 5.2 µs. The split accounts for 6 to 10%, and the later features for the rest. No one function explains it: the decoding on the event loop is about 4%, and a
larger `Command` and more cache lines per shard are most of the remainder.

| Tried | Result |
|---|---|
| Prefetching the shard's struct | 1 to 2% |
| A shorter path for `Get` | 0.8% |
| Decoding in the background job | 4%; rejected, because a checkpoint could again claim an entry that does not decode |
| Profile-guided optimization | 7.6% fewer instructions in `BenchmarkEventLoops`, but 1.82 and 1.85 million operations/s against 1.87 and 1.82 in the quiet runs of three alternating pairs. Not kept |

Instructions in `BenchmarkEventLoops`, by cachegrind: 8,179 million before, 8,874 after the split, and 9,148 with the later features.

## Second pass

By 8f30b3f `Replica` had 52 fields in one namespace and 203 methods, read health in 21 places and worded the advice for `wqkv recover`.
`Shard` embedded it, so the engine could have proposed or applied an entry without the shard.

| | 8f30b3f | After |
|---|---|---|
| Fields of `Replica`, with promoted ones | 52 | 20, of which 12 are parts; no state was removed |
| Its methods, and the exported ones | 203, 65 | 176, 61 |
| Exported methods of `Shard`, and those that only reach the replica | 81, 57 | 58, 33 |
| Calls of `GetHealth` in `replica` | 21, in 12 files | 7, in `policy.go` |

| Question | Chosen | Rejected, and why |
|---|---|---|
| How the engine reaches the replica | One-line methods of `Shard`, which the compiler inlines | An accessor exposes all methods again. An interface would add an indirect call to each of about five queries per request (not measured) |
| Where quorums are selected | In `planner`, as part of the one cached policy, with the members' verdicts as sets | Leaving it in `replica`, which needed ranks and latencies for it |
| Health in an election | Six questions per node in `policy.go` | The policy covers only members, and a leader or a candidate may have been removed |
| `shardpolicy` | Stays | `replica` and `planner` may not import each other |
| `timeutil` | Stays | Its importers are in every layer and share no other package that it would fit |

A wrong guess: that any read of a member's health could come from the policy. The cache samples the latencies when it is refreshed, so a new reader changes
timeouts. With `isIsolated` and `ListAwaitedVoters` reading the policy, 27 of 48 traces differed, and 4 with only the second. Both ask the node again.

Each step that changed `replica`, `shard` or `engine` after the removal of the embedding left the traces of 48 seeds and the event counts of 500 identical.
Instructions for a million operations of `BenchmarkEventLoops`, by cachegrind, in millions, three runs each:

| Step | Before | After |
|---|---|---|
| No embedding | 9,462 to 9,524 | 9,468 to 9,523 |
| Policy and parts | 9,488 to 9,524 | 9,525 to 9,587 |
| Assertions of `engine` | 9,478 to 9,544 | 9,500 to 9,570 |
