# Review of the code outside the simulator

## Problem

The simulator runs the engine only. `poll`, `transport`, `fault`, `node`, `router`, `h2server`, the data path of `server` and
`client` were read by a model that had not written them, for wrong answers, wrong error classes, crashes, deadlocks,
races, borrowed buffers, leaks, unbounded memory and skipped role checks. Of the admin handlers, only routing, roles,
forwarding and export were read.

No wrong answer, wrong error class or skipped role check was found. The defects were in resource bounds and liveness.

## Defects

Each was reproduced before its fix.

| # | Defect | Evidence | Fix |
|---|---|---|---|
| 1 | `BatchGet` and `Scan` responses were bounded only by the request count | A second large response was accepted while the first was unread | A budget of 128 MiB, charged as each value arrives |
| 2 | A caller that stopped reading or writing held its response and its admission slot forever | HTTP/1 and HTTP/2 requests were open after 60 s | A deadline of the request timeout plus 30 s; a sweep of unary calls every 30 s |
| 3 | An idle HTTP/2 connection whose peer did not read was never closed | Open after 600 idle timeouts | A write deadline with the idle GOAWAY |
| 4 | The declared size of a gRPC message was allocated at once | 2,048 bodies of 5 bytes held 257 MiB | Allocate at most 8 times the bytes received |
| 5 | The event loop decoded a client frame of any request count without a pause | One 32 MiB frame of invalid requests stalled it for 4.4 s | 32,768 requests per frame, in node and router: 0.16 s |
| 6 | Every concurrent status call ran in the same iteration, and `/readyz` needs no credential | 100 callers queued 100 calls | One call per iteration |
| 7 | Peer frames were dropped with no connection reset: full inbox, full send queue, or a short injected drop. Replicas repeat some messages only after a reset, and the simulator always gives one | No new connection after a loss | The mesh replaces a connection with a gap at its next tick |
| 8 | An injected network delay, of up to 24 h, blocked shutdown for its duration | 15.0 s with a delay of 15 s | `Conn.Close` closes an attached socket itself |
| 9 | A closed socket still reported its backlog | The new tests of `poll` | Reset the count |
| 10 | The router could livelock among former members. They redirect at once, with members from different times, and were preferred to current members that were slow or not yet dialed | `TestStaleMapsWithSlowSystemShard` failed now and then: 6,222 attempts in 60 s. The reading had missed it | A node without a replica is skipped for 250 ms; 19 of 19 runs then passed. A unit test found a second cycle, through the presumed leader, which now skips it too |

For defect 1, reserving the worst case before each read was rejected without a measurement: 1,000 keys would reserve 64 MiB, so
two batches of small values would fill the budget. Waiting for the budget was rejected because partial responses would deadlock.
The first 64 KiB of a response are not charged, so large responses cannot cause the refusal of small ones.

**A wrong measurement.** Defect 5 first measured 6 to 150 ms. The tests of `node` did not wrap their listener for the poller, so
accepted connections took the goroutine path, which the server does not use on Linux. They now do.

## Checked and found correct

- Every attempt of a write is in flight, refused, or has made the call uncertain, through relays, shed responses, closed
  connections and shutdown. HTTP/2 sends `REFUSED_STREAM`, or names a lower stream in GOAWAY, only for a request that never ran.
- The gRPC fast path caches its decision by authority and path. Requests with `Origin`, `Sec-Fetch-Site` or `Host` bypass
  the cache, and the role is constant per connection.
- `crypto/tls` resumes a partial record after `ErrWouldBlock`, down to one byte per read. No wake-up is lost, and no
  descriptor is used after its close. CONTINUATION frames and oversized header lists behave as RFC 9113 requires.

## Not fixed

- Connections are not counted, and authenticated callers are not rate limited. A session can hold 32 MiB of input and 64 MiB of
  output, and a stream of invalid requests still takes event loop time.
- Request bodies (1 MiB each), `Get` responses (64 KiB each) and the pages of a `Scan` in progress are bounded by count and
  time, and are not charged to the budget.

## Test changes made after failures

| Change | Verdict | Action |
|---|---|---|
| Catch-up requires readiness only under paced writes | Justified while the replica is slow: converging would need the shard to slow down to it, which promise 5 excludes. But it was weaker than before: no readiness under unpaced writes at all, and the disk was measured only at the end | The test also ends the delay under unpaced writes and requires readiness, and it checks the peak disk use. It passes: peaks of 40 MiB on disk and 139 MiB of memory |
| The old half of a joint table exempts a round from progress | Correct in itself, since promise 5 makes both tables current. The exemption was far wider than the promise: any replica's table, even a stale one or the system shard's, exempted all shards, and slow or restarted nodes counted as failed | Only a stalled data shard is exempt, by its newest table, and only with two or more failed nodes. Slow nodes count as responsive, and so do restarted ones unless the round has a partial partition |
| The damping test uses the default rebuild delay | Correct: the target is for the defaults, and the limit, periods and load were unchanged. It covered only six replicas, and the 20 s case ran for 280 s | Five and seven replicas, a period of 17 s and the full 5 minutes were added. One sweep of 14 periods from 0.5 to 30 s, 3 replica counts and 2 kinds of delay passed |

With the final exemption, two runs of 80 s with 5 and 7 replicas, each round starting with a restart or a delay, passed 72 rounds.
Two rounds exempted 4 of 8 shards. Five rounds that combined a restart with cut links made progress after 5.1 to 5.3 s; the old
check could exempt such a round at 5 s. With a rebuild delay below the slow interval the damping bound does not
hold; [simulator.md](simulator.md) has that case.

## Second review

A model read the product code of the protocol, the state machine, storage, the node, the router, the clients, the admin handlers, backup and bulk data again.
It found no wrong answer on the data path and no lost write.

**`wqkv shard reweight` could confirm a change that never committed.** The leader waited until its table's epoch had passed the proposed one. If it was
cut off after proposing, its successor discarded the entry and reused the epoch, and a second change then looked like proof. Now a later epoch counts
only in the same term; otherwise the committed table must be the requested one, or the server retries at the new leader.
`TestReweightThatALaterLeaderDiscardsIsNotConfirmed` failed in 3 of 3 runs before the fix.
