# The proxy and the stream

## Problem

Only Go programs routed around a slow node and shared frames. Any other paid a second hop through an arbitrary node, and a gRPC library's cost per call.

## The proxy

It is the node's data service over a client's router, so the data methods moved into `internal/dataapi` and the HTTP port into `internal/port`. A method is one
entry of a table, from which the four paths follow: gRPC by callback, JSON, connect for the rest, and the stream.

| Question | Choice |
|---|---|
| An option to listen beyond loopback | None. It would need TLS and roles toward its callers, which is a node without data; a balancer in TCP mode covers that need. |
| The socket's permissions | Set by the umask around the bind. A `chmod` after it leaves a window. |
| A cluster that is down at the start | The proxy starts, since it often starts with the application. A refused certificate ends it, since only an operator can change that. |

## The stream

- **Many operations per message.** With one per message a caller would still pay its library's cost for each, which is most of what a stream should save.
- **A service of its own.** A service config names services, and the retry policy and deadlines of `KV` are wrong for a stream.
- **Flow control is HTTP/2's.** The server stops reading, so callers need no credits. The window counts bytes, with an estimate for results that are not known yet. The first
  estimate was 8 KiB with a slow rise, and reads of 64 KiB values then overran the smallest account at the 162nd operation. It now starts at 20 KiB and rises at once.
- **A drain ends the stream.** A GOAWAY alone would never move a stream off a slow node. The server stops starting operations, answers those that it started, and ends the call.

[The speed of the interfaces](interfaces.md#the-tail-the-stream-and-json) has the measurements.
