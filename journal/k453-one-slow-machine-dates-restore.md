# K453: one slow machine dated a restore that ran on it

**Found by** an independent model-run test of [the fix of K443](k443-wrong-minority-dates-backup.md), which caused it.

**How it showed.** Two of five nodes were down, one was 20 minutes slow, and `restore` ran on that machine. `Resolve` answered `canceled` for a write that the old cluster had applied, and its resend applied again.

**Cause.** The command's clock decided if one node agreed with it. On a node's machine those two are one clock, which overruled the two right ones.

**Fix** (`backup/cluster_clock.go`). The bounds then span the command's clock and the time of most nodes that answer. A wrong answer now needs both to be wrong.

**Cost.** The command cannot tell this case from two fast nodes beside two dead ones. Those again date a restore, as in commit cc1d362a, so the new cluster refuses request IDs until that time. So does one fast node whose machine runs the command.

**Test.** `TestClockOffsetFollowsMajorityOfNodes`.
