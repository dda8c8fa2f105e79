# A small skew can block a backup after a power loss

**Found by** an independent model-run test of [the refusal of a backup](k156-backup-revived-overdue-hold.md#regression-a-backup-shortened-holds). Two nodes were left, with clocks 3 s apart, and a hold came due each second. `backup --salvage` failed after 60 s.

**Cause.** At every instant some hold is due by one clock and not by the other. Either clock can be the right one, so either value is a wrong answer in one of two histories that look the same: a capture after the timeout, or an early expiry.

**Open.** The refusal stays. It names the remedy, which is to correct the clocks and needs no restart, and it loses nothing.
A larger tolerance only admits later captures. A record with both times would end it, and was not tried: it changes the backup's format, the restore and the hold's state.
