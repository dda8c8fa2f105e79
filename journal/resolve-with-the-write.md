# Resolve takes the original write

**Problem.** `Resolve` took a key and an identity. With a transfer's `to` as the key it found no record, stored a cancellation there, and answered `canceled` for an applied transfer (K7).
It compared no arguments, so for a reused identity it answered `applied` for a debit that had been refused. And it could not settle a `Capture` or a `Void`, which have the identity of their hold.
[api-version.md](api-version.md) describes how the old form ends.

## The command

| Option | Problem |
|---|---|
| A flag on the write itself | The leader treats a `Put` or a `Transfer` specially in many places: turns predict its success, and debits are admitted. Each would need to know the flag, and one omission applies a write |
| The client sends the fingerprint | It is keyed with the shard's secret, which no client has |
| A new kind with the encoded write as its value | The key and the identity are there twice, and a value at the limit no longer fits |
| **`Resolve` with a flag, the write's kind, and its arguments in their usual fields** | A `Resolve` of a large `Put` logs the value again |

With the last, all code that knows `Resolve` stays right, and the fingerprint comes from the function that a resend uses. So a write that an earlier release recorded compares equal, in whichever form it was sent.

The flag needs protocol version 5. A new client could fall back to the old form and a resend, as the old examples did. But a resend applies twice if the record expires between the two calls, and it cannot settle a closing.
So the call is refused with `UPGRADE_INCOMPLETE`, and the upgrade changes the clients after the nodes.

## Closings

For a closed or missing hold, the answer is that of a repeat. The question is what happens to an open one.

| Option | Problem |
|---|---|
| Execute the closing | A caller that gives up would pay |
| Void the hold | It needs no new state, but `Resolve` would move money, and the `Resolve` of a `Void` would apply it |
| Cancel it in a record of its own | The record expires after `idempotency_retention`, and the hold can be open for a year. A delayed copy would then apply |
| **Mark the open hold** | The hold can then be closed only by the other method or its timeout |

The mark covers every `Capture` of the hold, as a cancellation of any identity covers all arguments. An amount above the hold's is rejected instead, since it can never apply.
Once the hold is closed, a canceled closing gets the usual reason, such as `hold_expired`; `amount_exceeds_hold` has always changed in the same way. It is never `applied`.

The two bits are in the byte that has the reason of a debit's outcome, which was always 0. So checkpoints, state copies and every kind of backup record have them, without another format.
An earlier release ignores them, so a backup in the old format keeps a canceled closing only if it is restored into this release.

## Update

The first design put the `Put` that an `Update` had sent into its error. That value does not always exist: a call can time out while the functions of the calls that were merged with it still run.
Waiting for them would break the deadline. Evaluating the batch again without that call could starve a backlog, whose earliest deadline is always near.

An `Update`'s key and request ID both come from the library, so neither mistake is possible. Its `UpdateRequest` is opaque, and is sent without arguments. That also works at protocol version 4.

## Checks

The simulator sends all three forms: with the write, with other arguments, and with neither. It also resolves a quarter of the closings. In 300 seeds, 650 Resolves were refused for other arguments,
and 267 answers to a Resolve reported a canceled closing. Four mutants cover the comparison, the dispatch, the mark and its storage.
