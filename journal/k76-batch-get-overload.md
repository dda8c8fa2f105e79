# K76: overloaded `BatchGet` completed no call

**Found** by an independent model-run test of the gateways: 1,000 loops of 10,000 keys on one Go client completed nothing in 20 s.

**Cause.** A call was admitted as one read. All calls then shared the reads, and reached their deadline half done.

**Fix.** A router reads for at most 65,536 keys at a time, and fewer with large values or after timeouts. Other calls wait in order, for at most half of their timeout, and are then refused.
Callers, and one caller's sizes of call, take turns. A call that needs a shard in an outage gives up its ticket, so it blocks no other.

| Version, one run each | Calls with 16 loops | With 1,000 loops: completed, refused, timed out |
|---|---|---|
| A waiting call that sees an outage runs a whole round, and allocates its results on arrival | 1,672 | 692, 4,935, 646 |
| It waits for one read of that shard, and allocates when admitted (chosen) | 1,453 | 1,567, 5,618, 0 |

The two differences were not measured separately. The first version lets one late shard release the whole queue.

**Tests.** `TestExcessBatchGetIsRefusedWithoutARead`, `TestBatchQueueServesLargeCallsInOrderAndSmallOnesInTurn`, `TestBatchGetsOfAStoppedShardBlockNoOther`.

**Cost.** A distant client reads at most about 65,536 keys per round trip by `BatchGet`. Until a router has seen some results it assumes the largest values, and so admits 256 keys and one more call.

## Regressions: blocked and large calls delayed all others

**Found** by an independent model-run test of this fix.

**Causes.** Calls that waited for one key behind an uncommitted write kept their whole tickets, since their shard answered other reads and so was not in an outage. Their timeouts also lowered the limit.
Separately, one call with more keys than the limit filled it alone: with values of 8 KiB the limit is about 2,000 keys.

**Fix.**

- Each of five size classes has its own queue, and may use a quarter of the limit however much the others use.
- A round is stalled after 200 to 300 ms without a result, if half of its reads are answered or the call has at most 32 keys. Only its pending reads then count against the limit, and only they lower it at a timeout.
  Exempt calls total at most four times the limit and one call, which bounds their results in memory.
- The pending keys are marked as blocked. On a busy router, a call with such a key returns its ticket and waits for one read of the key, before it allocates any result.

**Rejected without a run.** Releasing the ticket of every round without a result for 300 ms. Under overload a round waits that long behind others, so each release would admit more load; and nothing would bound the released calls' results.
Letting all small tickets pass has no bound either, and leaves medium calls blocked.

| Case | Before (one run) | After (two runs, except the second row) |
|---|---|---|
| One healthy key beside 80 blocked loops: refused of 300 | 243 | 0, 0 |
| 1,000 healthy keys beside them | 232 | 0 |
| Two keys beside one large call: refused of 600 | 88 | 0, 0 |
| Completed calls with 1,000 loops, against 16 loops | See above | 833 against 836, and 1,079 against 1,147; no timeout |

**Tests.** `TestBatchGetsOfABlockedKeyBlockNoOther`, `TestSmallerCallsPassAFullLimitWithinTheirReserve` and `batch_stall_test.go`. The last showed that the first version subtracted a ticket twice if it ended during its stall.
Two earlier tests required a small call to wait for a large one. The test of order is now `TestBatchQueueServesLargeCallsInOrderAndSmallOnesAtOnce`, and the refused call of the other is large.

**Cost.** With all sizes in use, the active keys can reach about twice the limit, and one more call per class. Under overload, smaller calls take the shared part first.

**Remains, by reading.** Calls still delay others of their own size class if many of them wait for different blocked keys, beyond the bound on exemptions, or if most keys of a large round are blocked.

## Regression: short timeouts hid a stopped shard

In an independent model-run test of the fix, calls with a timeout of 100 ms to a stopped shard caused the refusal of 57 to 68 of 100 calls to a healthy one; 6a4e5e2 refused none.
They ended before their first outage check, so they kept their tickets, and their timeouts lowered the key limit.
A call now also checks when its ticket becomes active, and then waits for one read without a ticket. None of the 100 is refused (`TestShortBatchGetOfAStoppedShardKeepsTheKeyLimit`).

**Cost.** One lookup in the shared outage cache per call.

**Open**, by reading. Such calls still lower the limit until the outage is detected, or if only their key is blocked.

## Regression: timeouts on a slow network

In an independent model-run test of these fixes, a fifth of the calls to a healthy cluster with 350 ms of delay reached their timeout of 2 s.

**Causes.** Both fixes above made a healthy call read one key first, which costs a round trip.
Every small call stalled and marked its keys, and a busy router acted on any mark. Also, a shard that answers after more than 300 ms seems to be in an outage between its answers.

**Fix.** Marks count only while stalled calls hold half of the key limit. Only a call with under 200 ms left checks for an outage when its ticket becomes active.

| Version, one run each | Failed calls |
|---|---|
| Before | 64 of 326 |
| Only the rule for marks (the first attempt, which missed the second cause) | 59 of 329 |
| Only the rule for outages | 66 of 330 |
| Both | 0 of 353 |

