# K222: expiring holds and refunded transfers starve `Update`

**Found by** an independent model-run test of the clients. Beside 200 payments per second that returned their money, 4 of 4 and 4 of 6 `Update`s with a function of 100 ms timed out, in about 190 attempts.

**Cause.** [The alternation](k29-adds-starve-update.md) of turns and other writes covered only the writes of clients. The leader proposed its own `Refund`s and `Release`s during a turn, which made the base obsolete.
For refunds that was systematic: the debits enter the log at a turn's end, and their refusals arrive in the next turn.

**Fix.** Both follow the rule of the key's other writes, with its bound of 1.9 s. They are proposed at the turn's end, before the queued writes, which may need the money.
The same runs then had 183 `Update`s in 188 attempts and 190 in 190, and none failed.

**Rejected.** Skipping a `Release` in each tick of a turn. The next turn can start before any tick, the skipped holds would use the budget of other keys, and one budget per turn is 142 holds per second.
So a deferred `Release` counts against the budget once, and the turn's queue keeps it.

**Tests.** `engine/turn_returns_test.go`, which also covers a backlog beside long turns, another key's expiry and a change of leader, and the mutant `deferred_releases_use_the_budget`.

**Cost.** On a key with competing `Update`s, an expired hold's money and a transfer's rejection wait for one commit and one turn: 10 ms by default, and up to 900 ms beside slow callers.
The last moment for a `Capture` is unchanged, since the store compares the deadline itself.
