# K78: callers without a certificate filled a TLS node's memory

**Found by** an independent model-run test of the gateways.

**Symptom.** 100 idle HTTP/2 connections, each after 64 refused requests with different 32 KB paths, took a node's live heap from 3 to 216 MiB. At a limit of 256 MiB all writes were refused.
380 HTTP/1.1 health watches with 6,500 empty headers did the same.

**Cause.** The per-connection cache of gRPC routes kept refused routes under the caller's strings. net/http parses 32 KiB of empty headers into 556 KiB, which no account counted.

**The same mistake elsewhere.** Charging headers in the handler, the first idea, misses a header block that never ends: it keeps the same memory for 30 s, before any handler runs.
A TLS handshake has that shape too, with 30,000 one-letter ALPN names. And a refusal that quotes a header leaves the HPACK encoder's buffers at its size.

**Fix.**

| Memory | Bound |
|---|---|
| Route cache | Only routes with a handler, 32 of at most 512 bytes |
| TLS handshake | Input beyond 8 KiB is charged 20-fold to the 8 MiB of anonymous callers. One that ends without a role after over 16 KiB is closed, since crypto/tls keeps its buffer |
| HTTP/1.1 without a role | All input is charged 20-fold as it is read, until the response has ended |
| HTTP/1.1 with a role | Parsed headers over 4 KiB are charged while the handler runs |
| HTTP/2 without a role | 8 KiB of headers and of read buffer, not 32 |
| HPACK encoder | Charged to the connection |

The port now runs the handshake before net/http sees a connection, because no hook of `http.Server` runs between the handshake and the first header.

**Test.** `TestCallersWithoutCertificateKeepBoundedMemory`, with five kinds of input.

**Cost and remainder.** One more goroutine start per TLS connection. A connection's fixed cost of about 100 KiB is bounded only by the count of pending connections, at least 1,024.
The incomplete HTTP/1.1 header block of a caller with a role is still uncharged for its 30 s.
