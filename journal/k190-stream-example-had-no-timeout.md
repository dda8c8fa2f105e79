# K190: the stream example waited for a silent connection

**Found by** an independent model-run test of the examples. `stream_client.js` waited without bound for a paused node, beside four healthy ones.
Over TLS it also exited with 13 and no output in the middle of its job when its server was killed, in 3 of 3 runs. That explains two earlier failures under TLS faults.

**Cause.** The manual tells callers to keep their own timeout, and its example had none. Over TLS, Node's HTTP/2 session can miss a reset, so nothing ends the call.

**Fix.** A stream without a response for 10 s is canceled, and its operations are resent under their idempotency keys. The channel sends PINGs, so that the next stream avoids the silent connection.

The limit of 30 failures now counts those since the last result: one restart of a proxy had used 10.

**Failed attempt.** PINGs alone: the client still exited with 13.

**Test.** `TestNodeStreamLeavesASilentConnection`. It does not force the missed reset, which is a race; on real processes 40 jobs then finished across 5 kills.

**Cost.** A connection whose PING is unanswered for 4 s is closed, also for the unary example.
