# K415: payments that have each reserved what the other needs never end

**Found** by an independent model-run test of payments, on real processes.

**How it showed.** With 100 ms of delay on every node and no fault, 40 callers wanted the last money of the same two accounts, half of them with the legs in the other order.
For some pairs of accounts no caller had an outcome after 18 s. [An earlier test](payments-with-legs.md) without delay had found the router's jitter enough.

**Cause.** Each payment reserved its further payer, and was refused at its first payer, which another had reserved. Both aborted. The router's random delay is bounded by the caller's deadline, so enough callers always overlapped.

**Options.**

| Option | Why not |
|---|---|
| A delay that grows with the refusals | It ends at the deadline, and a resend starts it again |
| Wait-die by the time of the first send | Each posting would store a priority, and a refusal would have to search the key's postings. An older caller that arrives later also displaces the winner |
| Ask all keys one by one, in order | Every payment would pay a round for each key |
| Release the higher keys, and ask them again in the same attempt | The abort can overtake the second `Prepare`, whose answer then names a posting that is gone |

**Fix.** The hashes of the keys give the order, which needs no new state in the log. An attempt that is refused at a key, and has reserved only lower ones, keeps its postings and asks again in each tick,
for 100 ms plus four times its duration so far. At its first key it submits the same votes again, which is safe because the refused entry is applied and the attempt still runs. Any other attempt aborts, as before.
Only debits count as reserved, and keys that the node has found reserved in the last 5 s. Its next attempts ask such a key before the higher ones, so that those that will lose it leave the higher keys to the winner.

With 100 callers for each of 6 pairs, 3 pairs had no outcome after 18 s before the fix. After it, one payment of each pair applied, the others were rejected, and no call failed.

**Cost.** A payment that includes a recently reserved key takes one more round for it. An attempt that waits adds an entry to that key's log in each tick, and delays its `BALANCE_RESERVED` by the wait.
A node that has met a reservation keeps a table of 16 KiB.

**Tests.** `TestOneOfTwoPaymentsWithCrossedReservationsApplies` in package `engine`, and `contention_test.go` in package `coordinator`.
