# K153: a failed `clear-lost-state --all` started some shards, and the runbook then lost their writes

**Found by** an independent model-run test that followed the runbook. It is a regression from [the fix of K121](k121-damaged-copies.md), whose journal entry had even listed the partial effect as a cost.

**How it showed.** Three of seven copies were damaged. The command failed, but had cleared the other four, and retrying clients deposited into the shards that then served.
The runbook said to repeat the move from the originals, which lost 24 of 24 acknowledged deposits.

**Fix.** The call first asks every node, and clears none if one is silent or damaged. The runbook allows the repeat only then.

**Rejected.** A field `check_only` in the request: an older node would ignore it, and clear its marks.

**Test.** `TestRefusedClearLostStateClearsNoNode`.

**Cost.** One field, `NodeInfo.log_damaged`. Beside a dead node, the operator must name each node. A node that dies between the two rounds still leaves the others cleared; the error then lacks "no node was cleared".
