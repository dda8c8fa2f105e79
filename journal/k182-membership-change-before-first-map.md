# K182: a membership change just after `init` left shards that never started

**Found by** independent model-run tests of the operator's tools, as a lead without a script. [K95](k95-advertised-addresses.md) had named it as a limit.

**How it showed.** Of 8 nodes, 3 were unreachable before their first map. They were a majority of one data shard, and the system shard served. `node add` succeeded,
and after the three had returned, that shard still had no leader 60 s later.

**Cause.** A node creates its shards only from a first map with the initial placement, since it cannot derive the first vote tables from a later one. The three got a later one.
A vote change does not alter the map, and needs a shard that has started, so it cannot cause this.

**Fix.** The change that ends the initial placement first asks all nodes for their replicas. It fails with `unavailable`, and names a node, while some shard
has a silent member and no answering replica that has committed an entry. A shard whose members all have a map does not delay it, since waiting cannot help there.

**Rejected.** Rebuilding version 1 of the map on the late node: its placement could differ from that of the release that ran `init`, and a shard with two first tables can have two leaders.
Fetching version 1 from a peer: nobody stores it.

**Tests.** `TestMembershipChangeWaitsForMembersWithoutFirstMap`, `TestFirstMembershipChangeProceedsBesideStartedShardsWithoutQuorum`.

**Cost.** A cluster's first membership change takes one status query more, up to 2 s beside a silent node. It is refused while all replicas of a shard are silent, even in an old cluster,
because that looks the same. A node of an earlier release does not make the check.

**The refusal prevents no repair of a shard.** On 13 nodes, all five members of one shard were killed. `node add`, `remove` and `replace` were refused within 2 s, and `recover trust-disks` ran.
No change of membership can move a shard that has no quorum, and the other shards rebuild on substitutes without one. After empty nodes had started under the five names, `node add` changed the map.
Until then it cannot add capacity for the other shards. The message now also names the remedy for destroyed disks, a restore.

## Not reproduced: one node of 140 stopped answering after a paused `init`

The same tests reported it once. In 6 runs of dedad21 with 52 nodes, the coordinator, a third of the nodes or all of them were paused for 3 to 12 s while the map spread.
`init` succeeded and every node passed `/startupz`. Runs with 140 nodes on 3 CPUs did not end within 200 s, and gave no result.
