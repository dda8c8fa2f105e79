# K423: the reserves of the shards' tails together exceed the memory

**Found** by an independent model-run test of the fix of [K341](k341-oversized-tails.md).

**How it showed.** Five nodes with 128 shards and a `memory-limit` of 256 MiB were at the disk limit, and received keyed `Delete`s.
The tails reached 160 MiB and the live heap 263 MiB, and a further `Delete` still applied.

**Cause.** Each shard had its own reserve for each kind of tail, a 16th of `memory-limit`, and nothing bounded the sum.

**Options.**

| Option | Why not |
|---|---|
| Divide the reserve by the number of shards | A busy shard of a healthy cluster would refuse captures |
| Refuse deletes whenever the heap is at its limit | Deletes are the remedy for that limit |
| One threshold for all requests | A cleanup job would stop the captures, and the deletes that free space |

**Fix.** Only the leader's admission changes, and only while no write quorum of the shard has room. The leader then compares its node's tails, with the frozen ones, with `MaxNodeTailBytes`, a quarter of `memory-limit`.

- From half of it, the leader refuses an `UpdateAccount`, or the `Delete` of a missing key or of a value below 256 bytes, that would add a record.
- From all of it, each shard acts as if it had used its own reserve.

The same load now stops at tails of 32 MiB and a live heap of 65 MiB.

**Cost.** Limited nodes that can save no file refuse these requests earlier. A shard with room pays a few comparisons for each `Delete` or closing.

**Limits.** A leader knows only its own node's sum, as of the last tick, so a follower with a smaller `memory-limit` or more shards can exceed its share.
The quarter is not set aside: a node whose keys nearly fill 75% of its memory when its disk fills can still pass the limit.

**Tests.** `node_tail_reserve_test.go` in package `engine`, with two mutants.
