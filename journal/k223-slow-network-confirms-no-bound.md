# K223: holds expire late after a crash on a slow network

**Superseded** by [an absolute deadline for each hold](hold-expires-at.md), which closed this issue. The rest describes protocol version 4.

**Found by** an independent model-run test of the [fix for a suspended anchor](k214-cut-off-node-counted-suspension.md), which caused it.

**How it shows.** All links get a delay of 600 ms for 8 s, and then two of five nodes are killed. In four runs, 4 to 8 of 10 holds refused a timely `Capture` as `unavailable` for their last 0.6 s, and expired 0.7 to 2.2 s late.
When three nodes stayed off for 10 s and rebooted, 6 of 10 expired 10.6 s late (one run). Commits 6a4e5e2 and 5b398fd stay within 0.16 s. A delay of 200 ms, or one slow node, has no such effect.
No hold expired early, and none was captured late.

**Cause, by reading.** A reading that is delayed by over 500 ms looks like one from a clock that had stopped, and confirms no bound. Every follower then discards its correct bound, and the next leader continues from the last `Advance`, with a gap.

**Why the fix stays.** The bug that it ended expired holds early, which is a wrong answer. This one delays a refund and gives an explicit error.

**Not tried.** To derive the 500 ms from the measured round trip to the anchor. That changes the protocol, and would need its own seed run.

**Test.** `test/knownissues/slow_network_delays_expiry_after_crash.py`, expected to fail.
