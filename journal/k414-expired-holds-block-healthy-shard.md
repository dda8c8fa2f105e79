# K414: holds that expire during an outage block a healthy shard

**Found** by an independent model-run test of payments, on real processes.

**How it showed.** 70,000 holds had a further payer in a cell that went down, and expired. Until the cell returned, every payment between two accounts of the healthy shard got `resource_exhausted`.
Its idle leader used 45 to 107% of a CPU, and a write took over 100 ms instead of 5 ms.

**Cause.** Each expiry leaves a decision until the further payer has its `Finish`. One limit counted the decisions for all destinations, and expiries, which need no votes, filled it.
And each tick decoded every unfinished decision, because only a sent message used up its budget.

**Options.** A limit for each destination would make the rules of apply depend on the number of shards, and still refuse nothing useful: a payment's own votes already need its shards.

**Fix.** The limit no longer counts a decision that ends a held posting, since it replaces a hold, which is data too. That includes a `Capture`, whose further payer does not vote if its amounts are 0.
Every other decision had the votes of all its destinations, so an outage adds only those that were in flight.

The leader queues each unsent `Finish` by destination, serves the queues round-robin, and passes over a silent shard at once. A tick visits only the decisions that have a waiter or can be settled,
and looks for new ones from the end of the table. It finds them by comparing two counts, so a new leader first forgets those that its predecessor has settled.

**Cost.** 16 bytes on the leader for each queued `Finish`. The rule of apply exists only at protocol version 6.

**Tests.** `TestUnfinishedClosingsOfHoldsBlockNoPayment` in package `ledger`, and `finish_queues_test.go` in package `coordinator`.
