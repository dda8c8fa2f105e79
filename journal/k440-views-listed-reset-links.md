# K440: after `recover reset-links`, every view listed all pairs of shards

**Found by** an independent model-run test of the operator's commands at the limits.

**Symptom.** With 3,000 shards on five nodes, 100 keys and no transfer, a backup after the reset took a node from 112 to 841 MiB. On busy CPUs it deposed leaders and failed. The reset itself was quadratic too.

**Cause.** [K117](k117-reset-links-memory.md) gave the links that were only reset one implied floor, but only in the store. A view made a `Link` for each, in apply, in every replica at once. Checkpoints, state copies and the streams of a backup listed them, and the reset added each outbox before it dropped it again.

**Options.** Expanding the links only while they are written changes no format, but leaves a quadratic cost in each checkpoint, and in the command's memory. It remains for readers that need it.
Storing the earlier implied range was wrong: it ended at the first link with the floor 0, so it depended on when a replica had last loaded its state, and digests would have differed.

**Fix.** `ImpliedLinks` is the outboxes' highest epoch and the last peer that has it. Only a reset changes epochs, so the value is equal on all replicas. A link that misses the reset no longer ends the range.

- A view has that value, and lists only the links that differ. A reset visits only those.
- From version 6 a checkpoint has it as section 200. Below, each link is expanded as it is written, with the same bytes and digest as before.
- A caller that sets `reads_implied_links` gets it in a part. Earlier commands get every link. No backup stores links, so that format is unchanged.

**Result.** The peak goes from 112 to 114 MiB. The backup takes 1.6 s instead of 7.5 s, and the reset 0.3 s instead of 4.7 s.

**Cost.** One section and three fields. The command of `cc1d362a` still receives, and keeps, about 12 bytes for each pair of shards.

**Tests:** `TestUnusedLinksTakeNoMemory`, `TestImpliedLinksAreEqualOnAllReplicas`, `TestLinkThatMissesResetKeepsOthersImplied`, `TestOnlyCallersThatReadImpliedLinksGetThem`.
