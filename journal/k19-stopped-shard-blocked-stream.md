# K19: a stopped shard blocked a whole stream

**Found** in a measurement of overload, and reproduced by an independent model-run test: beside 2,000 reads/s of a stopped shard, 1,039 of 1,200 healthy reads took over 5 s.

**Cause.** The stream stopped reading when its one window was full, and a stopped shard's operations kept their shares until their timeout.

**Fix** (`stream_window.go`). Each shard's reads, and its writes, are a flow with a share of the window and a queue. A flow without an answer for 1 s is stalled: it no longer
counts against the others, and never stops the receiver. Stalled flows queue up to 4 MiB, and the rest is refused. The slowest healthy read then took 0.93 s.
Refusals pass through the router, so a resend of a write that ended as `unknown` stays `unknown`.

**Rejected by reasoning.**

- Refusing everything beyond a shard's share at once: one message of 10,000 deposits to a healthy account would lose most of them.
- A share per shard without the stall: with large values or many stopped shards, the shares add up to the whole window.
- Reading ahead of a responsive shard for messages without a `timeout`: their timeouts would start early, and a bulk job on slow disks would fail.

**Tests.** `TestStoppedShardBlocksNoOtherOnAStream`; `TestStoppedShardsDelayAStreamOnlyBriefly` in virtual time, also with 300 stopped shards and with large values.

**Cost.** Healthy operations can wait about a second at the onset, or two with large values. A queued operation is decoded twice. The backlog is charged to the connection, and shrinks once a quarter of the callers' buffers is used.

## Open regression: a stall of all shards refuses a bulk job

An independent model-run test of the fix paused three of five nodes for 2 s. Of 400,000 deposits without a timeout, 80,000 to 310,000 were refused; 6a4e5e2 refused none.
Stalled flows never stop the receiver, even if all are stalled. Blocking while no flow answers was considered but not tried: a healthy shard's operation behind a full backlog would wait again, which is the original bug.
