# K118: a salvage copied an older state than it had selected

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A node restarted from an older directory during the copy. The command exited with 0 and had 1,000 of 2,000 keys.

**Cause.** It remembered the selected node, but not its index.

**Fix.** A part below the selected index fails the attempt, and the next one asks another replica that had applied that index, or had it in a log of the same last term. If none is left, the command fails and asks for a repeat.

**Test.** `TestSalvageSkipsReplicaThatHasGoneBack`.

**Cost.** None without such a restart.
