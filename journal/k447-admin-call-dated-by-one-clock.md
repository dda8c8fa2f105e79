# K447: one fast clock sets the horizon of a dropped file

**Found by** an independent model-run test of the record under wrong clocks.

**How it shows.** The node that receives `recover drop-file` is a day fast. If the shard has had a write without `first_sent_at`, it then refuses every keyed write for a day.

**Cause.** The call logged that node's own time, and the horizon rises at least to the time of the drop.

**Fix.** The call logs the upper bound that the engine derives from all clocks. The lower one would not do, since the horizon must cover the present.
With nodes down, that bound can be a wrong clock's. The horizon never falls, so the drop is refused while the bounds are over a minute apart.

**The same mistake elsewhere.** `settings set` dated the end of a shorter `history_retention` by one clock. With a fast one, a shard that had missed that retention deleted changes which it would have kept.
It now takes the lower bound, and is not refused: a longer retention protects data, and an early date only deletes less.

The other readings of one clock in admin calls are timeouts, a certificate's expiry, and the limit on the snapshot numbers of a caller who may only read. None of them is stored.

**Cost.** Both calls wait until the node has heard another node's clock.

**Tests.** `TestTimeBoundsIgnoreWrongMinority` and `TestTimeBoundsOfWrongClockBesideDeadNodesDisagree` check the bounds. The calls themselves were checked on processes with an offset clock.
