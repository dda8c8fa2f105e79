# K164: started copies of the data directories stopped the running cluster

**Found by** an independent model-run test of the operator's tools. Copies of five running nodes' directories were started at other ports. They exited as duplicates, but 3 to 15 of 16 shards stayed stopped.

**Cause.** A process dialed its peers at once, and checked its address in parallel. A leader heard the copy's boot ID and logged it, which [fences](k3-second-process.md) the live process as lost state. With three of five fenced, nothing recovers.

**Fix.** A process dials no frame connection until one address check has found no other process at its registered address. It still accepts connections, since a peer that reaches it has dialed that address.
A check that fails at once because no peer accepts the node is repeated. The fencing is unchanged.

**Rejected.** A check only if the listen address differs from `local-address`. An empty directory has no such record, and behind a wildcard the host is unknown until a peer has answered.

**Test.** `TestStartedCopiesSupersedeNoRunningNode`.

**Cost.** One more address check per start. It delays the node's own dials by up to 2 s if its registered address or its peers drop packets.

**Limit.** If no peer reports the original within 2 s, as when it is paused or has moved since the copy, the copy cannot be told from a moved node, and supersedes it.
