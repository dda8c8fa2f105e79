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

## Refusals of a bulk job on many shards

Two independent model-run tests had up to 0.3% of a bulk job refused at 128 shards on busy nodes, also without a stall and with 6a4e5e2.
In an instrumented build, about 100 of the stream's operations gathered at one slow shard, whose router queue admitted 66 to 96.

**Cause.** Only the stream's own window applied flow control. The router's queue for a shard can be far shorter, and refused on arrival.

**Reverted fix** (6e9319f). An operation without a timeout that finds that queue full returns to the stream's backlog, where it stops the receiver. Each result of its flow allows two more starts.
The router admits what it did before, and no threshold changes. The script's jobs then had no refusal in three runs, against 2,605 to 8,735 in the first job of each run before.

**Rejected.**

- Letting such operations exceed the router's queue, by reasoning: they would displace other callers, and up to 4,000 would gather at the slow shard and be refused after half their timeout.
- A retry of every deferred flow each 20 ms. With 100 streams, goodput was 27 and 35% lower than before. Now only a flow without a started operation is retried by time.

**Its tests** were `TestBulkJobWaitsForCongestedShard`, `TestDeferredFlowStopsReceiverAndPacesItsStarts`.

**Its cost.** An overloaded shard delays the other operations of a stream without timeouts, by up to half the server's timeout per message, and the other shards can idle meanwhile.
The table has three alternating runs of 10 s on a shared machine, in thousands: 128 shards, five nodes on one CPU, a proxy, messages of 1,000 deposits, and a light stream with a timeout beside them.

| Streams | Applied in 10 s, before | After | Refused, before | After | Light stream's refusals of 3, before | After |
|---|---|---|---|---|---|---|
| 1 | 301, 347, 259 | 215, 320, 227 | 19, 0, 3 | None | None | None |
| 16 | 432, 274, 260 | 341, 278, 192 | 870, 796, 644 | None | 0.41, 0.28, 0.38 | 0.02, 0.03, 0.13 |
| 100 | 426, 275, 308 | 433, 284, 259 | 578, 339, 621 | 0, 3, 8 | 1.0, 1.7, 1.3 | 0.3, 0.5, 0.6 |

An operation that waits for half its timeout is still refused, as the manual says. That remained with 100 streams, whose accepted messages alone were about 3 s of work.

**Why it was reverted.** An independent model-run test found two regressions, each in three of three runs. Both are worse than an explicit refusal of a few operations.

- A deferred flow with one transfer to a stopped destination never retried. Its deposits to a healthy, idle shard waited 5 s and were refused, until that transfer timed out.
- `Resolve` queued behind the deferred deposits for 1.7 to 5.7 s, and 3 of 9 were refused. Operations that settle an outcome must pass an overload.

## The fix again, with both regressions addressed

| Regression | Change |
|---|---|
| A deferred flow whose started operations wait for another shard never retried | A deferral ends after 100 ms without a result. That retries only silent flows, so it should not cost the goodput that a retry of all flows every 20 ms did; 100 streams were not measured again |
| `Resolve` queued behind deferred deposits | `Resolve`, `Capture` and `Void` have a flow of their own, as in the router, which never defers them. One in a later message still waits while the receiver is stopped, as behind any bulk job |

The script's first job had 878 refusals of 113,000 before. With the fix, two runs of four jobs had none. `TestDeferralEndsWithoutAResult` covers both changes in virtual time.
