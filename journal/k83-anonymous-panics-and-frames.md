# K83: panics and endless frames from callers without a certificate

**Found by** an independent model-run test that followed a fuzzer's lead.

**Symptom.** 5,000 refused requests with `application/connect+json`, reset before their answer, logged 5,000 panics and 16 MiB in 3 s. Half an HTTP/2 frame or header block stayed open for over 60 s.

**Cause.** connect's `ErrorWriter` dereferences a nil context when a streaming write fails, and each recovered panic was logged with its stack. The stall check aged only streams, and an incomplete frame has none yet.

**Fix.** `WriteError` hides write errors from connect, and h2server logs one panic per 10 s. A frame is aged from its first byte, and ends its connection after the stall timeout.

**Tests.** `TestWriteErrorToDisconnectedCallerDoesNotPanic`, `TestIncompleteFrameEndsTheConnection`.

**Cost.** Two atomic stores per frame. Half a TLS record yields no byte, so it counts as idleness, which has 5 minutes.
