# The speed of the public interfaces

## Problem

Plain gRPC had to reach twice etcd's throughput. It reached 0.9 to 1.0 times, at 190 to 210 µs of server CPU per
operation, where the framed protocol costs 5 to 6. The handlers were a fifth of the profile; the rest was net/http's
HTTP/2 server, which hands each frame between goroutines and writes each response in several pieces.

All figures are from 32-core AMD EPYC machines. "Busy" marks those taken beside other work, where only CPU per
operation and large ratios mean anything.

## Which HTTP/2 server

`go test -run '^$' -bench Echo -cpu 3 ./internal/h2server`: an empty unary call with a deadline, 128 at a time on one
connection, from a client that writes raw frames. CPU includes that client. Three runs.

| Server | CPU µs per call | Allocations |
|---|---|---|
| net/http and connect | 132, 118, 118 | 87 |
| grpc-go | 35, 32, 30 | 60 |
| grpc-go with 256 stream workers and static windows (no BDP pings) | 39, 36, 31 | 60 |
| `internal/h2server` | 9.8, 10.3, 8.2 | 17 |

Stream workers and static windows were expected to help grpc-go and did not.

grpc-go was the first plan, and was measured only in this benchmark. It takes whole connections, so the port would
have to classify a connection by its first request. But a proxy, or one Go `http.Client`, sends gRPC and JSON on the
same HTTP/2 connection, and grpc-go refuses the JSON. Admin, health, reflection, the roles and the browser guard would
each need a second form. Its `ServeHTTP` mode avoids that and keeps net/http's server, which is the cost.

So `internal/h2server` holds the connection state, on the framer and HPACK of `golang.org/x/net/http2`, as grpc-go does.
A plain gRPC `Get`, `Put`, `Delete` or `Add` goes from the frame reader to `Router.Submit`, and the router's callback
appends the response to the connection's output: no goroutine, context or timer per call, and one write for all
responses that are ready. Everything else, every refusal by role or origin included, goes to the one `http.Handler`.
Each method is defined once, in `internal/server/key_method.go`.

The price is about 1,100 lines of protocol code that we maintain, flow control and the bounds on resets and unread
output included. h2spec 2.2.1 passes 135 of 145 cases and skips one. Of the nine others, six expect an error for a frame on
a closed or skipped stream, which we discard; two concern priorities, which RFC 9113 deprecates; one sends an invalid
preface, which the port answers as HTTP/1.1. No conforming client sends any of these frames, so they stay.

Real clients met two faults that h2spec does not test. `Expect: 100-continue` got no answer, which cost curl a second. And when a
refusal preceded the end of its request, the `RST_STREAM` after it made curl 7.88 report a framing error instead of the message.
Only delaying the reset was worse: curl hung on 9 of 80 small refused requests. Holding back `END_STREAM` until the request
ends, for at most 250 ms, gave 120 of 120. gRPC responses end in trailers and are not held back; grpcurl read them directly and through nginx 1.22.

vtprotobuf was not tried: decoding and validating a request was under 6% of a node's profile.

## Against etcd

`go run -C bench .`: five replicas on 3 CPUs each, 2,048 operations in flight, grpc-go clients with two connections
per node on both sides. Three alternating runs of 7 s.

| | ops/s | Server CPU µs/op |
|---|---|---|
| etcd | 59,300, 64,200, 76,500 | 174, 168, 149 |
| gRPC on net/http | 58,600, 61,900, 69,000 | 213, 209, 192 |
| gRPC on `h2server` | 134,600, 119,400, 154,000 | 57, 60, 54 |
| Go client | 511,000, 528,800, 611,200 | 5.9, 5.6, 4.6 |

The load generator first used connect on net/http, which made the comparison unfair to us; it now uses grpc-go.
After the change the nodes used only about half of their 15 CPUs, so the generator was the limit.
With a small heap, grpc-go's garbage kept its collector running. A 256 MiB ballast in the generator, for both systems,
gave this in three runs of 6 s. The event loop was tuned between the two tables, so the gain is not the ballast's alone.

| | ops/s | Server CPU µs/op | Read p99, ms | Write p99, ms |
|---|---|---|---|---|
| etcd | 69,100, 75,200, 78,100 | 163, 154, 151 | 57 to 59 | 86 to 90 |
| wqkv, plain gRPC | 220,100, 241,900, 248,900 | 42, 41, 40 | 18 to 20 | 31 to 35 |

That is 3.2 times etcd. The nodes still use only 10 of 15 CPUs. Of the 40 µs, the echo benchmark explains at most 10 and
the framed path 6. The rest is not attributed. The likely cause is small frames: a node's router spreads its share
of the calls over five nodes, and system calls lead the profile.

## Each interface, on small and large inputs

`DURATION=3s bench/run-interfaces.sh`: seven nodes, closed loop, one run each. No operation failed, and all were verified.