**Rejected without a run.** Marking only after 1 s, and only if some read was answered. Blocked calls could use up the exemptions in that second, and calls of blocked keys alone would mark none.

**Tests.** `TestPendingKeyIsReadFirstOnlyIfManyKeysAreStalled`, `TestLongBatchGetAddsNoReadForASlowShard`.

**Cost.** More calls of a blocked key start a round before the marks count. A call of a stopped shard with a longer timeout keeps its ticket for 100 ms.

## Regression: many calls on a slow network

In an independent model-run test of that fix, 3 to 4% of the calls of 1,200 loops of 32 keys timed out at 350 ms of delay, where a read takes over 1 s.

**Cause.** A round counted as stalled after a fixed 200 ms, so all healthy calls were stalled. From 1,024 loops they held half of the limit, and later calls read one key first.

**Fix.** A round is stalled only once its pending reads are older than three times the read latency of their shards' leaders. That latency omits reads that waited for their key.

| Failed calls, one run each | 1,200 loops | 2,500 loops, beyond the limit | 90 loops of 1,000 keys, beyond it |
|---|---|---|---|
| 6a4e5e2, which has no limit | 0 of 9,456 | 0 of 15,489 | 0 of 564 |
| Before | 329 of 9,253 | 1,978 of 13,211 | Not run |
| The same rule for outages too (failed attempt) | 0 of 9,550 | 1,242 of 14,163 | 646 of 776 |
| Only for stalls (chosen) | 0 of 9,302 | 194 of 15,115 | 71 of 545 |

A distant shard that seems stopped between its answers ends tickets early, which lets more keys be in flight. The failed attempt removed that.

**Tests.** `TestReadWithinTheLatencyOfItsShardIsNotStalled`. `TestExcessBatchGetOfEachSizeIsRefusedWithoutARead` restores the check of small calls.

**Cost.** On a slow network or an overloaded cluster, calls of a blocked key keep their tickets for three read latencies; see the next section.

## Regression: a blocked key on a slow network

In an independent model-run test of that fix, at 200 ms of delay, 200 loops with one blocked key made 47% of the calls of healthy keys fail. With dedad21 none failed.

**Cause.** Three read latencies were 1.8 s of a timeout of 2 s, so the blocked calls kept their whole tickets although all their other reads were answered.

**Fix.** The age applies only to a small round with most reads pending, which is what the healthy calls above were. A mostly answered round is stalled after 200 to 300 ms again.

| Failed calls | Healthy keys beside the blocked one | 1,200 loops of 32 keys | 2,500 loops |
|---|---|---|---|
| Before, one run each | 20 of 50 | See above | 23 of 16,008 |
| After | 0 of 80, 1 of 65, 0 of 80, 0 of 75 | 0 of 9,420, 0 of 9,585 | 0 of 17,102 |

**Test.** `TestMostlyAnsweredRoundIsStalledWithinTheLatencyOfItsShard`.

**Cost.** As in dedad21, a healthy round counts as stalled while it waits for a few shards that are over 200 ms slower than the others.

**Remains.** Beyond the documented 65,536 keys a call waits for one round, which a timeout of under two round trips does not allow.
Of 100 loops of 1,000 keys at 350 ms of delay, 6 to 45% fail; 6 to 46% did before this fix, and 9 to 46% with dedad21 (at least four runs each).

An independent model-run retest kept both fixes. It found that 4 KiB values reach the limit at 16,000 keys, and that no test required a stall beyond the shard's latency (now `TestReadBeyondTheLatencyOfItsShardIsStalled`).
Beside thousands of mostly blocked calls, 7 to 64% of healthy ones failed, against 0 to 61% before; the runs were too noisy to show a difference.

## Calls beyond the key limit on a slow network

**Causes.** The limit was a fixed count, so with reads of 1.1 s an idle cluster served 65,536 keys per round trip. A queued call started after up to half of its timeout of 2 s, too late for its reads. Its timeout then lowered the limit, so more calls waited.

**Fix.** Each size class measures how long its calls are active. From 400 ms on, its limit rises to 7/8 of `MaxInFlight`, 114,688 keys by default.
A queued call is refused once less than 5/4 of that duration remains, after at least an eighth of its timeout.

Of 100 loops of 1,000 keys at 350 ms of delay, 0 of 726 calls failed, where 6 to 45% had. That load is within the new limit, so the second rule did not act in it.

**Rejected on paper.** The higher limit at all times: with calls of several sizes it lets an overload of `BatchGet`s fill `MaxInFlight`, and so refuse the client's other requests.

**Tests.** `TestOnlySlowCallsUseMostOfMaxInFlight`, `TestQueuedBatchGetKeepsTheTimeThatItNeeds`, each with a mutant.

**Cost.** On a slow network, calls of several sizes together can reach `MaxInFlight`. Beyond that limit, or 16 MiB of values, calls still wait for others, and are refused if their timeout is too short for that. A proxy's or node's limit stays 65,536.
