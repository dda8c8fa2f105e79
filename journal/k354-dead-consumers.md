# K354: the streams of a dead consumer use up a node's limit

**Found by** an independent model-run test of users' reports.

**How it shows.** A consumer's machine goes silent on a quiet feed. Its node refused every new `Watch` for 939 s.

**Cause.** One cursor a second never fills the socket's buffer, so no write blocks. Keepalive does not run while data is unacknowledged, so only the kernel's retransmission limit ended the connection.

| Option | Result |
|---|---|
| HTTP/2 pings | They leave out JSON on HTTP/1.1 |
| `TCP_USER_TIMEOUT` on every accepted connection | Peers and Go clients share the port, and have timeouts of their own |
| **`TCP_USER_TIMEOUT` on a connection that carries a `Watch`** (chosen) | A new `Watch` starts 32 s after the silence began |

**Fix.** The option has the 30 s of a stalled write. It also counts a closed receive window, which is safe since [K370](k370-slow-consumer-never-advances.md). Other systems than Linux keep their retransmission limit.

**Cost.** Two system calls for each `Watch`.

**Test.** `TestSocketOfAWatchHasTheStallTimeout` in `frontend/port` reads the option through a node's wrappers, for both versions of HTTP.
