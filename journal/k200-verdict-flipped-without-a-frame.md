# K200: a silent peer flipped between down and healthy

**Found by** an independent model-run test of disk faults, as 1,300 changes in 16 ms. A second test found the cause, and up to 6,020 changes in one pause. Commit 6a4e5e2 has it too.

**Cause.** The margin of the down timeout comes from medians over the reachable peers. Without a quiet peer they rise, which made that peer reachable again. Each change wakes the event loop, so it spun, and dropped events.

**Fix.** Only a new echo restores a link. On real processes that gave at most one change in each of 30 pauses.

**Test.** `TestSilentPeerStaysDownAmongNoisyPeers`. With seven live nodes it passed without the fix: one peer moves the median only if half of an even number are noisy.

**Cost.** None measured. A peer that a rising margin would have restored waits for its next frame.
