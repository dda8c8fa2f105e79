# Independent check of payments with legs and accounts

## The problem

[Payments with legs](payments-with-legs.md) came with their own simulator oracle, which can share their mistakes. This is an independent model-run test: a model that wrote none of that code
listed the promises of the docs, read the code for its boundaries, and wrote `test/independent/payments`, which uses only the binary and the public packages.

## Method

About 35 clients pay among 52 keys in two assets, through the Go client, gRPC, JSON and the stream. A payment has 1 to 16 legs, and often repeats a key. A quarter of the keys have the greatest length.
Balances are small, so the rules reject many payments. A quarter of the attempts end after 1 to 9 ms, and a quarter of the writes race with a copy, a `Resolve` or a `Lookup`.
A `Capture`, a `Void` and the expiry race too. Other clients block, empty, close and reopen accounts, convert plain keys, repeat old calls from the archive, and export.

The faults: a minority killed or wiped, pauses, one-way links, everything killed, more than a minority killed, late messages beside a delay of 800 ms, `read_only`, a replaced node and a graceful restart.
A backup without a pause follows each. Three of them are restored into 1, 7 and 12 shards, where the payments around the backup are resent.

The checker needs no search for an order, because each key's statement gives it. It takes a payment's ending from its first key.

| Promise | Check |
|---|---|
| All or nothing, exactly once | Every key has exactly the changes that the ending implies, with their legs and metadata, and no other |
| Each statement adds up | Each balance is the previous one plus the delta, and the last is the key's |
| Each asset sums to 0 | In every export, at the end, and after each restore |
| No rule is broken | Bounds and assets hold at every change. Blocks and closings are placed among the changes by their versions |
| Each answer is the only outcome | Resends, `Resolve` and `Lookup` agree with each other and with the ending |
| A rejection is true | The key at `failed_leg_index` had, during the payment, a state that gives the reason. So a reservation is never stored as a rejection |
| Reads are current | `Get`, `GetAccount` and `ListHolds` return a state at or after every acknowledged change |
| Holds are timely | None expires early, and no `Capture` that starts after the timeout applies |

Scripted tests add amounts of 2^63 - 1, payments that reserve each other, a first key that is overwritten and deleted under its hold, and the upgrade from `ef65440` with open holds.

## Results

No partial payment, lost money or broken rule. One full run had 5,364, 5,852 and 7,037 payments at 5, 6 and 7 replicas, 219 exports and 9 restores.

The checker finds 21 violations that are planted in a record. Four bugs were also planted in the server, one at a time:

| Planted bug | Found as |
|---|---|
| The answer does not wait for the Finishes | 200 stale reads |
| `credits_blocked` is ignored | 16 broken rules |
| An export gives a pending debit the wrong sign | 2 wrong sums |
| An Inquire aborts a decided payment | 6 partial payments, but only in the full run: the short one keeps no posting for long enough |

## Findings

None came from the random faults.

1. **A bound of the previous release was ignored.** Its Go client, command and proxy encode a `min_balance` of 0 like none. On an account with an overdraft, `transfer --min-balance 0` left -5.
   A node now gives every transfer of such a sender the bound that its release documents. That sender can still use the overdraft, with a negative `min_balance`.
2. **Two payments could refuse each other until their deadlines.** One has the payers A and B, the other B and A, and only one fits. Each reserves the other's first key, and both are refused together.
   The router's backoff ignored the duration of an attempt, so they met again. It now waits for a random time from 0 to four attempts.

   | Network delay | Time until both have answered, before | After |
   |---|---|---|
   | 10 ms | 0.9 to 1.8 s, in 6 rounds | 0.3 to 1.0 s, in 8 |
   | 40 ms | 0.6 to 5 s; of 6 rounds, one had one `unavailable` and one had two | 0.5 to 2.7 s, in 8; no failure |

   This is progress by chance, and at 800 ms a default timeout allows no second attempt. A fixed winner would need the first key to keep its votes and wait for a reservation of lower priority.
3. **A late clock reading extended a hold,** below protocol version 5. The simulator found it, at seed 339 of that day, while the second fix was checked. After all nodes had restarted, the new leader had only a loose lower bound
   on the old anchor's clock. It took that clock as known and logged no gap, so a `Capture` applied 218 ms after the timeout. A leader now reports a possible gap whenever it replaces an anchor that it knows less precisely than 50 ms.
   At version 5, `expires_at` already refused that `Capture`.

The docs also named the wrong reason for a further payer that is missing: it is `not_an_account`.

## Checked by hand, without a finding

- Under `read_only`, and below `--min-free-disk`, a capture with two payers completes and a new payment is refused. A freeze is refused under `read_only`, and works at the disk limit.
- The proxy of `ef65440` refuses `leg_amounts` as an unknown field, and so never captures a whole hold instead. Its clients show the new reasons as numbers, such as `reason(104)`.
- A plain key that pays 150 times a second became an account at the fourth call. Imports refuse contradictory rules, and adopt the holds of a deleted key.
- With 32,768 payments of 16 legs in flight, and up to three of seven nodes paused in turn, every balance was right and no posting remained.

## Wrong guesses

- The checker failed one run in 40, because the `Resolve` of a refunded capture has `refunded` and the `Capture` has no such field. That first looked like the detection of the planted Inquire bug.
- Attempt IDs seemed able to repeat after a restart, since they derive from a "boot ID". That is drawn for each process.
- The largest decision seemed too large for a restore's entry. With keys of 512 bytes it has about 40 KiB, and the limit is 64.

## Open

- Overload wastes work. With 16 legs, 4,000 to 4,600 payments/s at 256 in flight fell to 850 to 1,300 at 32,768. The generator shared five busy cores with seven nodes, so measure it on a quiet machine before changing anything.
- No test outside the simulator keeps one shard down for longer than a retention, and none reaches the memory limit with payments in progress.
- The simulator's oracle compares the time of a capture with its hold's timeout only for one leg from a plain key. Both kinds pass the same check in the leader.
