# K330, K335: new debits starved the credits that would finish them

**Found** by an independent model-run test of the limits. Seven nodes on three CPUs, 64 Go clients, 40,000 transfers/s offered: goodput fell to about 1,000/s, and stayed there after the load.
A pause of one node near saturation, and 63 nodes with 2,400 shards, collapsed in the same way. This entry has the node's side. The routers' searches and retries were the other half.

## Cause

During the collapse the nodes completed 3,000 transfers/s, refused 120,000 requests/s, and gained 3,000 transfers in transit in every second. In a profile, 11% was `tickDeliveries` and 17% the tick.

- A credit waited in the flow of its connection, like a new write. With 64 clients, credits had 7 of 71 flows, although each debit needs one.
- The only limit on transfers in transit was per pair of shards, which has about one.
- The queue took ten iterations at any speed: 1.5 s on a starved node. A turn was one request, whether that weighed 1 or 64, and a router's probe weighed 64.
- A link whose credits waited for 1 s sent one at a time, even if the destination was answering other links.

[admission.md](admission.md) had rejected a priority for credits, because those to one account would starve the node's other clients. It had measured four clients.

## Fix

| Mechanism | Rule |
|---|---|
| Classes | Credits and steps of payments, then `Capture` and `Void`, then new work. A class leaves a quarter of what remains to the later ones, which answers the earlier objection. Begun work has its own queue limit, and twice the limits on buffered and unanswered requests |
| Delay | A client's request is refused after 300 ms in the queue. Once one has waited 90 ms, the queue takes only 90 ms of work, or two iterations |
| Turns | By weight. A probe weighs 1 |
| Transit | A node refuses debits for a destination whose marked credits exceed 200 ms of its throughput, and for all destinations if most answers are marked. One destination counts for at most 16 there. Without marks the bound is 3 s and at least 2,048, so that a delay of 800 ms refuses nothing |
| Stalls | A mark or an overload refusal from the destination keeps all links to it from counting as stalled |
| Ticks | The visits of a shard's deliveries are one tick further apart for each 4,096 that wait, up to ten |

## Measurements

One run each, on a host that others shared, so they only attribute causes. Thousand transfers/s during the overload, with 64 clients and a timeout of 5 s:

| Build | Spread | To one account |
|---|---|---|
| Before | 1.2 to 3.7, no recovery | |
| Classes, delay, turns, and transit by the latest mark; old routers | 20 to 30 | 3 to 11, with 65,000 in transit |
| A mark lasts 200 ms, and the bound without marks | | 7 to 19, with 7,000 to 19,000 in transit |
| With the routers' windows per node | 28 to 45, after 10 in the first second | 14 to 24, after 4 in the first second |

With those routers, 63 nodes completed 38,000 of 50,000 transfers/s, against 400 to 700. The script of the overload completed 34,700 transfers/s, and that of the pause all 12,000/s. The mechanisms of the second row were not measured apart.

## What failed

- **The latest answer as the mark.** The 128 credits in a destination's channel pass those in the router's queue, and come back unmarked. Each such answer admitted a burst of debits.
- **A flow of credits for each destination shard,** in place of one for each sender. In the simulator the first second of transfers to one account fell from 93 to 88%, probably because the channel's credits then became overdue and were sent twice.
- **Other bounds of the transit.** 100 and 600 ms gave 87 and 89% there, so the bound hardly matters once it exists.
- **Iterations of at most 40 ms for all timeouts,** so that starved nodes send marks. With 27 nodes on five CPUs the onset was no better, and the goodput stayed at 13,000/s instead of reaching 40,000: small rounds cost more, so the marks never ended.
- **No minimum for an overloaded queue.** With seven nodes and a proxy on one CPU, a closed loop reached 41,000 and 75,000/s, against 58,000 and 97,000 with ten iterations and 3 s, and 35,000 before this work. The minimum is now two iterations.
- **A bound by the age of the credits alone** was not built. It cannot tell a busy cluster from a slow majority, whose transfers succeed today.

## What remains

The first second of an overload is below the capacity on starved nodes: the first transfers take several long iterations, while the routers' windows are still open.
Proposing costs less than replicating, so a leader starts its whole queue before the followers slow it. Pacing the queue by commits was not tried.
Nodes so starved that an iteration never reaches its limit send no marks. With 63 nodes on 14 CPUs, the first four seconds therefore had a latency of up to 3 s and a third of the later goodput.

## Tests

`engine/begun_work_test.go`, `TestBusyLinkResendsAllOfItsCredits`, `TestOneUnmarkedAnswerAdmitsNoDebit`, `shard/credit_load_test.go` and `TestFlowsTakeTurnsByWeight`. The mutants are in `mutants_begun_work_test.go`.
