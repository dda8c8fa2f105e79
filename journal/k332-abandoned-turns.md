# K332: after one delay, the `Update`s of a key failed for as long as the load lasted

**Found** by an independent model-run test of the Go client. 60 clients sent 600 `Update`s/s with a timeout of 250 ms. After one function of 300 ms, 50 of 8,934 succeeded in the last 15 s of 45.

**Cause.** A `TurnWait` stayed in the leader's queue after its caller's timeout, and cost a whole turn of 10 ms. The client meanwhile sent another for its next calls.
Once the wait exceeded the timeout, every waiter was abandoned before its turn.

## Fix

- A client's `TurnWait` outlives its callers, so a client has one position in the queue, and its later calls use the turn. Without a call, it ends the turn at once. An abandoned turn then costs one round trip, like a used one.
- The leader drops a waiter whose deadline has passed or whose connection has ended. That covers processes that exit, and `wqkv bench --turns`.

The same test then had 8,781 successes of 8,781. The two parts were not measured apart; the Go client's request has a timeout of 6 s, so only the first acts in it.

**Rejected on paper.** Deadlines at the leader alone: in a queue that is longer than the timeout, the first live waiter is always about to expire, and a client loses its position at each timeout.
One waiter per connection and key: `bench --turns` has many. So a client of cc1d362a, which sends no deadline, keeps the bug.

## Overload of one key

The calls of an overloaded key used to wait until their timeout, and the oldest ran first, too late for their write.

- A call that waits behind others is refused when a third of its timeout remains, at most 500 ms. A burst is therefore served for as long as its deadlines allow.
- A backlog that has grown in two intervals of 600 ms, or stayed at that limit, is an overload. A call then waits half of its timeout, at most 1 s, which bounds the recovery. A closed loop does not grow.
- A turn's functions run for half as long with each 125 ms that the turn was awaited, down to 4 ms. Otherwise 256 clients with turns of 64 ms would have rounds of 16 s.

Open loops for 6 s, with functions that spin, on seven CPUs that five nodes share with the clients; one run each, before the rule for a backlog at its limit. 100% is a key that runs functions all the time and has no round trip, which no client reaches.

| Clients | Timeout | Function | Load | Goodput by second, % | Timeouts | Median normal after |
|---|---|---|---|---|---|---|
| 2 | 150 ms | 0.2 ms | 10 times | 46 to 87 | 1,766 of 300,000, in three seconds | 1 s |
| 2 | 10 s | 0.2 ms | 10 times | 71 to 82 | 0 | 2 s |
| 32 | 1 s | 0.2 ms | 2.5 times | 92 to 93 | 0 | 1 s |
| 256 | 150 ms | 0.2 ms | 2.5 times | 23 in the first, then 44 to 61 | 1,711 of 75,000, nearly all in the first | 1 s |
| 256 | 150 ms | 0.2 ms | 10 times | 65 to 82 | 7 | 2 s |
| 256 | 10 s | 0.2 ms | 10 times | 56 to 84 | 0 | 2 s |
| 256 | 150 ms | 5 ms | 2.5 times | 78 to 82 | 0 | 1 s |
| 256 | 10 s | 5 ms | 10 times | 87 to 90 | 0 | 2 s |

With that rule, and on a quieter host, the first case had 88 to 91%, the fourth 62 to 68% and the sixth 66 to 86%, all without a timeout.
With 256 clients and 150 ms, a turn has only the two or three calls that are young enough, so round trips take half of the key's time.

**Remains.** With trivial functions the capacity is the callers' CPU time. `scenario limit-updates --clients 256 --timeout 2s` carried 240,000 calls/s with no failure.
Asked for 960,000/s, the generator used all of its four CPUs and offered under 200,000/s, so its turns were late: goodput fell to 9%, with 102,000 timeouts, and latency was not yet normal 4 s later.

**Cost.** One more timer per call. A call that would have succeeded in the last third of its timeout is refused. While a client waits for a turn at a leader that has failed, its calls can get `ErrResourceExhausted` instead of `ErrUnavailable`.

**Tests.** `TestWaitingUpdateIsRefusedAndALaterOneUsesItsTurn`, `TestTurnWithoutACallerIsEnded`, `TestOnlyALastingBacklogShortensTheWaitOfUpdates`, `TestUpdateInAnUnresolvedWriteIsNotRefused`,
`TestCallerPastItsDeadlineGetsNoTurn` and `TestCallerOfAClosedConnectionGetsNoTurn`, each with a mutant.
