# K104: `init` was not repeatable after a crash while the first map was saved

**Found by** an independent model-run test, in 1 of 14 random kills during `init`. Every repeat said that the directory had the log of another cluster.

**Cause.** The node bound its directory to the cluster ID, and then saved the map. After a crash in between no node had a map, and the repeat built one with another ID.

**Fix.** The first map is saved before the binding, and a start completes the binding from it. Later maps keep the old order, in which a foreign directory is refused before anything is written.
Binding a directory anew was rejected: it would have to prove that the log has no vote or tombstone. A directory that an earlier release left in that state gets a message that says to empty it.

**Test.** `TestInitIsRepeatableAfterTheFirstMapWasNotSaved`. **Cost:** none.
