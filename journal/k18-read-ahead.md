# K18 and K19: reading ahead, and cheaper refusals (partly fixed)

This continues [k18-gateway-overload.md](k18-gateway-overload.md), whose independent model-run tests found three open symptoms: an idle proxy refused part of a burst, and both fast streams and fast unary calls ended in timeouts.
All figures are single runs on a shared host, whose speed varied by a factor of two between runs.

## Causes

- The server did not know a request's age. The PING gave a lower bound that restarted with each probe, so one threshold had to be short for an overload and long for a burst. A stream's window of 128 KiB hid its caller's backlog.
- A unary refusal cost 4.5 to 7.5 µs, against 11 µs for a served call: 32% decoding headers, 19% decoding the request, 14% encoding the trailers.
- A reader with a backlog never blocks, so Go polled the network only every 10 ms, for results and writes too.

## Fix

- **Read ahead.** A busy unary connection, and a stream whose messages have a `timeout`, take in up to 4 MiB and date it. Deadlines count from that date. The PING is gone.
- **One rule for both** (`h2server/backlog.go`). A request is refused after two thirds of its timeout, so a burst is served. A backlog that has not shrunk in two intervals is an overload, and the wait is then a sixth of the timeout, at most 400 ms.
  No share of refusals is computed: with the wait pinned, the refusals take what they need, and the remaining CPU time serves calls. `Capture`, `Void` and `Resolve` always get the two thirds.
- **Cheaper refusals**, about 2.5 µs. Short header blocks are decoded into a pooled list, and encoded trailers are cached. The request is not decoded unless a write of its key has ended as unknown in this router.
- **A late unary reader yields** every 2 ms, by waiting for a pipe that is already readable.

Unary `Add`s, of which the proxy is asked for the given rate. Goodput is per second, in thousands.

| Build, each on top of the last | Proxy and five nodes on one CPU, 250,000/s, 1 s | Proxy on its own CPU, 200,000/s: 8 connections, 150 ms | The same: 64 connections, 10 s |
|---|---|---|---|
| Read ahead | 83% timeouts; goodput 0 | Not run | Not run |
| Cheaper refusals | No timeout; 0.5 to 12 | 50% timeouts; 0 to 27 | No timeout; 0 to 50 |
| Yields | No timeout; 0.5 to 12 | 8% timeouts; 17 to 80 | No timeout; 0 to 5 after the first second, with 29% of the CPU time in system calls |
| Fewer small reads, and the routers' new windows | No timeout; 8 to 46 | Up to 0.04% timeouts; 55 to 124 | No timeout; 57 to 167 |

Before, 100,000/s on the shared CPU had 37% timeouts. Through seven nodes on two CPUs, streams at 2.5 times saturation with a timeout of 2 s kept 101% in their worst second, against 26% before this and the routers' changes. Bursts of 20,000 with a timeout of twice their duration now had no refusal in four runs of 80,000 calls.

## The rate at which a server can still refuse

