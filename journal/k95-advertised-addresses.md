# K95: `advertise-address` broke `init`, `node add` and `node replace`

**Found by** independent model-run tests of the operator's tools. With nodes that advertise a DNS name and are given by IP address, `node replace` failed halfway, `node add` hung beside a dead node,
a repeated `init` gave `already_exists`, and a fault of 4 s during `init` left 18 of 128 shards that never started.

**Cause.** A node commits its advertised address at once, and the commands compared the map's address with their argument. That commit also makes map version 2, and only version 1 created shards.

**Fix.** The calls compare names, and return the names of the joining nodes. An empty node counts as the member of its name only at that member's address, so a duplicate name is still refused.
A process with the boot ID that `init` collected creates its shards from any first map in which all nodes are initial and active. No such map has been rebalanced, so its tables are those of version 1.

**Options.** Registering the advertised address in version 1 fails `init` while a DNS record is not yet published, and does not cover a raise of the protocol version or a node that moves.

**A mistake on the way.** The simulator gave added nodes an `InitBootID`, which no release does. With the new rule they created shards a second time, and the convergence test found two leaders in one term.
The placement now clears that field for every later node, so the rule no longer depends on its callers.

**Regression.** `init` lacked that check of an empty node's address. An independent model-run test initialized a second cluster with the same node names and, by mistake, one address of a running one.
The empty nodes got its map and took its members' identities, and up to 13 of its 16 shards stopped. `init` now requires the member's address or its first boot ID (`TestInitRefusesEmptyNodeWithNameOfMember`).
The same review added `TestWipedNodesIgnoreLaterMapWithInitialPlacement`.

**Tests.** `TestRepeatedCallsIdentifyNodesByName`, `TestShardsStartFromAFirstMapWithAChangedAddress`, `TestLaterMapWithInitialPlacementCreatesShardsOnlyOnce`, `TestOnlyMembershipChangesEndTheInitialPlacement`,
`TestMembershipChangeFindsJoiningNodeByNameAndNamesItsBlockers`. `TestEmptyNodeNeverInitializesItself` required the old rule; it now has a joined, a draining and a removed node, and catches the mutant `init_ignores_membership_changes`.

A membership change before the first map had the same effect: [K182](k182-membership-change-before-first-map.md). **Cost:** none.
