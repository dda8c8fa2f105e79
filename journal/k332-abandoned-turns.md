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
- A backlog that has grown in two intervals of 600 ms, or stayed at that limit, is an overload. A call then waits half of its timeout, at most 1 s, which bounds the recovery. A closed loop grows only [while its callers start](#a-pool-that-starts-gradually).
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

## A pool that starts gradually

**Found** by an independent model-run test of this fix. 1,500 callers with a function of 1 ms and a timeout of 30 s started over 3 s. 4,665 of 12,929 calls were refused, although each could be served within 2 s.

**Cause.** The start counted as an overload, which ended only at an empty backlog. A closed loop never has one, and the limit of 1 s ignored the timeout.

**Fix.** While the pool starts, it cannot be told from an open loop, so there are two parts.

- Above a timeout of 10 s, the limit is a tenth of the timeout. That pool then has no refusal, and neither has a batch of 5,100 calls in 3 s with 60 s, which had 1,811.
- A backlog at that limit is probed: the limit is halved for 600 ms. An open loop's backlog halves too. If over 3/4 remains, summed over at least 128 calls, the overload ends.
  With a timeout of 5 s, the pool had 1,280 refusals in a run of 6 s, and 1,254 in one of 15 s.

**Rejected on paper.** The timeout alone: a recovery within 2 s at a timeout of 10 s needs a limit that is too short for such a pool. A probe that doubles the limit: if an open loop ends meanwhile, its backlog looks constant, and drains for many seconds.

Open loops for 10 s with a timeout of 10 s, on a busy host, one run each. No call timed out.

| Clients | Calls/s | Function | Successes before | After | Last call ended after the load, before | After |
|---|---|---|---|---|---|---|
| 1 | 2,500 | 1 ms | 8,426 | 8,068 | 1.0 s | 0.8 s |
| 16 | 9,000 | 1 ms | 7,908 | 7,554 | 1.0 s | 0.9 s |
| 256 | 9,000 | 1 ms | 6,634 | 6,568 | 1.1 s | 1.1 s |
| 256 | 2,000 | 5 ms | 1,721 | 1,717 | 1.3 s | 1.0 s |

**Cost.** After an overload, calls with a timeout above 10 s drain for a tenth of it. A pool whose refused callers back off for about as long as the limit still looks like an open loop. Timeouts below 2 s have no probe, since half of the timeout is their limit.

**Tests.** `TestPoolOfUpdateCallersThatStartsGraduallyIsServed` and `TestOpenLoopOfUpdatesStaysAnOverload`, with three mutants.
