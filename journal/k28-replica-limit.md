# K28: `node remove` exceeded the limit of replicas per node

**Found by** a model-run review, and reproduced by an independent model-run test: with 18,000 shards on six nodes, a removal gave each other node 18,001 replicas without a word.

**Cause.** Only `init` checked the limit, so that a dead node could always be removed.

**Fix.** Every membership change is refused if it raises the highest count of replicas beyond 16,384. That includes `node add`, since the only node of a new zone gets a replica of every shard.
If the departing node is down, the command only warns: the others rebuild its replicas in any case.

**Test.** `TestReplicaGrowthIsAnErrorOnlyBeyondTheLimit`. **Cost:** such a cluster needs a new node before a running one can leave.
