# K381: an `Update` stayed slow if only its client's path to the leader was

**Found by** an independent model-run test of the manual's promises, as a stated limit of [the relays around a slow path](slow-client-path.md).

**How it showed.** With one leader's answers to clients delayed by 800 ms, writes took another replica's path within 3 s. An `Update` that had to wait for its turn still took 800 ms.

**Cause.** A turn is a read that only the leader can order, and the router relayed only writes. Its other steps went to a follower, which gives a base and no turn, so competing `Update`s rejected each other.

**Fix.** The first attempt of every `Turn` takes the relay that the writes have found, and is hedged once that is overdue. It gives no sample of the relay's latency, since it may have waited for other callers.
A node relays it for up to 6 s instead of 2 s, which exceeds the leader's longest wait. The relay must know the caller's timeout, so this needs protocol version 6.

| Five processes; 50 fast `Update`s/s beside three loops of 5 ms, for 15 s; one run each | Slowest fast one, ms | Commits of the loops |
|---|---|---|
| Before | 804 | 1,255 |
| After | 139 | 2,183 |

**Cost.** None on a healthy path. The leader takes all callers of one relay for one client, and a relayed caller that disconnects costs the others one unused turn.

**Test.** `TestTurnAvoidsASlowPathToAHealthyLeader`, which was an expected failure.
