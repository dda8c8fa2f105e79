# K117: `recover reset-links` allocated every possible link

**Found by** an independent model-run test of the operator's commands.

**Symptom.** With 2,400 shards on five nodes and no transfer, the command took a node from 92 to 301 MiB, and writes were refused.

**Cause.** A reset gives the link to every shard a new epoch, since a destination may remember transfers that the source has lost.

**Fix.** Links that were only reset share one implicit floor: see [K80](k80-sparse-links.md). **Test:** `TestUnusedLinksTakeNoMemory`.

**Cost.** Views and checkpoints still listed each link, which became [K440](k440-views-listed-reset-links.md).
