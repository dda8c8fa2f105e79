# K18: overload through a gateway (partly fixed)

**Found** in measurements of overload, and reproduced by an independent model-run test at 2.5 times saturation. [overload-gateways.md](overload-gateways.md) has the earlier attempts.
All figures here are single runs on CPUs shared with other load.

| Symptom | Cause | Fix |
|---|---|---|
| A light client was refused, 17 of 2,400 | A router's queue exempted only an empty flow, and its limit falls sixfold at the first refusal | A flow of under 32 within an equal share is admitted |
| Unary calls through the proxy: no refusal, 567,000 timeouts, no goodput for 6 s | The backlog was in the sockets and the caller's library, so the server served abandoned calls | A PING per 256 calls measures it. Calls before an acknowledgement that is late by a tenth of their timeout are refused |
| The same by stream | Flow control kept the backlog at the caller | Messages with a `timeout` are read ahead, and the excess is refused after an eighth of it, or once the stream is read a sixteenth late |

The PING's delay omits waits for input and the longest step, so distance or one pause refuses nothing. It restarts with each PING, so every cycle serves some calls.
A connection that never runs out of input is no signal: a closed loop does that too, with short waits.

**Failed attempt.** Reading ahead at first made streams worse: 765,000 timeouts where there were none. A receiver took one turn per message, behind turns of 512 queued operations,
and callers that are not blocked send one operation per message. A receiver's turn now spans its buffered messages.

Turns of 2,048 or 4,096 operations, meant to move the backlog into the server, had timeouts in 5 of 6 runs through nodes. A starved server never fills the window, so the age of the
unread input is the signal. The number of operations that a late stream may keep in progress trades goodput for catching up:

| Path | Runs without a timeout | Worst second, % of saturation |
|---|---|---|
| Streams to nodes, about 900 kept | 3 of 3 | 92 to 119 |
| The same, about 100 kept (chosen) | 2 of 2 | 54, 64 |
| Streams to a proxy that shares one CPU with seven nodes, 900 kept | 0 of 3 | 0 |
| The same, 100 kept | 1 of 2 | 31, 38 |
| Unary calls to that proxy | 1 of 2; in the other, the generators were late | 14 |

**Tests.** `TestLateStreamShedsUntilItHasCaughtUp`, `TestReadBytesKeepTheirArrivalTime`, `TestLightFlowHasAShareAfterTheLimitFalls`, `TestOnlyABacklogMakesCallsOverdue`, `TestBusyConnectionIsProbedAgainAfterEachAcknowledgement`, `TestOverloadedStreamRefusesOnlyMessagesWithATimeout`.

**Cost.** A bulk job that sets `timeout` and relies on flow control sends the same bytes as an open loop, so it now gets refusals. It must omit `timeout`, or limit its operations in flight.

## Regression: an idle proxy refuses part of a burst (open)

In an independent model-run test of that fix, bursts of 6,000 unary calls with a timeout of 1 s ended within 0.5 s, and 9,278 of 48,000 were refused.

**Cause.** A tenth of the timeout is how long each probe's calls are served under overload. It was also the test for overload.

**Attempt** (470c49d, reverted). Calls are overdue only if the previous probe's delay, less the idle time since, and the current one's add up to half of the timeout. None of the 48,000 is refused.
Half of the timeout for each probe alone was rejected on paper: at 2.5 times saturation a cycle lasts two to four times the threshold.

**Tests.** `TestStandingBacklogMakesCallsOverdueEarlierThanABurst`, and the case `burst` of `TestOnlyABacklogMakesCallsOverdue`.
Its case `backlog` and `TestOverdueUnaryCallIsRefused` required the refusal of such a burst; their timeouts are now a fifth as long.

**Cost.** Under overload, unary calls wait longer before the first refusals. A burst that takes over half of its timeout to read is still partly refused: until then it looks like an overload.

## That attempt made a moderate unary overload end in timeouts

