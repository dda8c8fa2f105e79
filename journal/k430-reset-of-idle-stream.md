# K430: a grpcio call with a short deadline closed its connection

**Found** by an independent model-run test of the HTTP/2 server with stock clients. The released versions have the same code.

**How it showed.** Python's grpcio 1.51 sent 8,000 `Add`s at once, with timeouts of 3 ms, 20 ms and 5 s. In six of seven runs, 350 to 2,500 calls failed as `UNAVAILABLE` with "GOAWAY received" or "Socket closed".
Up to 39 of those had been applied. A failure of the transport promises nothing, but one caller's deadline must not fail the calls of the others.

**Cause.** If a call's deadline passes after it has a stream ID and before its HEADERS are written, grpcio sends only the `RST_STREAM`. RFC 9113 makes that a connection error, and the server followed it.

**Fix.** The server ignores the reset of a stream that it does not have. It does not note the ID, since the HEADERS of lower ones may follow. Other frames on an idle stream still end the connection.

**Cost.** One more case of h2spec cannot pass. The frame creates no state and gets no answer.

**Test.** `TestResetOfAnIdleStreamFailsNoOtherCall`.
