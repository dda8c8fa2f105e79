# K86: a long disk stall ended in a permanent flush failure

**Found by** an independent model-run test of storage.

**Symptom.** After one flush of 60 s under 42 MB/s, a node with 3,072 shards had a batch of 1.5 GB, which the store refuses. It answered only reads until a restart.

**Cause.** Only leaders looked at the open batch's size. A follower took each leader's window of 1 MiB, for every shard.

**Fix.** Above 64 MiB a follower drops appends as if they were lost, and the leader retransmits them. Heartbeats still count, so no election follows.
A base record repeats the entries that arrived during its checkpoint, in one batch, so a replica likewise takes none once those reach 256 MiB.

**Test.** `TestStalledFollowerBoundsItsOpenBatch`. The second bound has no test.

**Cost.** Such a follower catches up by retransmission or a state copy. A shard that takes over 256 MiB during one checkpoint of its leader refuses writes until that ends.