| Calls per second (server CPU µs per call) | Go client | gRPC | JSON |
|---|---|---|---|
| `wallet` | 458,000 (8.8) | 133,000 (51) | 47,000 (170) |
| Values of 1 KiB | 239,000 (19) | 106,000 (67) | 40,000 (199) |
| Values of 64 KiB | 10,300 (605) | 10,400 (827) | 8,600 (1,029) |
| `BatchGet`, 10 keys | 149,000 (21) | 48,000 (148) | 39,000 (187) |
| `BatchGet`, 1,000 keys | 1,480 (1,904) | 1,180 (5,243) | 930 (6,469) |
| `Scan`, 1,000 keys | 7,560 (370) | 4,320 (1,320) | 2,860 (1,458) |

Three gaps were fixed before that table.

**`BatchGet` of large values failed.** 16 callers of 1,000 values of 64 KiB requested 1 GB at once. The nodes shed the
responses, the router retried them, and 183 operations failed in a 5 s run, writes among them. The router now requests
chunks of 4 MiB, 16 MiB in all, sized by the values that it last saw: no failure, and read p99 2.7 s instead of the
10 s timeout (busy, one run each). A fixed chunk size was rejected because it costs small values extra round trips.

**A rare prefix took one round trip per 24 pages.** `Scan` now reads up to 16 shards ahead when the density so far
says that they fit in the page. It also stops by time instead of after 256 requests, which at 80 ms each would outlast
the deadline. `go test -run '^$' -bench Scan ./internal/server`, a million keys over gRPC, busy; "before" is also on net/http:

| One pass | Before, ms | After, ms |
|---|---|---|
| 100 keys match | 796, 927, 825 | 102, 103, 98 |
| All match | 3,211, 3,102, 2,851 | 2,933, 2,745, 2,988 |

**protojson was 37% of a node with 64 KiB values**, mostly searching base64 for characters to escape. The three read
responses are now written directly, and a property test compares them with protojson. Server CPU µs per call, busy:

| JSON | protojson | Direct |
|---|---|---|
| `Get`, 64 KiB | 670, 722, 738 | 447, 518, 431 |
| `BatchGet`, 1,000 keys | 7,897, 8,905, 8,505 | 6,040, 6,392, 5,652 |

With 1,000 values of 64 KiB at 1,500 ops/s for 45 s, the seven nodes' disk use was 1.8 GiB at 15, 30 and 45 s, nothing
failed, and every node ended healthy. Peak memory was 535 MiB per node, with a live heap of 104 MB at the end.

## TLS

`go test -run '^$' -bench Interfaces -cpu 8 ./internal/server`, 256 callers, three runs. TLS adds 5 to 17% for the
Go client and 5 to 10% for JSON; for gRPC the difference is within the noise.

| CPU µs/op, nodes and callers | Plaintext | TLS |
|---|---|---|
| Go client | 27, 24, 26 | 29, 28, 27 |
| gRPC | 115, 97, 94 | 114, 92, 105 |
| JSON | 227, 206, 213 | 250, 222, 224 |

## Left as it is

- A small JSON call costs 170 µs. HTTP/1.1 has one request in flight per connection, so it cannot share system calls.
- `BatchGet` and `Scan` over gRPC go through connect, on a goroutine. Ten keys cost 148 µs, against 21 with the Go client.
- A `BatchGet` response is built in memory, up to 64 MiB. Only the number of requests in flight bounds their sum.
- With 64 KiB values and 2,048 operations in flight, write p99 was 6.8 s and the logs reached 5.6 GiB in 5 s (busy), with no
  failure. Growing the log batch's buffer was a sixth of the profile.

## The tail, the stream and JSON

The sections above describe the first release. The targets that followed: unary gRPC at 4 times etcd with a quarter of its p99, a stream at 8 times, and JSON at 100 µs.
Unless stated, runs are on a 32-vCPU EPYC that ran nothing else: five nodes on 3 CPUs each and the generator on the other 17, or for JSON seven nodes and the generator on all 32. CPU is µs per operation.
One whole series was discarded because the host withheld half the CPU time; check `steal` in `/proc/stat` first.

### The tail was the limit of 2,048 streams

At 8,192 in flight, read p50 was 4 ms and p99 over 500. A dump of the generator's goroutines showed 2,386 inside grpc-go's `NewStream`, waiting for a stream. In a closed loop the calls
gather on whichever connection is slowest; past its limit they wait in the library, where new calls overtake them. etcd sets no limit. It is now 32,768, which the
[buffer accounts](buffer-limits.md) make safe.

