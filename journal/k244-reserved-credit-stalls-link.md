# K244: a credit that only a reservation refuses stalls its link

**Found** by a model-run review of the design of accounts, and shown on real processes.

**How it showed.** A payment reserved the whole `max_balance` of an account, and its coordinator's shard lost its quorum. A plain key then paid that account.
From then on, all transfers between the plain key's shard and the account's got `unavailable`, although both shards served.

**Cause.** The destination left such a credit unanswered, since the reservation might be aborted. The source took that for silence. The credit also kept the link's floor, so the link would have been full 8,192 transfers later.

**Options.**

| Option | Why not |
|---|---|
| Count the refusal as progress | The floor still fills the link |
| Reject the transfer | It would be rejected for good because of a payment that never applied |
| Refund it without an outcome | A resend would debit the payer a second time in its history, and a captured hold cannot open again |
| Let the destination keep the credit until the reservation ends | The answer would need a new message, and a new kind of money in transit in each snapshot |

**Fix.** The destination commits `reserved` as the answer to that sequence number, like any refusal, so that no copy of the credit can apply later. After a delay that doubles from 10 to 160 ms, the source logs a `Refund` with that reason.
It returns no money and records no outcome, and moves the transfer to the link's next sequence number, as a reset of the link does. The callers keep waiting, and the transfer stays `pending`.
Once 16 transfers wait for one payee, the leader refuses further ones to it as `BALANCE_RESERVED`, before any debit.

**Cost.** While a reservation lasts, each waiting transfer adds about six entries a second to each of the two logs. At the bound, a transfer that is small enough to fit is refused too.
If the source is rolled back beyond the guarantees, it can deliver a transfer again whose later sequence number was credited, as it can repeat any lost debit.
Only an account gives this answer, so no log of protocol version 5 has it.

**Tests.** `reserved_credit_test.go` in package `engine`, and `TestReservationRefusesAndStoresNothing` in package `ledger`. The simulator requires that such a `Refund` has no outcome and moves no money.