| Interface | Per CPU of the server | Measured as |
|---|---|---|
| Unary gRPC | About 400,000/s | No timeout at that rate, and almost no goodput. At 300,000/s, 63,000 to 142,000/s were served |
| Stream, 100 operations per message | About 800,000/s | What a proxy answered to a sender without a limit, with 25,000/s served. With one or two operations per message it is lower, and was not measured |
| JSON | Unchanged, about 35,000/s | [The earlier benchmark](overload-gateways.md#cost-of-a-refusal). HTTP/1.1 has no such backlog |

A node has the same rates for the share of a CPU that its event loop leaves.

## Failed attempts

- **One interval without shrinking** took the start of a burst of 50,000 for an overload, and refused 45,500 in the test's model.
- **A job that sends as fast as flow control allows** fell from 120,000 to 25,000/s, as with the attempt of a8745e9: it refills the backlog however fast that is refused.
  A stream that has not caught up after 1.5 s and 32 MiB is now served for 30 s. That job then had 94,000 to 117,000/s, with 150,000 to 330,000 refusals/s, against 60,000 before. Closed loops of 10,000, with a pause of 1.5 s, and of 60,000 kept their goodput.
- **1.5 s alone, and yields of unbounded length in streams too,** had 130,000 timeouts with the proxy and seven nodes on one CPU. Two runs with the 32 MiB and bounded yields had none; the two were not measured apart.
- **Yields in streams.** `scenario limit-wallet --interface stream` at 2.5 times, with a timeout of 2 s and the nodes on two CPUs, had 87,000 to 137,000 timeouts and 20 to 28% in the worst second (three runs).
  Without them it had 1,417 and 4,112 timeouts, and 135 and 109%. So only unary readers yield.

## Remains

- **Goodput is below 85% where refusals and service share their CPU time.** A refusal costs a quarter of a served unary call at the proxy, so 2.5 times its capacity leaves about half, and 10 times is beyond the rate above.
- **Streams to a proxy that shares one CPU with seven nodes,** at 2.5 times saturation, had no timeout in five runs of the final code, but their worst seconds were 1, 6, 7, 35 and 56%. The cause of the low ones is not traced.
  The likely one is that the 100 operations of a late stream complete slowly on starved nodes, and still keep those busy.
- **Streams to nodes that are starved of CPU time** have some operations that miss a timeout of 2 s, under 1% in the runs above. The waits in the unread input, the stream's backlog and the router add up, and the results leave late too.
  A caller that then abandons its stream, as `wqkv bench` does, loses the other operations on it.
- A backlog is detected after 0.25 to 0.75 s, and the server then refuses nearly everything until it has caught up. So the worst second is usually the first or second.
- A burst that keeps arriving for that long, or exceeds 4 MiB, looks like an overload. Calls without a deadline have no such refusal.

**Cost.** Up to 4 MiB per busy connection and stream, while three quarters of the callers' buffers are free. A late request that is invalid gets `resource_exhausted` first. A stream under overload waits up to 400 ms where it waited 90.

**Tests.** `TestBurstIsServedWithinItsDeadlines`, `TestOverloadIsRefusedInTimeAndKeepsItsGoodput`, `TestReadAheadIsBoundedAndDatesTheInput`, `TestOnlyAStreamWithTimeoutsReadsBeyondItsWindow`, `TestStreamThatRefillsItsBacklogIsServedAgain`,
`TestShortHeadersAreReadAsByTheFramer`, `TestCachedHeaderBlocksFollowTheTable`, `TestResendOfAnUnknownWriteIsNotRefusedEarly` and `TestYieldRunsTheGoroutinesThatWaitForInput`, each with a mutant. The first two replace the tests of the PING.

## An independent test of the read-ahead

A model-run test sent overloads from grpc-go, grpcio and grpc-js, directly and through nginx and HAProxy, with TLS and grants, gzip and CONTINUATION frames, and read every key back. No refused or denied write was applied, and the race detector reported nothing.
`FuzzHeaderBlocks` compares the short headers with the standard decoder. The test found [K430](k430-reset-of-idle-stream.md), and one fault of this change:

**One expired call got a whole burst refused.** Its expiry counted as an overload of the connection, and the others then waited for at most 400 ms, whatever their timeouts.
Of 40,000 `Add`s with a timeout of 10 s, an idle proxy refused 71 to 11,550 (four runs) if every 1,000th had 20 ms instead, and none without those. A caller that propagates its deadlines sends such calls.
Each doubling of the timeout now has its own monitor (`TestShortTimeoutsGetNoOtherRequestOfABurstRefused`).

## Late streams that did not catch up

A trace of each half second in the proxy showed two causes. The host was busy, and the same CPU time gave 7,000 to 50,000 operations/s, so the counts in the traces are evidence and the goodputs are weak evidence.

| Cause | Trace | Fix |
|---|---|---|
| A late stream starts operations until 64 KiB are active. While the router refuses at once, it never gets there | Of 12,500 late transfers in half a second, about 10,000 were decoded and then refused by the router. The wait stayed at two thirds of the timeout | Each refusal by the router gets the next 32 late operations refused undecoded (`TestLateStreamPassesFewOperationsToARefusingRouter`) |
| A turn was 512 operations, whether they were started or refused undecoded | Some streams were read within 0.4 s, while the others fell behind by 3 s and refused nearly everything | An undecoded refusal counts as an eighth. This has no test of its own |

With the proxy and seven nodes on one CPU, at 2.5 times saturation, the worst seconds were 6, 31 and 38% with both fixes, and 10, 28 and 52% without. No run had a timeout. So no gain in goodput is shown, and the low seconds remain.

- **Turns of 128 started operations** kept all streams on time in one run, but the closed loop's saturation was lower in five of five pairs, by 5 to 58%. They stay at 512.
- **The lower saturation after the routers' node windows** (14,000 to 20,000/s against 38,000 to 49,000, proxy and seven nodes on one CPU) did not repeat. Nine runs each, alternating, gave 10,000 to 36,000/s with the windows and 8,000 to 50,000/s before them; the medians were 25,000 and 27,000.

**Out of reach.**

- **Transfers through streams to the nodes** (`scenario limits 9`, three CPUs) kept 26 to 59% of about 16,000/s in six runs, and had 3,000 to 16,000 timeouts, most of them from the first two seconds. The input waited for under 20 ms on average, so the stream is not late.
  Its 224 connections send messages of about one operation, and reading, refusing and answering those takes about half of the nodes' CPU time: 24% receiving and submitting, 12% writing and 8% reading sockets. Delaying reads and writes to batch them could save at most the last two, and was not tried.
  The timeouts were sent once and got no answer by their deadline: the routers' windows were still open.
- **Transfers through a proxy on one CPU at 120,000/s** (`limits 10`) had over 200,000 timeouts with and without these fixes. With two operations per message, that CPU refused about 130,000/s undecoded and 60,000/s in the router.
  After the first timeouts, up to half of the late operations were decoded because their key had an unknown write, and the generator repeated the operations of its abandoned streams as unary calls.
- **A backlog that arrives in bursts** can shrink in every second interval, and is then not taken for an overload. One trace had 1.5 s without a late request, at waits of up to 660 ms.
