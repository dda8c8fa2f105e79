# K80: settled transfers left memory that was quadratic in the shard count

**Found by** an independent model-run test of payments.

**Symptom.** With 3,072 shards on five nodes and no fault, 14,189 transfers took each node to its memory limit of 1 GiB, and all writes were refused, also after a restart. `wqkv_state_bytes` showed 6 MB.

**Cause.** Outboxes, inboxes and the leader's link states were arrays indexed by the peer shard, so one transfer allocated an element for every lower shard. Nothing counted them.

**Fix.** A `linkTable` has only the used ends, sorted by peer, so views, digests and checkpoints are byte for byte what they were. A Go map would need sorting for each view and more memory per link.
`reset-links` gives every link a floor, which would bring the square back, so links that were only reset share one implicit floor; a load finds it again. The leader's states are dropped when it has no delivery.
An inbox now releases the array of a past burst, and `Stats` counts the links.

**Tests.** `TestUnusedLinksTakeNoMemory`; `TestSparseLinksHaveTheFloorsOfAnArray` compares random uses, resets and reloads with an array.

**Remainder.** A used link keeps about 150 bytes for both ends for good: without its floor a delayed credit would apply twice. So the cost still reaches shards × replicas per node × 150 bytes once every pair has had a transfer:
20 MB at 2,400 shards on 300 nodes, but 1.4 GB at 3,072 on five, after about ten million transfers. The sizing rule has that term. Retiring idle links would need an exchange between both shards.

**Cost.** A binary search per access. No format changes.
