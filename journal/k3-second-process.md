# A second process under one name split every shard

**Found by** an independent model-run test of the documented limits.

**Symptom.** n1 is paused and replaced. It resumes in the partition {first n1, n2, n3} | {second n1, n4, n5}. All 16 balances of 100 paid a debit of 100
on one side and one of 90 on the other, whether the replacement had an empty or a copied disk.

**Cause.** A reply without the recovering flag counted in full. Nothing durable said that its process had been superseded.

## Fix

At protocol version 4 the entry that ends a recovery names the node and its boot ID. Each node's newest such entry stays in the base record and in state copies.

- A replica that has recovered, and then receives an entry with another boot ID for its node, has lost state and recovers again.
- A coordinator counts a read reply or vote as lost state if it claims to have recovered, and its position is before the newest entry for its node.

The entry commits only on members that intersect every quorum without that node, so a coordinator that lacks it meets a position ahead of its own.

## What the first design missed

The plan was to compare each reply's boot ID with the newest entry's. These cases were found on paper; each now has a schedule and a mutant.

| Case | Answer |
|---|---|
| One leader names the first process, the second, and the first again. The first then recovers by its early entry, and its boot ID matches | The coordinator compares positions, not boot IDs. A replica ends no recovery by an entry that is not its node's newest |
| A read's coordinator receives the entry between a reply and the count | Replies are kept as sent, and judged when they are counted |
| A delayed reply of a process that has ended makes the leader name it last, which marks the living one as lost | After naming a process, the leader ignores replies to all earlier requests |
| A leader whose map still has version 3 appends a plain no-op after a named entry | It names whenever its log does |
| With R < W, a block-level clone recovers under rule C beside silent members that have R votes together with the original | A write under rule C needs the doubtful members to have fewer than R too |

Acknowledgements need no check by the leader: one at or after the entry follows the replica's own check, and one before it is for entries that the replacement has too.

## Tests

`replica/incarnation_test.go`, the mutants in `mutants_incarnation_test.go`, and the simulator's fault "second machine", in which two machines of one node
take turns on the two sides of a partition. The three cases with real processes pass.

## Cost and limits

24 bytes per recovery entry, about 30 per member in a base record, and 8 per reply of a recovering replica. A table with R < W waits for a silent voter in a few more cases after a reboot.

A replacement that recovered before the raise to version 4 fences nothing. Replaced processes that have R votes among themselves still answer stale reads: they need no other node, so nothing can tell them.
A virtual machine that returns to a *memory snapshot* has the boot ID that the log names. After (1) a pause without writes and (2) a write that it acknowledged and then forgot,
it and the voters that missed the write are in the same state, and (1) requires an answer.
A second, model-run reading confirmed this. Distrusting a node after each long pause would not be enough either: a snapshot also restores the guest's clocks, so the node can answer before it sees any pause.
Only a signal from the hypervisor differs, which not every one sends.
