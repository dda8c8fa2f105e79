# Transfers and holds

The wallet example's transfer, compare-and-sets with recovery code, reached 92 payments/s to one merchant, where 5,000 are needed.

## Protocol

| Option | Verdict |
|---|---|
| Two-phase commit with locks | Isolated, but a lock held for two commits caps a merchant at a few hundred per second |
| One entry for two keys in one shard | A read waits only for entries that name its key, and would skip the second. It would serve one transfer in 128 |
| Debit, deliver, settle | Chosen, also within one shard. A reader can see the debit first |

**Deduplication.** Request outcomes expire, so the destination cannot use them. In-order delivery needs only a counter per link, but the router
retries and hedges out of order, and one batch at a time would add up to a commit of waiting. The destination keeps one byte per delivery above a floor instead.

**The answer** is sent when the credit is committed, since that is final: two commits, not three. Settlements are logged once per tick, for all
links together. A `Resolve` in between waits for the delivery, so that it does not say `pending` for a transfer that was just acknowledged.
A refusal waits for its refund, so that the caller can spend the money again.

**Transport.** Peer frames would save system calls, but a peer costs heartbeats and health state, and at 300 nodes every node would become a peer of
every other. They would also need leader discovery, hedging and relaying again. Credits are ordinary requests of the embedded router, which has all that,
batches per destination node, and runs in the simulator. Only this design was built.

**Bounds.** A limit per link alone lets 127 shards put 8,192 transfers each into transit to a dead one. So a leader also refuses new transfers to a shard
that has been silent for a second. Credits have twice the clients' admission limit, or waiting transfers could keep out the credits that they wait for.

## Changed accounts

Refusing `Delete` and `Put` while an account has holds would need a count per account on the path of every write, and a reserve against overflow. It would also
refuse "sweep, then close" during the 20 ms before a settlement, and make an unconditional write fail for programs that never check. Instead a
refund recreates a deleted key, or stays held until it fits.

A `Capture` that overtakes its hold is rejected, and a delayed copy of it could then succeed, against promise 6. So it cancels the hold.

## Checks

The simulator runs payments in 40% of its seeds, on keys that other clients overwrite and delete, and checks conservation after every entry. It found no fault
in the first 2,000 seeds, so each mutant in `test/mutation/mutants_payments_test.go` was also given to it. It caught all twelve within 200 seeds. The rarest were
`shard_clock_follows_wall_clock` (2 seeds) and `refund_after_credit_error` (3).

## Cost in the store

`BenchmarkTransfer` in `internal/kv` applies a follower's three steps: 3.9 µs per transfer, against 1.5 µs for an `Add` in the same run, on a busy
machine. Two key writes are the floor. The rest is mostly cache misses on the links and the index of transfers, which are not prefetched.

Both changes below were timed alternately on an overloaded machine, so only shares of a profile mean anything.

| Change | Before | After | |
|---|---|---|---|
| The leader's tick forgets a delivery by its entry's index, not by a lookup in the store | 2.3, 2.4, 4.0% of a node's CPU | 1.3, 1.4, 1.8% | Kept. Throughput did not change beyond the noise |
| A settlement prefetches its transfers in batches of 32 | 23 to 30% of the benchmark, in four runs | 22 to 30% | Dropped before it was committed |

## A stall is logged

Each leader measured a destination's silence from its own election, so every change of leader admitted another second of transfers, and captures were never refused. A leader now logs the stall,
and the store refuses both kinds until the link's next settlement. The cost is that a hold can expire while its destination is down.

The check was 8,000 transfers/s or captures/s for 10 s into a stopped cell, from one client, beside 200 transfers/s from the same account within its shard. The source's leader was killed twice. The amount in transit
stayed at 8,064 to 8,192 in every run. With the router's old limit per shard, 560 and 928 of the 2,000 other transfers failed. With its window, none failed in four runs.
An earlier version of the window refused 1 to 245 on a busier machine, probably because the waiting transfers keep their permits when it shrinks. Releasing those after 300 ms gave 18, 0 and 0 failures against 1, 4 and 13, and was not kept.

## A leader that is cut off from a cell

Its credits never arrived, while its followers could reach the cell and nothing judged it faulty.

| Option | Verdict |
|---|---|
| Hand over the leadership when a link stalls | Churns for as long as a cell is really down, and fails if each member is cut off from another cell |
| Pass credits to followers in peer frames | Needs new messages for what the router's relay already does |
| The router relays a credit through a member of its source | Chosen. It tries the next member every 400 ms, and keeps the one that answers |

With the leader cut off, 80,000 of 80,000 transfers at 8,000/s succeeded. Before, the first stayed pending for the test's 20 s.
