# K84: bursts of reads left memory allocated until writes were refused

**Found by** an independent model-run test that followed a lead from the client's code.

**Symptom.** After bursts of reads on 64 shards in turn, three idle nodes without data kept 326 to 383 MiB, above their limit of 256, and refused every write.

**Cause.** Each of the router's 64 partitions kept the operation slots of its largest backlog. `MaxInFlight` bounds their sum at one moment, so 64 times that could remain.

**Fix.** Every 100 ms a partition frees the unused slots above twice its recent peak. It keeps each slot's generation, 4 bytes, since a late response must never match a new operation.
One shared generation floor would be smaller, but rises with the busiest slot and could exhaust all. Freeing only an idle partition would miss one with a trickle of traffic.

**The same mistake elsewhere.** Each shard kept up to eight read batches, its queues, its apply job and slack in its log: bounded one by one, but times the shard count. The sweep that visits every shard now frees those that are empty.

**Tests.** `TestSlotsOfABurstAreFreedAndTheirIDsNeverRepeat`, `TestShardsReleaseTheBuffersOfABurst`. **Cost:** a burst allocates its slots anew. The Go client and the proxy share the fix.
