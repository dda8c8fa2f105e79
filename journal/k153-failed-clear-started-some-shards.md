# K153: a failed `clear-lost-state --all` started some shards, and the runbook then lost their writes

**Found by** an independent model-run test that followed the runbook. It is a regression from [the fix of K121](k121-damaged-copies.md), whose journal entry had even listed the partial effect as a cost.

**How it showed.** Three of seven copies were damaged. The command failed, but had cleared the other four, and retrying clients deposited into the shards that then served.
The runbook said to repeat the move from the originals, which lost 24 of 24 acknowledged deposits.

**Fix.** The call first asks every node, and clears none if one is silent or damaged. The runbook allows the repeat only then.

**Rejected.** A field `check_only` in the request: an older node would ignore it, and clear its marks.

**Test.** `TestRefusedClearLostStateClearsNoNode`.

**The first fix missed three kinds of copy,** two of them found by another independent model-run test. Without a manifest no replica survived, so the node forgot the damage after a second.
A corrupt checkpoint was only logged. An empty directory looks like a new disk. With three copies of the first kind, `--all` exited with 0, and 24 of 40 keys accepted writes.
A node now keeps the damage while a replica is missing, and counts corrupt checkpoints. For empty directories the call reads every node's replicas, and refuses if those without data have a write quorum of some shard.
Fewer empty ones pass, since every shard then recovers whole. Test: `TestClearLostStateWithThreeIncompleteCopies`.

**Cost.** One field, `NodeInfo.log_damaged`. Beside a dead node, the operator must name each node. A node that dies between the two rounds still leaves the others cleared; the error then lacks "no node was cleared".
