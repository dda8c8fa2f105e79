# A closing was judged by an old reading of the clock

**Found by** three independent model-run tests: of payments, of recorded histories, and a design review.

**Symptom.** Three of five replicas were paused, killed or had stalled disks across a hold's timeout. A `Capture` that was first sent 7 s after the timeout paid the
destination: 6 of 16 after a pause, 29 of 32 after a stall, 17 of those without a change of leader.

**Cause.** The store compares a deadline with the last logged `Advance`. A leader logs one only on a tick, after its term's first commit and after the previous `Advance`
is applied. It logged closings at once, so they preceded the reading that would have expired their holds.

**Fix.** The leader keeps a closing in its queue

- until it has applied the entries of earlier terms;
- while the hold is due by the leader's clock and not by the store's;
- while the hold has no deadline and an `Advance` is unapplied;
- until the next iteration of the event loop. The loop reads the time before it takes requests, so a process that is paused in between would judge a new request by an old time.

The queue used to stop at the first write that could not go on. That would let one due hold delay another's timely closing past its timeout, so later writes now pass.

| Rejected option | Why |
|---|---|
| Log an `Advance` before every closing | Behind a hold of the same iteration it starts that hold's timeout early |
| Make only new leaders wait | Misses the stall, in which the leader stays |
| Put the reading into the closing's entry | Needs a new protocol version, so it would not protect a cluster during its upgrade |

**Tests.** `TestClosingAfterTimeoutIsRejectedAroundOutage`, `TestCaptureThatArrivesDuringPauseOfIterationIsRejected`, `TestClosingOfDueHoldDelaysNoOtherClosing`, and two mutants.

**Cost.** A closing waits for one iteration, by the timers at most 1 ms. One that waits for the clock beyond the queue's timeout is refused as `unavailable`, which routers retry.
