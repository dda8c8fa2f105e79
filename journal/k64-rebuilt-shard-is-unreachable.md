# K64: no router found a shard that had left its mapped nodes

**Found by** three independent model-run tests: a history check, a test of the replication core, and a test of the operator's commands.

**Symptom.** The nodes to which the map assigns a shard died in turn, each after a rebuild. The shard served on its substitutes, but every call failed "after 0 attempts", also through its leader's node.
For the system shard, that included the `node remove` that would have repaired the map. Thirty-six quick `node add` commands did the same to a tenth of the keys, without any fault.

**Cause.** A rebuild does not change the map, and the map remembers only 12 earlier members. A route's candidates came from the map and from those nodes' answers, and each new map version discarded what it had learned.

**Fix** (`router/core/search.go`).
- A route that has had no definite answer for 300 ms probes every node of the map, 32 at a time, those of the shard's cell first. While replicas refuse, it waits 1.5 s: they may have been removed without their knowledge.
- The time counts across calls, so callers with short timeouts start a search too.
- Replicas that were found stay candidates across map versions, and a redirect from a node without a replica no longer displaces a leader that answers.
- A probe is a `Scan` of one row, which every release answers. It needs neither the system shard nor a new protocol version.

**Rejected.**
- Sending the operation itself to every node. A write to a node that has just paused ends as `unknown`, and resends are paced to five a second.
- Recording substitutes in the map. Progress would then need the system shard.

**Wrong guesses.** The first version timed each operation, so calls of 100 ms never searched; the second ignored calls younger than 10 ms, which an independent model-run test of the fix found. The first also took any node that named a leader for a replica; now a node must answer the probe, or be listed by a replica.

**Tests.** `router/core/search_test.go`, with 12 and 200 nodes, and the simulator's outage "deaths in turn".

**Cost.** A router that calls a shard which is really down connects to every node. It sends at most 2,000 probes a second after a burst of 8,000, and pauses up to 10 s between two passes for a shard.
