# K502: a probe ends before its detour starts (open)

**Found** by an independent model-run test in which each node dropped its frames to two random nodes of its cell.

**How it shows.** With 32 nodes, 2 of about 4,300 transfers were refused after 2.2 s with "answers no read", in both runs of one seed. Another seed had none.

**Cause.** A trace of the probes showed that the source's leader reached only two members of the destination, which were cut off from their leader and redirected every read. Only a detour can deliver such a probe.
From 30 nodes on, a detour waits for 3 s while two members respond ([K437](k437-copies-in-large-clusters.md#searches-detours-and-pings)), but the refusal is final after 2 s. With that wait removed, the same seed had no such refusal. The first guess, a slow rotation of the relays, was wrong: none had been tried.
The refusal is definite and moves no money. With 28 nodes, four probes in four runs also took over 1.9 s, for a cause that was not traced.

The seed's other six failures were calls to a node that itself reached neither the source's leader nor any member that did. A relay is never relayed again, so such a caller needs another node.

**Why it is open.** An earlier detour brings back the load that saturated 300 machines, and one machine cannot measure that. A later refusal delays every transfer to a shard that is really down.
An earlier detour for probes alone is the likeliest fix, since a node has at most one in flight for each destination.
