# K472: a second change of the map released a former member too early

**Found** by an independent model-run test of the fixes of [K424](k424-removal-waits-for-other-member.md) and [K457](k457-second-move-drops-a-copy.md). It added, removed and replaced nodes at random, on links of 4 Mbit/s, and counted the copies of every old archive file.

**How it showed.** n6 replaced n3, and had its vote but not yet its files. `wqkv node add` then gave the shard to n7 in place of n6. n3 deleted its files within 0.1 s, and they had four copies of five for 13 s. Five of eight runs had such a loss of a copy. A write quorum always kept the files.

**Cause.** The new map made n6 a substitute, which needs the old files only during a shortage of copies. There was one, but the leader noted it only after it had decided the releases of that iteration. Until then its status also said that the shard did not need n3, which can end a removal.

**Fix.** The judgement that the copies are restored computes the shortage itself. To note the shortage before the releases would have left the status outdated.

**Cost.** While a shard has a substitute, each such judgement pairs it with its keeper again. No format changes.

**Tests.** `TestFormerMemberKeepsItsFilesWhenTheMapReplacesItsSuccessor`, with a mutant.
