# K510: an `Update` starved if only its client could not reach the leader

**Found by** an independent model-run test of [the relay of turns](k381-update-stays-on-slow-path.md).

**How it showed.** A firewall dropped one Go client's packets to a key's leader, while another client kept writing that key. The first client's `Add`s were relayed, but its `Update`s failed as overloaded for as long as the cut lasted.

**Cause.** A `Turn` was relayed only around a degraded connection. Without a responsive one it went to a follower, which gives a base and no turn. The `Put` then lost to every other write, or spoiled the base of another client's turn.

**Fix.** The first attempt of a `Turn` also takes a relay under the rule that writes use: other replicas still name a leader that is silent here. It goes through the follower that has last confirmed the leader. Like K381, this needs protocol version 6.

| Seven processes, 20 `Update`s/s behind the cut, one run each | Failed of 320 before | After |
|---|---|---|
| Beside 2,000 `Update`s/s | 236 | 0 |
| Beside 1,000 `Add`s/s | 64 | 0 |
| Beside 100 `Update`s/s of 5 ms | 0, and 282 of the other client's 1,600 | 0, and 0 |

**Cost.** None on a healthy path. After 400 ms without a confirmation of the leader, the first attempt of an `Update` still has no turn, and its write renews the confirmation.

**Test.** `TestTurnIsRelayedAroundACutPathToAHealthyLeader`.
