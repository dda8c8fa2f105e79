# Links after a rollback, and the closings of a hold

## The fault

A destination knew a transfer only by its link's sequence. `TestTransfersAfterRollbackOfAllDisks` restarts seven nodes from disk copies that were taken
a second apart, and sends 1,200 new transfers. In six finished runs with the binary of 8f30b3f, 204 stayed pending every time. Two runs answered 1 and 4 transfers `applied`
without a credit, and two gave new transfers the `destination_not_found` of a lost one.

The kind is wider than the replayed answer:

| Rolled back | Effect in 8f30b3f |
|---|---|
| The source, and the destination remembers the sequence | Another transfer's answer, and so a wrong settlement or refund |
| The source, and the sequence is below the destination's floor | Pending for good |
| The destination | The floor passes credits that are gone, and nothing reports it |
| Either | A backup's join can count an uncredited transfer as credited |

## Options

| Option | Verdict |
|---|---|
| `clear-lost-state` starts a new epoch | Misses a rollback in place, which needs no command |
| An epoch per leader term | The destination needs an inbox per term, and an order among terms that a rollback reuses |
| Sequences that start at the wall time | Needs a sparse window, and hides that money was lost |
| A proof per answer, a stop, and a reset by the operator | Chosen |

A proof cannot help below the floor, where the answers are forgotten. There, a new transfer must be delivered and an old one must not. The leader knows which
transfers it has debited itself, but a change of leader loses that, and those are frequent after a restart of all nodes. So each term logs its wall time once, and a transfer has that *stamp*.
The inbox keeps the highest stamp that it may have forgotten. The comparison is safe with any clock: a wrong one only moves a transfer from undelivered to in doubt.

A transfer in doubt was credited or refused in the lost history. Calling it applied would be right in most cases, and a wrong answer in the rest. So the reset prints it, and its outcome is `expired`.

The epoch is the high 15 bits of the sequence. Settlements, refunds and floors then need no new field, and a delayed credit of an old epoch is below the floor.
Detection needs a credit, so the reset covers idle links too. Otherwise they would stop one by one for days.

Not covered: a second rollback to a copy in which a link was stopped delivers its waiting transfers again. No total per link says how much money a rollback moved.

## Closings

`Void` answered `hold_captured` from the existence of a capture's record, whether that was pending, refunded or credited. The simulator's oracle allowed all three, which is why 1,500 seeds passed.
Now every closing that follows a capture waits for it, and gets its rejection. `applied` for such a `Void` was considered, but a `Void` after an expiry is rejected too, and the caller learns more from the reason.

A closing's record has a hash of the command, and no amount. A whole capture now stores the hash with the hold's amount, and a mark. That changes replicated state, so the stamp switches it on.

## Reverted additions

**Reverted.** The rest of this entry was written with code that is not in the product; see [reverted-speed-work.md](reverted-speed-work.md).

Not covered: no total per link says how much money a rollback moved.

### A rollback of a reset

If the source returned to a copy from before a reset, and the destination kept the credit that followed it, the next reset credited the transfer again and reported nothing.
`TestRollbackOfResetCreditsNoTransferTwice` gave 30 for 20 in three ways. Each trusted that a transfer has only one sequence:

| Trusted | Now |
|---|---|
| The source's stored "undelivered" | It lasts one term. A rollback starts a new term, whose leader sends the credit again |
| The stamp of the forgotten answers, for a credit of an earlier epoch | The stamp of all answers counts |
| The reset's stamp, which a wrong clock can put below the debit's | The higher one stays |

The transfer is then in doubt, and the reset prints it. Two options were not built. A credit could carry its earlier epoch, which needs a field in the credit, the transfer and the inbox.
A reset could always take the next epoch and so repeat the lost sequences, but they differ if the copy has other unsettled transfers.
The `Stamp` that ends suspensions has a flag, so that existing logs replay unchanged.

What remains needs a destination that remembers every transfer for good: a resend whose debit was lost, and a source and a destination from two histories that each had their own reset.
