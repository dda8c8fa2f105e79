# K408: an old map admits a new node under a removed node's ID

**Found by** an independent model-run test of the operator's commands.

**How it shows.** An empty node takes the name and address of a removed one. `node add` through another removed node reports success, but the cluster lacks the node, and the members refuse its directory. With `--rejoin-cluster-id`, a dial from that removed node has the same effect.

**Cause.** A directory's first map fixes its ID. In the removed node's map the name was still a member's, so `AddNodes` readmitted it without touching the system shard. An admitted node also took the map of any caller.

**Options.** The committed map would decide, but members must be able to return while the system shard has no quorum.

**Fix.** `AddNodes` first gets the newest map, as in [K406](k406-removed-node-decides-from-old-map.md). An admitted, empty node that a peer offers a map asks that map's other peers for a newer one. It refuses a first map in which its name is removed.

**Cost.** A silent peer delays a rejoin by 2 s. Each dial that arrives meanwhile downloads about 17 maps. `init` and the map that `node add` sends are not delayed.

**Tests.** `TestEmptyNodeTakesNoIDFromTheMapOfARemovedNode`, `TestRemovedNodeRefusesAdminCallsDespiteItsOldMap`, and the mutant `first_map_is_unconfirmed`.
