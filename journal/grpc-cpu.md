# The CPU time of a unary gRPC call

## The problem

A unary call costs the servers 39 to 51 µs, depending on the layout. The target is 25 µs, from a floor of 17. **It is missed.**

## Where the time goes

That floor adds the front end to the store's cost at saturation, 5 µs. But a node is never saturated by these callers: grpc-go needs 65 µs per call, so 15 cores of generator reach 235,000/s.
At such rates the store's cost is that of its iterations and flushes, not of its operations. Through the Go client it is 31 µs at 180,000/s and 11 µs at 750,000/s. So **the store alone takes about the whole target** at the rate that the benchmark can offer.

One profile of a node that received 34,000 calls/s, in percent of its CPU time:

| Part | Share |
|---|---|
| Reading HTTP/2 frames, of which header blocks are 11 | 16 |
| Decoding and checking the request, opening the stream | 15 |
| The router: submitting, frames, responses | 22 |
| Encoding and writing the response | 12 |
| The event loop and the flusher | 25 |

That is 13 µs per call in the front end, and no function has more than 4%. A call allocates 1.8 KB, half of it in the framer's decoding of the header block.

## Options

Seven nodes on a quiet 32-vCPU machine, all of them endpoints, with 4,096 calls in flight. Three runs of 3 s; nothing failed.

| Variant | Server µs | Thousand/s | Read p99, ms |
|---|---|---|---|
| None | 51.0, 48.2, 48.2 | 231, 237, 235 | 52, 50, 48 |
| The router paces its frames from 16 calls in flight, instead of 256 | 50.7, 49.5, 48.1 | 227, 230, 231 | 49, 50, 51 |
| A busy node's rounds are 1.2 ms apart | 44.3, 45.4, 45.9 | 246, 243, 237 | 46, 46, 52 |
| Its iterations are 600 µs apart, instead of 200 | 43.8, 43.6, 44.8 | 248, 246, 237 | 45, 46, 48 |
| Rounds 2 ms, iterations 600 µs, the router 1 ms, and 300 µs before each response | 41.0, 40.8, 43.4 | 255, 253, 239 | 39, 39, 44 |

**The embedded router stays off the node's poller.** The guess was that its own loop sends small frames and wakes too often. Pacing that loop removes both, and gained nothing, so a shared poller would only move a fifth of the work onto the event loop.

**The pacing stays**, since it applies to every caller. With the Go client:

| Load and variant | Server µs | Read p50, ms | Write p99, ms |
|---|---|---|---|
| 180,000/s | 30.7, 31.4, 31.2 | 1.2 | 5.8, 8.0, 6.0 |
| Rounds 600 µs apart | 28.2, 28.7, 28.9 | 1.45 | 7.1, 6.1, 7.3 |
| Rounds 1.2 ms apart | 26.7, 26.2, 26.7 | 1.75 | 6.9, 6.7, 7.0 |
| Iterations 400 µs apart | 25.4, 25.2, 25.8 | 1.75 | 7.2, 6.6, 6.6 |
| 750,000/s | 11.1, 10.8, 10.8 | 1.9 | 15.4, 10.2, 10.1 |
| Rounds 1.2 ms apart | 9.5, 9.5, 9.4 | 2.5 | 12.3, 10.9, 11.3 |

Each tenth of the CPU time costs 0.3 to 0.5 ms per read. Pacing rounds, which [gains on small machines](round-pacing.md), is no better here than pacing iterations.

**The framer keeps decoding the header blocks.** The commit "Try decoding header blocks without allocations" does that in 110 lines of its own, and reuses the encoding of a response's two blocks.
It took 55.0, 47.4 and 46.5 µs against 52.2, 49.8 and 49.9, where the host withheld CPU time in the first pair. About 6% is far from the [fifth](interfaces.md#which-special-paths-stay) that pays for more protocol code, so it was reverted.

A first series showed no effect of any variant. `wqkv dev` had removed the experiment's `WQKV_` variables from the nodes' environment.
