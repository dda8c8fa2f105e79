# K9: a client, or an empty node, adopted a foreign cluster

**Found** as a caveat of the manual, and reproduced by an independent model-run test of the known losses.

Both remainders below are now closed: see [node admission](node-admission.md), which also replaces the majority rule.

## The client: fixed

**Symptom.** One of two endpoints had passed to another cluster's node, and the other paused for 2 s. `wqkv add` exited with 0, and the foreign cluster had the money.

**Cause.** `DiscoverCluster` accepted the first map after 1 s, or at once if the other endpoints failed, although that map did not list them.

**Fix.** Without a cluster ID, a map counts only if more than half of the distinct endpoints serve its cluster, or it lists all the others. Until then discovery waits, and at the deadline it fails with the cause.
An endpoint that refuses the connection counts like a silent one. Host names are resolved for the comparison, so a name for a listed IP address is listed.
The admin commands, which fell back on any endpoint that answers, return this error too.

**Corrections** after an independent model-run test of the fix.
- A foreign map still counted if it listed the silent endpoints as removed nodes. Those addresses are the likeliest to be reused, so they no longer count.
- Only the endpoints were resolved, so a map with host names did not list endpoints given as IP addresses. Both sides are resolved now.
- `node add` failed if the endpoints were one member and the new node. An endpoint that answers that it is in no cluster is now excused, unless such endpoints outnumber those that serve the map. One foreign node beside one empty node looks the same, and is adopted.

**Tests.** `identity/discovery_test.go`. On real processes the `add` now waits for the paused node, and credits the right cluster.

**Cost.** A client without a cluster ID no longer starts if at most half of its endpoints answer and the map lacks one of the others, such as a node's former address.

**What no rule can fix.** If the only endpoint, or most, belong to another cluster, the requests are those of a caller who means that cluster. Only a cluster ID tells the two apart.

## The empty node: no fix without further input

**Symptom.** A second cluster's `n1` starts empty at the address of a dead `n1`, with the same `cluster-name`. It joins the first cluster before `init` arrives, and a `Put` through it changes that cluster.

**Argument**, checked by a model that did not write it. The runbook replaces a lost disk by starting the node on an empty directory, and the node must then rejoin by itself.
That start and the first start of the new cluster's node have the same flags, files and incoming requests, and need opposite answers. Nothing else separates them:

- The machine, or its flush marker: a lost disk often comes with a reboot or a new machine.
- A wait for `init`: it can come at any later time, and every wait prolongs a shard's reduced redundancy.
- The new cluster's other nodes: before `init`, a node knows none of them.
- Its `zone`, `machine` or `capacity`, against the map: they are empty or equal by default.
- Leaving the cluster when `init` lists it: the write can come first. And a member that has just replaced its disk, and is listed by mistake in another cluster's `init`, gets the same call and must stay.
- A confirmation by the operator, or a required cluster ID on the server: that is the further input, and it would stop every unattended recovery from a lost disk.

The input exists already: another `cluster-name`, or another CA, prevents the join. Without it the mistake is not silent, since `init` fails with `already_exists`.
