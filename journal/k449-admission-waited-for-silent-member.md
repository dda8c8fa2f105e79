# K449: beside a paused member of the system shard, `node add` took 36 s

**Found by** an independent model-run test of the operator's commands.

**Symptom.** The command reported that the healthy new node had "failed to take a replica", and finished 30 s later. With the member killed instead, it did not.

**Cause.** The new node was admitted only after the map had been pushed to the members of the system shard, and a silent member prolongs that by 2 s. The other nodes had the map at once and started their moves. The new node refused those, so the planners backed off for 30 s. `node replace`, the usual remedy for a hung node, had the same order.

**Options.** An admission before this node adopts the map would skip the check that no other map has replaced it after a rollback. Exempting a node that has never connected from the backoff would repeat joins to a dead node forever.

**Fix.** Both calls adopt the map and admit the new node while the push continues, and wait for the push before they return. A map that removes a node is still pushed first.

**Result.** The command takes 4 s.

**Cost.** None. A new node that itself needs seconds to save its first map can still cause the backoff.

**Test:** `TestAdmissionDoesNotWaitForPushToSilentMember`.

**The test failed by chance,** in 3 of 288 runs under load. It stopped the node that the call replaces, which gets no push, so only the new node's refusal failed the push, and that raced with its admission.
Stopping n4 moved the failure to `AddNodes`, which takes that node's replica of the system shard. The guess that the node had already read the map from that shard was wrong. With n3 stopped, 960 runs passed.
