# K71: a process's `Update`s of a key stop committing

**Found** by independent model-run tests of the Go client: after a pause of all nodes, from 20 ms away beside a nearer process, and after `runtime.Goexit`.

## After a pause, and from a distance

**Cause.** A turn lasted about 10 ms whatever its caller needed. A distant caller's `Put` was always late. So was that of a client with a backlog, which ran all waiting functions in one turn; each rejection lengthened the backlog.

**Fix.** The leader remembers a key's expired turns for 900 ms. A `Put` on the base of one shows how long its caller needs, and the key's turns then last twice that, growing at most fourfold per step, up to 900 ms.
The extension lapses 3 s after the last turn that needed it. The client runs functions for at most 64 ms per write, halved after each rejection down to 4 ms, and leaves the other calls queued.

**The same mistake elsewhere.** A waiter was answered out of turn after 1 s even in a moving queue, which starved some of 60 callers with turns of 30 ms. That second now runs from the last completed turn, for 5 s in all.

**Rejected on paper.** A duration in the request needs a new protocol version and helps no old client. Learning from a `Put` that also matches the open turn would double the duration at each abandoned turn, since the next turn has the same base.

**Tests.** `TestDistantUpdaterCommitsBesideNearOne`, `TestManyDistantUpdatersAllCommit`, `TestUpdateBacklogIsSplitIntoWritesThatFitInATurn`.
The script for 20 ms passed once without the fix, on busy CPUs; a turn includes four measured round trips between the nodes.

**Cost.** Near callers wait for a distant one's turn, and an abandoned turn on such a key costs the longer duration.

## Many slow callers delayed fast ones by seconds

**Found** by an independent model-run test of that fix.

**Cause.** The extension belonged to the key, and turns were in arrival order, so a fast caller waited for the sum of all slow turns.

**Attempt** (3c11bfd). An extension belongs to the connection whose `Put` was late. It therefore needs no limit on its growth, and a slow caller commits at its second attempt.
After a turn, the callers that waited for it pass a first waiter that needs at least twice as long, for as long as that turn lasted. That bounds the delay of the slow callers too.

| Slow callers beside 50 fast `Update`s/s, one run each | Slowest fast one before, ms | After | Failed slow ones before | After |
|---|---|---|---|---|
| 10 of 400 ms | 3,054 | 446 | 15 of 46 | 0 of 45 |
| 20 of 800 ms, which exceed their timeout in any order | 4,223 | 915 | 65 of 79 | 66 of 81 |
| 4 of 800 ms, and 200 `Add`s/s | 3,250 | 944 | 7 of 18 | 4 of 17 |
| 40 of 50 ms | 2,464 | 997 | 0 of 299 | 0 of 307 |

**Rejected on paper.** Fair queueing by virtual time gives all slow callers about the same tag, so they still run in a row.

**Its cost.** Each slow `Client` loses its first attempt, also after a new connection or 3 s without an `Update` of the key. A fast caller that is late once counts as slow for 3 s.

**Why it is reverted.** An independent model-run test had 40 clients that each call less often than every 3 s, with functions of 100 ms that need two thirds of the key's time.
Every call lost its first attempt, and with flushes of 15 or 30 ms, 35 to 57% timed out. None did before, or with the commit reverted. The old bug delays fast calls,
and fails slow ones only where one round of turns takes most of their timeout. The attempt still failed those in 2 of 6 runs.

| Further attempts, not kept | Slowest fast call beside 10 clients of 400 ms | Failed slow calls of about 45 | Failed calls of 126: infrequent clients, 10 to 210 ms, 5 ms of delay |
|---|---|---|---|
| dedad21 | 2.6 to 3.8 s | 16 to 17 | 0 |
| 3c11bfd | 0.4 to 1.2 s | 0 to 16 | 0 to 27 |
| The key's extension for all turns, and each client's last turn for the order | 3.2 to 4.0 s | 14 to 22 | 0 (one run) |
| The same; an unknown client ranks as slow, and a client known to be fast keeps the short turn | 0.8 to 1.2 s | 13 to 20 | 0 |

The last row is the most promising. It adds three rules to the reverted ones, still fails the slow calls, and had no independent test.

**Test.** `TestNewSlowClientCommitsInItsFirstTurn` fails with 3c11bfd. The attempt's two tests were removed with it.

**Fix** (`shard/turn_order.go`). Every turn keeps the key's extension, so no caller loses an attempt, and only the order changes. The leader remembers each connection's last turn, for at most 1,024 per key.
After a long turn, those that waited for it pass a first waiter that needs over twice as long, fastest first, for as long as that turn lasted.
If none does, one client without a measurement may pass a measured slow one. A client whose turn has timed out passes nobody.

Ranking a timed-out client as 900 ms failed: callers of 400 ms then passed it, and the fast one waited 3.2 s behind them.

| Slow callers beside 50 fast `Update`s/s, one run each | Slowest fast one, ms | Failed slow ones |
|---|---|---|
| 10 of 400 ms | 402 | 2 of 45 |
| 20 of 800 ms, which exceed their timeout in any order | 802 | 67 of 86 |
| 4 of 800 ms, and 200 `Add`s/s | 806 | 3 of 20 |
| 40 of 50 ms | 1,394, and a median of 30 | 0 of 330 |

A fast client whose own turn times out waits in arrival order once. **Test:** `TestFastUpdaterWaitsForOneSlowTurn`.

## Open: callers that need over 900 ms

Such an `Update` still never commits while others keep changing its key. If it needs the time D, it can commit only if the value at the start of D is the value at its end, so every other change of the key must wait for D.
One history has a slow caller and an `Add` with a timeout below D, which arrives just after the slow turn starts. Either the `Add` times out on a healthy cluster, or the `Update` loses again; repeating it starves one of them.
So any limit leaves this case, and a higher one extends the delay of seconds above to all of the key's writes. The limit stays below a second.

**Failed attempt: a limit of 2.4 s,** with 2.5 s for a waiter and 8 s for a key's history. One run each beside 50 fast `Update`s/s, on busy CPUs:

| Limit | Function | Slow calls that failed | Fast calls: median and longest, ms |
|---|---|---|---|
| 900 ms | 1 s | 9 of 10 | 2, 23 |
| 2.4 s | 1 s | 1 of 10 | 394, 1,998 |
| 2.4 s | 2 s | 2 of 3 | 3, 1,987 |
| 2.4 s | 3 s | 4 of 4 | 2, 59 |

It moves the threshold, still fails the first slow call while the turns grow, and makes every other caller of the key pay for one slow function.

Such a call now fails early, with `update_too_slow` and its function's duration: after 1.5 s for a function of 1 s beside 50 `Update`s/s, instead of at its timeout.
Failing at the first rejection would break a slow function on a key that changes only now and then, whose second attempt commits. So the client first reads the key up to five times, a tenth of that duration apart, and gives up only if it has changed each time.
**Test:** `TestSlowUpdateFailsEarlyOnlyWhileItsKeyKeepsChanging`.

## After `runtime.Goexit`

**Cause.** A function that called it, as `t.Fatal` does, ended the key's merger goroutine and left its queue registered.

**Fix.** That call fails with `ErrInvalidArgument`, and the merger continues on a new goroutine. The batch's write had not been sent, so the other functions run again.

**Test.** `TestUpdateFunctionThatEndsItsGoroutineBlocksNoOtherCall`. It has no cost.