| 8,192 in flight, two alternating runs | Operations/s | Server CPU | Generator CPU | Read p50 / p99 |
|---|---|---|---|---|
| 2,048 streams | 216,000, 219,000 | 41, 49 | 70, 70 | 12 / 406, 5 / 502 |
| 32,768 streams | 237,000, 251,000 | 36, 39 | 69, 66 | 24 / 93, 20 / 130 |
| That, and the generator reuses its goroutines | 242,000, 260,000 | 36, 37 | 65, 63 | 23 / 91, 14 / 157 |
| That, and the server waits 200 µs before a write | 253,000, 256,000 | 38, 38 | 65, 65 | 19 / 155, 16 / 159 |
| That without the wait, and `GOGC=400` in the generator; one run | 231,000 | 44 | 69 | 24 / 112 |

The last three were dropped. **The roofline is the client library**: 17 CPUs at 65 µs give 260,000 calls/s, and the generator used 16.4 of them. Its profile is flat: 41% in `Invoke`, 19% in the
writer, 15% in the reader, 9% growing stacks. The nodes used 9 of their 15 CPUs, so they would reach about 400,000. By Little's law, 8,192 in flight at 250,000/s wait 33 ms on average, so a p99 of 50 is out of reach too.
In a node, HTTP/2 and the method take 39% (input 26, replies 7, writes 6), the router's frames 13%, the event loop and flushes 34%, and the scheduler 8%.

### Frames when forwarding

A node's callers share one router, so all their requests for one destination leave in one frame, and with 256 in flight the router pauses after each frame to collect more.
That works on a small cluster. On 63 nodes at half the peak, a node forwards about 20 requests/s to each other node, so two would share a frame only after a wait of 50 ms. There a forwarded
call costs two more frames whatever the node does; the proxy removes them.

### Every method

`go test -run '^$' -bench Methods -benchtime 6000x -cpu 10 ./internal/server`, one run on a busy machine. CPU covers five nodes and 256 callers in one process, so compare only within a row.

| CPU µs | Go client | Stream | gRPC | JSON |
|---|---|---|---|---|
| `Get` | 31 | 45 | 135 | 205 |
| `Get`, 64 KiB | 145 | 512 | 813 | 1,912 |
| `Put` | 83 | 120 | 303 | 422 |
| `Put`, 64 KiB | 4,928 | 3,889 | 4,172 | 4,620 |
| `Put` and `Delete` | 191 | 255 | 682 | 900 |
| `Add` | 117 | 98 | 310 | 441 |
| `Resolve` | 101 | 159 | 293 | 395 |
| `Transfer` | 165 | 316 | 457 | 484 |
| A hold and `Capture` | 309 | 491 | 755 | 938 |
| A hold and `Void` | 215 | 312 | 624 | 836 |

The two worst gaps were fixed before that table; both were timed alternately on the busy machine.

| | Before | After |
|---|---|---|
| `Get` of 64 KiB over gRPC: output buffers were regrown from nothing after each idle moment, and are now pooled | 1,327, 1,397, 1,183 | 922, 822, 900 |
| The same in a stream, whose response buffer allocated five times the data | 1,113, 1,063, 1,143 | 685, 677, 639 |
| `BatchGet` of 10 keys over gRPC, server CPU: it and `Scan` now bypass connect | 224, 242, 225 | 189, 191, 167 |

A large `Get` in JSON remains the worst. Much of it is the caller's protojson and base64, which was not separated.

### Against etcd

Alternating runs of 4 s. The host withheld about 2 CPUs on average.

| | etcd | Unary gRPC | Read p99, etcd | Read p99, gRPC |
|---|---|---|---|---|
| 8,192 in flight | 88,000, 81,000, 66,000 | 163,000, 224,000, 172,000 | 239, 178, 230 | 152, 80, 98 |
| 2,048 in flight | 75,000, 73,000 | 233,000, 238,000 | 53, 59 | 21, 20 |
| 8,192, with 2 CPUs per server and 22 for the generator | 46,000 | 229,000 | 313 | 81 |

Both unary targets are missed at 3 CPUs per server. The ratio follows the generator's share of the machine: 5 times in the last row.

### The stream

| 8,192 in flight | Operations/s | Server CPU |
|---|---|---|
| Generated oneofs | 536,000, 537,000 | 24, 24 |
| That, and a wait of 200 µs before each response; dropped | 523,000, 530,000 | 24, 24 |
| Envelopes encoded by hand, and pooled buffers (a later series) | 623,000, 585,000, 575,000 | 21, 22, 23 |
| That, and the generator gives each stream 64 consecutive operations (`ff54c2b`); reverted | 480,000, 455,000, 468,000 | 25, 26, 26 |

The last was meant to make messages larger, and was landed before it could be measured; why it lost is not known. With it, three runs beside etcd gave 178,000, 447,000 and 420,000.
The result is about 6.5 times etcd's 88,000 to 97,000, and misses 8. That needs 720,000/s, or 21 µs on all 15 CPUs; the nodes use 13. In the first version's profile, receiving and submitting took 25%,
the event loop 25%, the router's responses 14% and HTTP/2 12%. The Go client costs the nodes 5 µs, and its own router 6 more, which a stream moves to the node.

