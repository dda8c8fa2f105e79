# Memory that waits for callers

## Problem

With no certificate, one HTTP/2 connection kept 256 MiB for good: a zero window, and 128 KiB of body on each of 2,048 `/healthz` streams. The handler had
returned, its response waited for a window, and only unary calls and the data API had a timeout. 2,000 stalled uploads of 1 MiB took a node to four times
its memory limit. Each limit was per stream or per request, and their product was never bounded.

## Options

| Option | Outcome |
|---|---|
| Return the connection's window only as bytes are consumed | Not built. grpc-go interleaves its streams in 16 KiB frames, so with 64 KiB values all streams are incomplete when the window runs out: a deadlock. |
| A small stream window, and grants from a budget | Not built. No errors, but a round trip more for every large value, and it covers neither responses, headers nor HTTP/1.1. |
| One node-wide counter that refuses at its limit | Not built. Stalled callers then lock out everyone for a timeout, and can renew that. |
| Evict the oldest waiter | Not built. The oldest are the health watches and streams of well-behaved callers. |
| An account per connection; refuse large accounts, evict the largest | Chosen (`internal/bufferlimit`). A request with the largest value is never refused, and who stalls most pays. |

Callers without a role have a separate budget of 8 MiB, so they can evict only each other. A unary call is charged only until its handler has it: charging its
1.6 KiB throughout would have made 32,768 pending calls exceed a small node's budget, and closed connections in a plain overload. Sums are rounded down to
16 KiB, so a small call never takes the budget's mutex.

Timeouts are now the port's, not each handler's: 30 s for an upload and for each write. They are absolute, since a timeout on progress is defeated by one byte a second.
The pending connections, about 100 KiB each, are limited by memory too. A fixed 1,024 was the first plan; it would have evicted idle gRPC channels, which show
no role until their first call.

## The fuzzer

Two targets drive a connection, with raw bytes and with scripts of valid frames, and check that the output parses and that every handler, stream and byte is released.
The script target found a fault within a minute: trailers after a complete unary call started a second handler for the stream. In the released server that handler
saw an empty body. With the header fields dropped early, as this change does, it crashed the process. After the fix, 0.5 and 0.9 million inputs found nothing.
Use `-fuzzminimizetime 1x`: goroutine order changes the coverage, and minimizing then took three quarters of the time.

## Two GOAWAYs

A single GOAWAY excludes the streams that are on their way. gRPC libraries resend those, but nginx answers 502. The first GOAWAY now names the highest ID, and the second
follows the answer to a PING, or 2 s.

## The Host guard

It refused HAProxy's check (HTTP/1.0, no `Host`), nginx's default (the upstream's name) and grpcio's address lists. Exempting cleartext HTTP/2, which no browser speaks,
was the simplest fix, but a proxy in front can pass a rebound name on. A browser always sends the port that it dialed, so the guard admits a single label without a port,
and lists whose every element is an IP address or `localhost`.

## Responses over 4 MiB

A `Scan` page was meant to stop at 2 MiB, but shards that were read ahead could double it: 66 values of 65,000 bytes in the test. It now stops below 3 MiB.
`BatchGet` cannot be shortened without changing its contract, so the docs state its size.
