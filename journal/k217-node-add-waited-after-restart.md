# K217: after a restart, `node add` waited for minutes without a reason

**Found** once by an independent model-run test on [108 nodes](large-cluster-checks.md), and then reproduced on 10.

**How it showed.** Five nodes were being added to five. All were killed, and the new ones started 4 s after the old. The repeated command then said only "1 shards are moving" until it was ended after 70 s,
while `status` had joins suppressed for almost 4 more minutes.

**Causes.**

1. A restarted replica that the map no longer names took itself for a substitute, which cannot know the shard's recent changes and so assumes the limit. As the leader, it took each join of a node that had been down for a return.
   [K126](k126-replace-waits-for-suppression.md) exempts joins after a restart only while a node is draining, and an addition drains none.
2. A leader reported only the first change that its plan had suppressed. The command waits for no join that is reported as suppressed, so it waited for a shard's second one.

**Fix.** An earlier intended member that has a vote in the first table that its process sees starts with no history, as a restarted intended member does. A leader reports every suppressed change.
The command then ended after 28 s in both runs, the backoff of the joins that the kill had failed, which it names.

**Rejected by reasoning.** Exempting all joins after a restart if the shard has earlier members: the map keeps those for good, so every restart would suspend the damping.

**Tests.** `TestRestartDuringAdditionSuppressesNoJoin`, `TestEverySuppressedJoinIsReported`.

**Cost.** A substitute that was once an intended member forgets the shard's changes when it restarts, so that shard can exceed four changes in 5 minutes. `status` can have more notes of suppressed changes.
