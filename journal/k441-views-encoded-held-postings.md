# K441: every view encoded all held postings in apply

**Found by** an independent model-run test of the operator's commands at the limits.

**Symptom.** With 40,000 open holds of 16 payers each, every export or backup stalled writes for 0.2 to 0.8 s, and caused up to 50 elections. Each checkpoint and state copy paid the same for its shard.

**Cause.** The ledger reuses the slots of postings and decisions, so `OpenView` encoded them all. Pending postings are bounded, but held ones, and the decisions that close them, are not. A snapshot does that in all replicas of a node at once.

**Options.** An immutable object for each held posting would add allocations to every hold, and leave the decisions as they were.

**Fix.** An item never changes while its slot is used, so a view copies the pointers, and its reader encodes them. Each slot has the pool's count of views at its allocation. If that has changed when it is freed, a view may have it, and it is left to the garbage collector.

**Result.** The slowest write during three exports took 6, 23 and 9 ms, without an election. Before, on the same machine: 436, 308 and 192 ms, with 50 elections.

**Cost.** One allocation for each item that was in use when a view was opened. Opening a view still copies 8 bytes for each item, as it does for each hold. No format changes.

**Tests:** `TestOpenViewCopiesOnlyPointers`, `TestViewsAreUnchangedWhileSlotsAreReused`.
