# K155: a salvage accepted a restarted node's diverged log

**Found by** an independent model-run test of [the fix of K118](k118-salvage-copied-older-state.md).

**How it showed.** During the copy, a node restarted from an older directory with a deposed leader's longer log. The command exited with 0, and had 11 to 20 of 300 accounts.

**Cause.** That fix compared the index, and an index names no entry without its term.

**Fix.** Once a shard's stream has begun, the command checks that the node still has the boot ID of the report by which it was selected. Otherwise it asks the next replica. Released nodes report a boot ID, but no term in the stream.

**Test.** `TestSalvageSkipsReplicaThatHasGoneBack` has this case too.

**Cost.** One call per shard. After a harmless restart of a shard's only source, the command must be repeated.
