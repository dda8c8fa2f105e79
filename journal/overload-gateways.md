# Overload through the stream, unary gRPC, JSON and the proxy

## Problem

The data API had its own limit with a reserve per shard, and relays had another. All connections were one caller of the router, so a light one was refused
beside a heavy one. `BatchGet` and `Scan` shared one reserve, and a stopped shard's reads held the `BatchGet` window. Building errors took 28% of an overloaded server's CPU.

## Decisions

- **One limit.** The router's `MaxInFlight` replaces both: twice `--max-pending-requests` in a node, and 65,536 in a proxy. Each connection or relaying session is a caller.
  HTTP/2's stream limit is above it, or a stopped shard's calls would queue all others in the gRPC library.
- **A refusal is encoded once** per cause and protocol, and the stream's wrapper messages are read and written with `protowire`.
- **Connections take turns** to start requests, on a third of the processors (`h2server/intake.go`).
- **`BatchGet` is refused at its first key, or not at all** unless `MaxInFlight` refuses a whole round. Its window has a share per shard. `Scan` returns a short page before a refusal.

## Cost of a refusal

`go test ./internal/frontend/dataapi -run '^$' -bench Refusal -cpu 1`, on a busy host. CPU µs per operation, client included, in three alternating runs; allocations in brackets.

| | Stream | Unary | JSON |
|---|---|---|---|
| Before | 9.5, 10.9, 12.3 (36) | 15.1, 17.2, 17.3 (50) | 51, 56, 56 (90) |
| Encoded once | 2.6, 5.0, 2.6 (12) | 6.4, 7.6, 4.5 (21) | 30, 29, 25 (30) |
| And `protowire` | 2.9, 2.4, 2.3 (7) | unchanged code | unchanged code |

The last step is within that noise. Eight longer alternating runs gave 3.0 to 4.2 without it, and 1.7 to 2.7 with it.
What remains on the stream is decoding the request (19%), the router (19%) and system calls (10%); for unary calls, parsing frames and HPACK (32%) and encoding the trailers (12%).

A served operation costs about 30 µs here (100,000/s on three CPUs). With refusals at 2.4 µs, one CPU budget allows a goodput of 87% at 2.5 times saturation, and 22% at 10 times;
at 7 µs, 54% and nothing. Spread load does better than that, because batches grow under overload and because the nodes did not read all that was offered.

## Taking turns, by itself

`scenario --mechanisms votes,replicas,hedging --multiples 2.5 --seconds 4`, seven nodes on three CPUs of a quiet machine, three alternating runs. Goodput is in percent of each run's own saturation.

| | Without | With one permit |
|---|---|---|
| Spread by stream | 74, 76, 71 | 101, 105, 113 |
| Its worst second | 56, 63, 69 | 81, 77, 96 |
| Its verdicts | 13, 3, 11 | 0, 5, 1 |
| Its saturation, thousands per second | 91, 107, 118 | 96, 101, 102 |
| One key by stream | 19, 24, 16 | 21, 25, 25 |
| Spread by unary gRPC (the generator reached only 0.8 to 1.3 times) | 96, 84, 74 | 98, 119, 90 |

The cost on a node with many cores was not measured.

## All changes

The same program with all mechanisms, and the nodes on two CPUs (one for unary calls). "Before" is the same commit with these changes reverted. A dash is a run that exceeded its time limit.

| Case | Figure | Before | After |
|---|---|---|---|
| Spread by stream, 1.9 to 2.5 times | Goodput, % | 62, 95, 110 | 105, 103, 133 |
| | Worst second | 48, 71, 85 | 87, 86, 93 |
| | Light client's refusals | 1,392, 1,816, 1,276 | 158, 163, 110 |
| The same, 3.6 to 9.9 times | Goodput, % | 42, -, 136 | 131, 71, 104 |
| | Worst second | 1, -, 113 | 83, 12, 41 |
| Spread by unary gRPC, 1.4 to 1.9 times | Goodput, % | 70, 79, 65 | 112, 73, 104 |
| | Worst second | 47, 68, 44 | 97, 57, 96 |
| | Light client's refusals | 1,303, 1,098, 1,601 | 0, 8, 0 |
| | Its other failures | 213, 335, 340 | 35, 92, 19 |
| One key by stream, 2.5 times | Goodput, % | 20, 14, 12 | 35, 36, 24 |
| | Light client's refusals | 34, 40, 32 | 1, 2, 0 |
| | Its p99, ms | 3,047, 5,014, 3,785 | 565, 496, 504 |
| The same, 8.1 to 8.6 times | Goodput, % | -, -, - | 28, 33, 26 |
| Spread by proxy, asked for 2.5 times | Goodput, % | 58, 14, 36 | 15, 37, 24 |

## Missed targets

- **The excess is not refused within 100 ms.** The p99 of refusals is 0.5 to 5 s, and spread load still times out, the light client's included.
- **One key.** All seven nodes use the same CPU time (33 to 42% of a core each), so the leader gets a seventh of the CPUs while the others refuse. Receiving operations is 41% of the
  profile and the event loops 17%. The Go client, whose refusals cost the nodes nothing, kept 57% in one run.
- **The proxy** shared its CPUs with the generator, which offered only 0.4 to 1.3 times saturation and had seconds with no goodput, before and after. Its profile is flat, with 10% in the router's
  `handleResponse`, and few operations were refused. The likely cause, not tested: the streams' windows stop the generator before the router refuses, and the generator queues without bound.
  So backpressure alone does not keep the goodput of an open loop.
- A stream's window also counts the operations that wait for a stopped shard, so about 4,000 of them block that stream.

Not tried: pausing the reads of a refused connection, and asking the router before decoding.

## Bulk callers

One run each, with 200,000 keys: on a slow cluster (every node at 20% CPU, 100 ms per flush, 50 ms of delay), and on three CPUs beside a generator asked for 600,000 operations/s.
Import, loading the generator's keys, export, backup and restore finished in 5 to 16 s with no change to them. The restore's target was slow in the first case and idle in the second.

A gateway first kept its ten rounds of 1,000 keys for a `BatchGet` of 10,000. That took 2.9 to 4.0 s, and one call of six timed out. With rounds that grow fourfold it takes 1.0 to 2.2 s; the Go client takes 0.2 to 2.5 s.

## Reverted additions

**Reverted.** The rest of this entry was written with code that is not in the product; see [reverted-speed-work.md](reverted-speed-work.md).

[caller-queues.md](caller-queues.md) continues from here.

