# Frames from before a pause set the cluster's time back

**Found by** a model-run test of earlier reports.

**Symptom.** A node resumed from a pause of 610 s, and refused up to 58 of 150 correct request IDs as `invalid_argument`, `CLOCK_SKEW`. Callers do not retry that code.

**Cause.** The node read the frames that had waited in its sockets, and paired their wall times with its present monotonic time. These readings agreed, so the median fell by the pause.

**Fix.** A frame with a reading of its sender's monotonic clock shows its age, since the receiver has a lower bound on that clock. A peer's wall time now comes only from such frames, and only
if they are at most 2 s old. Otherwise the previous offset stays.

That misses protocol version 2, which has no readings, and a suspended machine, whose monotonic clock stops. So the refusal is also final only if the present median and the node's own clock both confirm it. Otherwise it is `unavailable`.

Adding the age to the old wall time was rejected: a peer that was suspended looks late, and its time would land in the future.

**The suspected wrong `Resolve`.** The horizon of forgotten keys uses a settled time, which ignores a jump back for a whole `request_retention`, so old frames reached it only in a node's first minute.
The same delay after a jump forward did cause that answer; see [k112](k112-resolve-after-clock-correction.md).

**Tests.** `TestFramesFromBeforePauseDoNotSetTimeBack`, `TestRefusalDuringPendingClockJumpIsNotFinal`.

**Cost.** A change of a peer's wall clock is seen up to 100 ms later.
