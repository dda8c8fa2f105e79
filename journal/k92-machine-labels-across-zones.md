# K92: `node remove` deadlocked if a machine label occurred in several zones

**Found by** an independent model-run test of the operator's tools. With `host-1` to `host-3` in each of three zones, 22 of 33 shards never left the node.

**Cause.** The placement exchanges two members of a shard at once. The planner replaces one at a time, and required each step to keep both the zone and the machine limit. With labels across zones, no first step does.
The same test kept a dead node's replicas from being rebuilt, since the only spare node of its zone had a label that was at the limit.

**Options.** Letting an intended joiner exceed the machine limit fixes the command and not the rebuild. So the planner now compares machines only within a zone; a real machine is in one zone.
The two limits are then nested. If the joiner's machine or zone is full, it contains a member that is not intended, so every intended member can join, and the check before a join is gone.
In the choice of the member that leaves, a zone now outweighs all machines; before, one excess could be traded for the other.

**Also.** A move whose last step had no feasible table kept one of its leader's two join slots for good. It now frees the slot after 5 s, and reports the member that it lacks.

**Tests.** `TestMembershipCommandsConvergeAndKeepTheMargin` gained this case and 60 random ones with labels across zones, several cells, two dead nodes and address changes. It now also requires every usable intended member to join.
Nine cases hung before the fix; 1,450 further random ones passed once after it. `TestMachineLabelsOfSeveralZonesBlockNoRebuild`, `TestMoveWithoutAFeasibleTableFreesItsJoinSlot`.

**Cost.** If one machine does run nodes of several zones, it can have more replicas of a shard than the placement gives it, during a move or while an intended member is faulty.