### JSON

| 2,048 in flight | Calls/s | Server CPU |
|---|---|---|
| connect on net/http | 77,000, 85,000; 63,000 in the later series | 189, 179; 201 |
| A handler without connect | 89,000, 94,000 | 152, 160 |
| `internal/h1server`, and a direct decoder for `Get` (the later series) | 101,000, 112,000 | 114, 110 |
| That, and the router pauses 400 µs from 32 in flight; not adopted | 104,000, 114,000 | 105, 104 |

`h1server` takes a connection over at its fourth request and has no parser of its own: it compares a header block with those that net/http has already parsed on that connection.
A property test compares it with net/http on pipelined, split and malformed requests. 100 µs is missed: system calls are 47% of what remains, and HTTP/1.1 needs a read and a write for each call.
The longer pause would delay every Go client with 32 calls in flight, and its cost in latency was not measured.

### One node at 800 ms

Seven nodes, three generators of 10,000/s at once, two runs. Cells are read p99 / write p99 in ms; nothing failed.

| | Healthy | First 2 s | Afterwards |
|---|---|---|---|
| Go client | 3.0 / 6.1, 3.4 / 7.1 | 3.2 / 6.5, 3.6 / 7.0 | 2.8 / 5.9, 2.9 / 6.3 |
| gRPC through the proxy | 4.1 / 8.2, 4.6 / 9.0 | 4.2 / 8.4, 5.2 / 9.6 | 4.2 / 8.0, 4.1 / 8.0 |
| grpc-go with health checks | 4.1 / 7.9, 4.5 / 8.8 | 2,245 / 2,261, 2,228 / 2,245 | 3.9 / 7.7, 4.1 / 7.9 |

## Which special paths stay

The JSON target of 100 µs was withdrawn, and a special path now stays only if it alone gains a fifth of the CPU or the throughput. Each variant below lacks one path.
`bench/run-local.sh BINARY --warm-up 1s --duration 6s --keys 100000`, seven nodes and the generator on an otherwise idle 32-vCPU EPYC, three alternating rounds.
Nothing failed and every run was verified. The host withheld most CPU in the first round, and the very first run is an outlier.

| JSON | 2,048 in flight: calls/s | Server CPU µs | 20,000/s: server CPU µs |
|---|---|---|---|
| As released | 61,600, 96,500, 98,000 | 117, 98, 94 | 286, 302, 293 |
| Without `parsePlainGet` | 100,300, 92,400, 97,300 | 95, 97, 95 | 290, 300, 295 |
| Without `h1server` | 72,200, 70,200, 70,100 | 131, 135, 135 | 328, 343, 331 |

| Stream | Envelopes by hand: operations/s (server CPU µs) | Generated code |
|---|---|---|
| 8,192 in flight | 360,000 (27.1), 325,000 (30.5), 359,000 (27.5) | 352,000 (29.5), 326,000 (31.8), 385,000 (26.1) |
| The same, reads only | 455,000 (17.8), 440,000 (18.5), 495,000 (16.4) | 408,000 (20.8), 424,000 (20.5), 503,000 (17.1) |
| Reads of 64 KiB, 256 in flight | 31,300 (262), 29,600 (270), 31,500 (253) | 27,100 (284), 28,600 (293), 30,800 (272) |

- **`parsePlainGet` is deleted.** It gained nothing.
- **The hand-written envelopes are deleted.** They gained 14% of the CPU in their best round. The codec still counts a message's operations before decoding it, which bounds the decoded size.
  A malformed operation now ends the stream instead of only itself. `8f30b3f` has both deleted paths.
- **`h1server` stays**, against expectation: by medians it saves 28% of the CPU and adds 37% of throughput at saturation, and saves 11% at 20,000/s.

A review had found that `h1server` differs from net/http in 6 of 60 cases, without listing them. Reading both gave three kinds. It refused a line break after a body, which net/http skips,
and it waited for the end of a header block whose first line was malformed; it now skips the former, and returns every incomplete header block to net/http.
The third remains: a caller that closes its side in the middle of a body gets no 400.

## A loop of Get and Put after a pause

200 updates/s arrive on one key through the Go client, each with its own loop, and all nodes are stopped for 3 s. Three alternating runs on a busy machine, observed for 9 s after the pause.

| After a conflict | Attempts/s in the first second | Time until attempts are back near 200/s |
|---|---|---|
| Retry at once | 35,000, 32,000, 63,000 | Never, at 80 to 290 updates/s, in two runs; 7 s |
| Sleep for a random time below 10 ms, doubling to 1 s | 5,600, 5,600, 5,400 | 8 s, 4 s, 4 s |

The docs and the examples use the second.
