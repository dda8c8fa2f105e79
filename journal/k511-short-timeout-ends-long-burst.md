# K511: a few calls with a shorter timeout ended the burst of others

**Found by** an independent model-run test of [K439](k439-burst-is-refused.md). No release has it.

**How it showed.** A Go client took 100,000 transfers with a timeout of 60 s and refused none. Beside 20 `Add`s per second with a timeout of 6 or 10 s, it refused 13 to 41% of them. The callers of a proxy share the same state.

**Cause.** A router had one flag for "this burst is an overload", and any new operation set it by its own timeout. A timeout of 6 s allows 62 ms of growth, after which the excess of all operations was refused.
The refusal of one such call also marked its queue as overloaded, which cut the wait of later excess to an eighth of its timeout.

**Fix.** The router keeps the burst's growth and duration, and each operation compares them with its own timeout. Excess waits in a refusing queue until its latest start, since that comparison ends its wait in a real overload.

| Beside `Add`s with | Refused of 100,000 before | After |
|---|---|---|
| 6 s | 28,392 and 40,516 | 0 and 678, which a node refused |
| 10 s | 12,902 | 0 |

Each figure is one run on a busy host.

**Failed attempt.** Without the flag, queued excess saw the overload just before new operations did, since their timeout lacks the deadline margin. The backlog then fell, which started a new burst, and a lasting overload was never refused at once.
So queued excess is refused only after some new operation has been.

**Remains.** The calls of one Go client are one caller, so those with short timeouts can be refused until its burst has drained.

**Test.** `TestShortTimeoutDoesNotEndTheBurstOfALongOne`.
