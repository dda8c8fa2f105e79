# K207: a backup lengthened holds after two fast clocks of three

**Superseded** by [an absolute deadline for each hold](hold-expires-at.md), which closed this issue. The rest describes protocol version 4.

**Found by** a model's reading of [K48's sixth fix](k48-outage-not-counted.md#a-fast-minority-before-a-power-loss), and then reproduced on real processes.

**How it showed.** Three of five machines rebooted, two with clocks 55 s fast, and opened holds of 10 s. After a power loss all clocks were right, and the source refused the overdue captures. After a backup and a restore, 4 of 4 paid.

**Cause.** A `Capture` measures a gap from the lower bound on the wall time before it. A backup used the median, because it had one time per hold and that must not be too short.
It also lacked the two other checks of a `Capture`: a wall time that is over a minute behind the shard's clock, and a gap whose start has no wall time.

**Fix.** The [margin](k194-skew-blocks-salvage.md) of a restored hold comes from the function with which the source judges a `Capture`. So the restored cluster captures no hold that the source would have refused at the backup.
That needs protocol version 4: an earlier backup still ignores [the gaps of an upgrade](k193-hold-from-before-upgrade.md).

**Tests.** `TestFastMinorityBeforePowerLossLengthensNoRestoredHold`, `TestResetWallClocksLengthenNoRestoredHold`.

**Cost.** If most clocks are over a minute behind the shard's clock at the backup, the restored holds that span the outage can only be voided or expire. A backup after the correction has no such margin.
