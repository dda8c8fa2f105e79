# K470, K471: moves in zones of 3, 2 and 1 replicas

**Found by** a review of the fix of [K343](k343-move-dropped-third-zone.md), and by a run of the planner's harness over layouts of zones, replica counts and operations.

Six replicas in zones of 3, 2 and 1 survive the loss of the first zone only with an extra vote outside it. The search missed that table in two cases.

| Bug | Symptom | Cause | Fix |
|---|---|---|---|
| K470 | With reweighting off, no replica moved, so `node add`, `remove` and `replace` did not end | The search tried only equal votes, and each such table violated the zone rule, which the initial table kept | It adds an extra vote if equal votes violate the rule. It also keeps an extra vote without which the ready members have no write quorum |
| K471 | A member that joined the first zone never got a vote if that zone had the preferred leader | The search tried other holders of the extra vote only after a violation. Five equal votes and a non-voter are none | It also tries them while a healthy, ready member has no vote and the shard has fewer voters than replicas |

**Rejected.** To exempt moves with reweighting off from the zone rule would end K470, but `init` and `wqkv status` have told the operator that the layout survives the loss of a zone.

**Wrong guess.** K470 was taken for a mere regression of one setting. Its fix alone left the test failing, which showed K471, and that one needs no setting.

**Cost.** With reweighting off, such a shard has one member with two votes. A plan runs up to one search per member while the condition of K471 holds. Nothing is on the request path.

**Tests.** `TestReplicasMoveInUnevenZonesWithoutReweighting` and `TestJoinerGainsVoteInLeaderZoneWithHalfTheMembers`.
