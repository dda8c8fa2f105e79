# K210: after a second restore, `Resolve` canceled ignored request IDs

**Found by** an independent model-run reading of [the fix of K5](k5-request-ids-around-a-restore.md), and reproduced on processes.

**How it showed.** `restore --ignore-future-request-ids` loaded a backup whose request IDs were 10 minutes 55 s ahead of the restore's fence. That cluster was backed up and restored at once, without a flag or a wait.
`Resolve` then said `canceled` for 26 of 26 applied writes. Without the second restore it said so for none.

**Cause.** A backup's bound on request IDs included the horizon of lost writes only if that was over 11 minutes above the fence, but the next restore's own horizon covers 10.
The extra minute spared a wait after a restore from before version 4, whose time is estimated slightly late.

**Fix.** The comparison uses the 10 minutes exactly. In the same run the second restore now waits for the request IDs' date, and none of the 26 is canceled.

**Test.** `TestSecondRestoreCancelsNoIgnoredRequestID`, which also checks that an ordinary restore causes no wait.

**Cost.** That wait, of up to 11 minutes. A cluster that was restored below version 4 and then upgraded can cause it too, until 10 minutes after that restore.
