# K407: a removed node's process overwrites the address of its successor

**Found by** an independent model-run test of the operator's commands.

**How it shows.** Two nodes die and are removed, and one name is used again. Both old processes return, the one with that name at another address. It commits its address for the new node, which turns unready and then loses its DNS name.

**Cause.** The other removed process confirmed the address. The change then found the node by name in the committed map, where the name means the successor. The other ID was noticed only after the commit.

**Options.** Moving by ID repairs this one change. A removed node could still change settings or cancel a raise of the protocol version on its own.

**Fix.** `changeMap`, the only writer of the map, refuses to write if the map that it replaces has this node as removed. The write is conditional on that map, so there is no window. See also [K406](k406-removed-node-decides-from-old-map.md).

**Cost.** None.

**Test.** `TestRemovedNodeKeepsTheAddressOfItsSuccessor`, and the mutant `removed_node_writes_the_map`.
