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

## Regression: a stall of all shards refused a bulk job

An independent model-run test of the fix paused three of five nodes for 2 s. Of 400,000 deposits without a timeout, 80,000 to 310,000 were refused; 6a4e5e2 refused none.
Stalled flows never stopped the receiver, even if all were stalled.

**Fix** (`blockReceiver`). If the stalled flows' backlog is full, and no flow has answered since the first of them stalled, a message without a timeout is queued whole and stops the receiver.
That ends when the stalled flows have recovered, when a flow that never stalled answers, or half a timeout after the stall began, when queued operations expire anyway.
The same job then had no refusal in three runs, against 310,281 before. Beside one stopped shard, the slowest healthy read still took 0.94 s.

**Rejected by reasoning.**

- Blocking after each second without an answer: beside a stopped shard, infrequent healthy operations would wait again and again.
- Ending the block at the first answer: shards recover one by one, and the later ones would refuse their part of the job.

**Test.** `TestStallOfAllShardsBlocksABulkJob`, in virtual time.

**Cost.** Once per stall, a healthy operation behind megabytes of operations of stopped shards can wait for half of the server's timeout (2.5 s by default) instead of 1 s.
The backlog can exceed its limit by one message. A stall of over half the timeout still refuses the job's excess.

## Open: refusals of a bulk job on many shards

Two independent model-run tests had up to 0.3% of a bulk job refused at 128 shards on busy nodes, also without a stall and with 6a4e5e2.
In an instrumented build, about 100 of the stream's operations gathered at one slow shard, whose router queue admitted 66 to 96. No fix was tried: three other changes of overload thresholds had just been reverted for worse effects.
