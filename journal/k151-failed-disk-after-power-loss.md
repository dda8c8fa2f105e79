# A failed disk stopped all shards after a power loss

**Found by** an independent model-run test of recorded histories. Every voter returned, one got EIO at its first flush, and 32 of 32 keys took no write. The [fix for old disks](k2-old-disks.md) caused it.

**Cause.** The recovery needs a reply from every voter, and a replica with a failed disk answered only reads.

**Fix.** It answers votes and appends with unflushed replies, like [a stalled one](k127-power-loss-with-all-voters-up.md), and shares its entries with a candidate. It takes no entry, and counts toward no threshold, so this costs nothing.

**Tests.** `TestRebootsBesideFailedDiskRecoverAlone` and `TestFailedDiskWithLastCopyLosesNoWrite`. On real processes all keys took a write after 5 s.
