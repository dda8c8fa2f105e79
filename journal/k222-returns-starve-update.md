# K222: expiring holds and refunded transfers starved `Update`

**Found by** an independent model-run test of the clients. Beside 200 payments per second that returned their money, 4 of 4 and 4 of 6 `Update`s with a function of 100 ms timed out, in about 190 attempts.

**Cause.** [The alternation](k29-adds-starve-update.md) of turns and other writes covered only the writes of clients. The leader proposed its own `Refund`s and `Release`s during a turn, which made the base obsolete.
For refunds that was systematic: the debits enter the log at a turn's end, and their refusals arrive in the next turn.

**Reverted fix (927eb49).** Both follow the rule of the key's other writes, with its bound of 1.9 s. They are proposed at the turn's end, before the queued writes, which may need the money.
The same runs then had 183 `Update`s in 188 attempts and 190 in 190, and none failed.

**Rejected.** Skipping a `Release` in each tick of a turn. The next turn can start before any tick, the skipped holds would use the budget of other keys, and one budget per turn is 142 holds per second.
So a deferred `Release` counts against the budget once, and the turn's queue keeps it.

**Its tests** were `engine/turn_returns_test.go`, which also covers a backlog beside long turns, another key's expiry and a change of leader, and the mutant `deferred_releases_use_the_budget`.

**Its cost.** On a key with competing `Update`s, an expired hold's money and a transfer's rejection wait for one commit and one turn: 10 ms by default, and up to 900 ms beside slow callers.
The last moment for a `Capture` is unchanged, since the store compares the deadline itself.

## Why it was reverted

An independent model-run test of the fix found two regressions, one of them a wrong answer. The original bug only ends in explicit timeouts.

| Regression | Figures | Cause |
|---|---|---|
| At protocol version 3, holds of other keys were captured up to 400 ms late, beside 100 keys with slow `Update`s and expiring holds | 46 of 67 and 25 of 50; 4 of 72 without the fix, at most 32 ms late | By reading, deferred `Release`s keep raising the index that the next `Advance` waits for |
| Transfers of other keys were refused, at 16,000 per second on one link | 4,932 and 1,733; none without the fix | A deferred `Refund` keeps its link's floor, and a link admits 8,192 transfers above that |

I repaired the second by deferring a `Refund` only while fewer than 2,048 transfers follow it on its link. No transfer was refused then, but 4 of 10 `Update`s starved again in each of two runs. The first was not attempted.

## The fix

`shard/turn_returns.go` treats the two returns differently, which avoids both regressions and changes no rule of apply.

- **A `Release` waits for the turn's end,** as in the reverted fix, but only from protocol version 5, where `expires_at` bounds a `Capture`. The next `Advance` no longer waits for a deferred one.
- **A `Refund` never waits.** On a key whose turns a refund has disturbed within 3 s, the next turn waits instead, until the transfers that the last turn's end has let through are answered. That takes at most 250 ms, so a stopped destination stops no `Update`.

**Rejected on paper.** Settling a refused transfer at once, and keeping its amount as a deferred refund until the turn ends. It needs a new entry, and its caller would learn the rejection before the money is back.

| Beside 200 payments per second | `Update`s of 100 ms before | After |
|---|---|---|
| Holds that expire | 4 of 4 failed | 189 in 191 attempts, and none failed |
| Rejected transfers | 4 of 6 failed | 166 in 178 attempts, and none failed |

**Cost.** On a key with competing `Update`s, an expired hold's money waits for one turn. Beside rejected transfers, each turn starts one round trip between shards later.
A refusal that takes over 250 ms can still cost an `Update` an attempt. The deferred `Release`s of a key are at most those of 1.9 s of the node's budget, and its awaited transfers those of 250 ms.

**Tests.** `engine/turn_returns_test.go`, with mutants.
