# K196: `clear-lost-state --all` proceeded although a witness was unheard

**Found by** an independent model-run test of [the refusal of incomplete copies](k166-zeroed-log-tail.md). Two copies were old, and the only node that knew this answered the command while its frames were dropped.
The command exited with 0 after 3 s, and 16 of 16 acknowledged writes were lost.

**Cause.** The check waited for the witnesses, and went on at its timeout.

**Fix.** It returns `unavailable` then, unless `--accept-damage` is given. A removed node is not awaited: a replica that missed the removal still has it as a peer, and would have blocked the command for good.

**Tests.** `TestClearLostStateOfAllNodesRequiresAllWitnesses`, `TestRemovedNodeIsNotAwaitedAsWitness`, and the mutant `clear_ignores_unheard_witness`.

**Cost.** With a broken link, or nodes that take over 3 s to connect, the command has to be repeated. The command for one node still goes on after 3 s, since it is the way to start without a lost peer.
