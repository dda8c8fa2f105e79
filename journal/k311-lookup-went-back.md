# K311: Lookup answered `pending` after `applied`, and `voided` before the money had returned

**Found** by an independent model-run test of the manual's caveats. A transfer was acknowledged, its source's leader was killed, and the destination's cell was paused. `Lookup` then answered `pending`.

**Cause.** A caller is answered as soon as the destination has committed the credit, and the source logs that later. So only the leader of that moment knows of the acknowledgement. Its successor took its own lack of an answer for the state of the transfer.
Reading the code showed three more ways to an earlier state. Each has a scripted test.

- A payment with a decision had the same fault.
- A read needs no leader, so a deposed leader passes its barrier until the next one has committed an entry. In that time the new leader could answer `applied`, and the old one then `pending`.
- After an acknowledged `Void` of a hold with several payers, `Lookup` waited for the decision that had opened the hold. If an answer to that was delayed, it said `pending`.

**Fix** (`shard/lookup.go`). When a leader applies its first entry, it marks the transfers and decisions in the store as inherited. Their `Lookup` waits for the other shards as before, and then gets `unavailable`.
Before that entry the leader answers no `Lookup` of an unsettled payment. A closed hold waits only for the decision of its closing.

| Option | Verdict |
|---|---|
| Acknowledge only after the settlement | A third commit in every transfer |
| Never answer `pending` | The leader of the debit does know, and a status page needs that answer during an outage |
| Tell the terms apart by the transfer's stamp | Stamps are wall times, so two can be equal, and a decision has none |

`Resolve` still answers `pending` in these cases. There it is no state of the payment: like `unknown`, it means that the caller must ask again, and programs rely on that.

## Deferred refunds

`voided`, `hold_expired` and a refunded `rejected` are final, and say that the payer has the money. If its plain key had been overwritten by something that is no balance, the money was still held.
`Lookup` now answers `refund_deferred` until it has arrived. `pending` would have been earlier than the acknowledged `Void`, and a `Void` that waits for the money might never end.

A deferred refund has the origin of its payment. The new state needs protocol version 6, and an earlier shard answers `unavailable` instead.
An origin does not name its payer. So at first a deferred credit from another payer, with the same idempotency key, changed the final `voided` of the key's own hold to `refund_deferred`.
An independent model-run test of the fix showed that. Such a credit now has a mark in its fingerprint, which a deferred refund did not use (`TestDeferredCreditDoesNotChangeStateOfPayeesHold`).
A payment whose *payee* has deferred the credit is `applied`: the amount is then held for the payee, in another shard.

**Cost.** After a failover, a `Lookup` of a payment whose other shard is down fails at its deadline, where it answered after 0.3 s. Each deferred refund has one more index entry.

**Tests.** `lookup_order_test.go` in package `engine`, and the mutants in `mutants_lookup_order_test.go`.
The simulator's ledger runs now compare each `Lookup` with what callers had learned before it began. The test of statements on real processes no longer tolerates `pending`.
