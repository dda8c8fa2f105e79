# K80: settled transfers left memory that was quadratic in the shard count

**Found by** an independent model-run test of payments.

**Symptom.** With 3,072 shards on five nodes and no fault, 14,189 transfers took each node to its memory limit of 1 GiB, and all writes were refused, also after a restart. `wqkv_state_bytes` showed 6 MB.

**Cause.** Outboxes, inboxes and the leader's link states were arrays indexed by the peer shard, so one transfer allocated an element for every lower shard. Nothing counted them.

**Fix.** A `linkTable` has only the used ends, sorted by peer, so views, digests and checkpoints are byte for byte what they were. A Go map would need sorting for each view and more memory per link.
`reset-links` gives every link a floor, which would bring the square back, so links that were only reset share one implicit floor; a load finds it again. The leader's states are dropped when it has no delivery.
An inbox now releases the array of a past burst, and `Stats` counts the links.

**Tests.** `TestUnusedLinksTakeNoMemory`; `TestSparseLinksHaveTheFloorsOfAnArray` compares random uses, resets and reloads with an array.

**Remainder,** until [the limit](#a-limit-on-the-links). A used link keeps about 150 bytes for both ends for good: without its floor a delayed credit would apply twice. So the cost still reaches shards × replicas per node × 150 bytes once every pair has had a transfer:
20 MB at 2,400 shards on 300 nodes, but 1.4 GB at 3,072 on five, after about ten million transfers. The sizing rule has that term. Retiring idle links would need an exchange between both shards.

**Cost.** A binary search per access. No format changes.

## A refusal of such layouts, undone

`34bfaa2c` made `init` and the `node` commands refuse a layout whose links could exceed a tenth of a node's `memory-limit`, at replicas × shards × 150 bytes. 2,400 shards of six replicas then needed 6.9 GiB on 7 nodes, 790 MiB on 63 and 165 MiB on 300.

It was undone. The bound assumes transfers between all shards, so it refused clusters that send none, among them the 32,768 shards of [K313](k313-restore-of-the-most-shards.md)'s test and two of the project's benchmarks. And a link still kept its state, so the test of K80 still failed.

**Not built.** Packing idle links would leave about 25 bytes each: two floors, two stamps and the proof of the last credit. The cost would stay quadratic, and with uniform transfers almost every link is idle when it is used, so each transfer would unpack two ends in apply.

## Why the floors stay

A delayed copy of a settled credit must be ignored, and a first credit must be applied. Both can arrive after any delay: the first from a paused former leader, the second after an outage of its source.
They differ only in whether the source has settled that sequence, so the destination must keep that per source, or ask it.

| Option | Flaw or cost |
|---|---|
| Drop an idle inbox | The delayed copy is credited twice |
| One stamp per shard, below which credits are refused | It also refuses the first credit of a source that was down for longer, whose money then stays in transit |
| Drop the outbox alone, and continue from a sequence above all dropped ones | The destination takes the skipped sequences for lost credits, and stops the link. Without that check a rollback of the destination goes undetected |
| Open each link by an exchange with a number from the destination, and retire it by another | Safe on paper. It needs new entries and a protocol version, two more commits on every cold link, and new rules for snapshots, restores and `reset-links`, which all compare the two floors |

None was built, so this does not show that no safe fix exists. Leaving out the last option is a judgment of risk: the remainder costs memory that the sizing rule predicts, and a mistake here creates money.

## A limit on the links

All of those options tried to retire a link. But since protocol version 6 a transfer need not open one: the two-phase commit keeps nothing per pair of shards,
and a leader already chooses it for a [key that is being converted](k417-busy-key-cannot-be-converted.md).

**Fix.** A node divides a tenth of its `memory-limit` among its replicas, at 260 bytes per link. A leader whose shard has that many outboxes collects votes for a transfer or a capture to any other shard.
Every inbox is the end of an outbox, so the total is bounded. No entry or format changes, and no floor is dropped. 2,400 shards on 300 nodes need 30 MB of a budget of 430, and keep all their links.

| Five processes, 512 shards, a limit of 128 MiB, one run each | Before | After |
|---|---|---|
| State bytes added by each transfer from about the 125,000th to the 230,000th, with its outcome | 155 | 69 |

360 combinations of payer, payee and call gave the same balances with and without links, on processes. The responses differed only in `refunded`,
and for a payee that has both another asset and no room: the link names the asset, and the votes name `max_balance`.

**Cost.** A transfer beyond the limit takes the CPU time and the extra commit of a payment between accounts, and a [rollback](../docs/payment-protocol.md#after-a-rollback) is not detected for it. The first destinations keep their links, however seldom they are used.

**Limits.** Links from before version 6 stay. The leader judges by its applied state and its own memory, so unapplied transfers can exceed the limit, as can one whose balance suffices only when it is applied.

**Tests.** `link_limit_test.go` in package `engine`, with a mutant. Every other ledger seed of the simulator has room for at most two links per shard.

**Review.** An independent model-run test crossed the limit with clients of both releases, unequal memory limits, kills, pauses, a backup and a restore, and found no wrong answer.
It replaced the expected failure, which demanded no state per pair at all, with one for the bound itself. On five nodes with 128 MiB, 181,611 settled transfers left 12.6 MB, of the 13.4 allowed. At version 5, 130,760 left 21.0 MB.