In an independent model-run test of that fix, 60,000 calls/s with a timeout of 5 s, about 1.3 times saturation, had 37 to 54% timeouts and no goodput from the eighth second. dedad21 had no timeout.

**Cause.** Half of that timeout is 150,000 calls, and a connection has at most 98,304 open. The rest stayed with the caller, where a PING passes them, so the measured delay seldom reached the threshold.

**Second attempt** (41cfb9e, reverted). The calls of the two probes also count: at two thirds of the connection's limit, a tenth of the timeout is enough. Five runs at 60,000/s with timeouts of 3 to 10 s, and one at 70,000/s, had no timeout. None of the 48,000 calls in bursts is refused.

**Failed attempt.** Half of the limit had no timeouts either, but refused the bursts of 51,000 calls in `TestStandingBacklogMakesCallsOverdueEarlierThanABurst`.

**Test.** `TestBacklogNearMaxStreamsMakesCallsOverdue`.

**Cost.** A burst of over 65,536 calls on one connection is partly refused after a tenth of its timeout, as in dedad21.

**Remains.** At 90,000/s, refusals cannot keep up: 22 to 28% timed out with dedad21, and 16 to 24% with half of the limit (two runs each). By reading, a caller with a lower limit of its own hides its backlog in the same way.

**Why both are reverted.** The independent reviewer judged the two changed tests weaker, since they allowed five times the delay, and the second attempt left them so.
It also left such a caller with timeouts and no goodput. A refused part of a burst is explicit, and a resend completes it.

## A few fast streams to the proxy (reverted)

They ended in timeouts with almost no goodput. With four streams at 80,000 operations/s, and the proxy and seven nodes on one CPU, results came up to 37 s late.

**Causes.** HTTP/2's window of 128 KiB hid the caller's backlog, so the stream settled just below the threshold while that backlog grew.
And the 100 operations that a late stream keeps in progress kept the nodes busy, which left the proxy too little CPU time for the refusals.

**Attempt** (a8745e9). The window of a stream whose messages have a `timeout` doubles up to 4 MiB while half of it is unread, within an eighth of the buffer budget. Input that follows a full window is dated from when it filled.
Once the input is a quarter of the timeout old, the stream starts 100 operations per 200 ms and refuses the rest. The case above was then answered within 2.6 s, with at least 3,797 successes in each second (first version).

| Attempt | Result |
|---|---|
| A fixed window of 4 MiB alone | Timeouts in 2 of 3 runs |
| The window stops counting as full at half | The caller's backlog was hidden again: 4.5 s and rising |
| 100 operations per 500 ms | No timeout, but 5% of saturation in the worst second |
| Read-ahead bytes enter the usual window early, so the sixteenth applies to them | A closed loop of 20,000 had 137,000 to 157,000 refusals; 59,000 to 103,000 before |
| They enter it when they are read (chosen) | That loop had no refusal in one run. The reproduction passed 2 of 2, with 24 and 48% in the worst second |

**Why it is reverted.** An independent model-run test found that each refusal lets a closed loop refill the window, so the window never stops counting as full.
With no fault, a pipelined job with a timeout of 5 s fell from 100,000 to 500 operations/s, with 2.5 million refusals. One pause of 1.5 s did the same to 10,000 `Put`s in flight, for good. That is worse than the bug.

**Open.** The case above. Even with the attempt, operations timed out once refusals alone used a server's CPU time. A proxy with an eighth of a busy CPU refuses about 30,000 to 40,000 stream operations/s, and was late in 2 of 4 runs at 40,000;
sixteen streams at 60,000/s were always late. Unary calls at 2.5 times saturation had timeouts in 1 of 4 runs, and in 1 of 3 before these fixes. HTTP/1.1 and calls without a deadline have no such measure.

A new stream starts only about 100 `Get`s and `Put`s before its first result. That is documented, bounds the memory of results of unknown size, and was the same in 6a4e5e2.
