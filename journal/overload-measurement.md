# Measuring overload

The only overload benchmark offered spread load through the Go client, and the simulator's iterations took no time.
Neither could show a collapse on one key. All figures are of commit `8f30b3f`: seven nodes on three CPUs, clients on
five more, one run each, on a host with a load average of 15 to 50. They show the faults, and are no baseline for speed.

## Real processes

| Case | Result |
|---|---|
| Transfers from one account, 2.5 times a saturation of 42,000/s | Goodput 57%, worst second 1%; 187 takeovers, 100 verdicts, 94 vote changes. It had collapsed at 80% already |
| The same at 10 times (8.7 reached) | Goodput 6%; 25,576 timeouts and unavailable answers |
| Adds on one key by stream, 230,000/s offered | 11,000/s succeed at a p50 of 3.3 s; 950,000 timeouts |
| A pause of one node at 80% of the survivors' 208,000/s | 22,281 refusals |
| Four of seven nodes down | 9.7 requests reach the survivors per operation |
| A pause of all nodes under eight clients' `Update`s | In two runs of six, some clients complete 30 to 55% of what the others do over the next 10 s |

| Tried | Result |
|---|---|
| Saturation from closed loops alone | 161,000/s at 8,192 in flight, while an open loop completed 280,000/s. Open loops now follow while goodput grows. Refusals then favour reads, so write goodput has its own target |
| A generator that never skips a late operation | Not run: at its own limit it would time its backlog. It skips what is 50 ms late, and the rate reached is printed |
| Ten times the spread saturation from five CPUs | Not reached: 1.1 million/s of 2.5 million. Starting operations took a third of the process's CPU time, 2.2 µs each with the router's `Submit`; the rest went to answers, polls and sockets. Unary gRPC reached 39,000/s |
| A ballast per generator | Clearing the second one's pages took 12% of the process's CPU time. A process now has one |
| Resending unknown writes through the measured interface | After a collapse of the stream, 409,000 were still unknown two minutes later, so nothing was verified. Past its timeout a write is now settled through the Go client, with a backoff |
| The pause of all nodes with 100 clients in an open loop | No starvation in three runs, presumably because a client with few turns merges more calls. A closed loop shows it |

## The simulator

An iteration takes the time of its work, in slices of 3 ms on shared CPUs, and its outputs leave at its end. The costs
follow a profile of a real server, at about 16 µs for a write on six replicas. Only the costs per operation are multiplied, by 30.
Iterations then last as long as real ones at 30 times the rate, and timers need no scaling. Limits that count requests are 30 times looser.

The oracle digests a store after every entry, so these runs check only versions and final balances. Every fourth random seed has the CPU cost with the whole oracle.

| Pattern | Saturation | Goodput in three seconds at 2.5 times | Takeovers | Verdicts | Sends per operation |
|---|---|---|---|---|---|
| Spread | 18,514/s | 2, 0, 0% | 0 | 0 | 4.2 |
| One key | 5,605/s | 16, 0, 0% | 9 | 55 | 3.6 |
| From one account | 2,788/s | 14, 33, 2% | 15 | 53 | 4.4 |
| To one account | 2,515/s | 11, 7, 0% | 1 | 0 | 3.8 |

None recovers within 2 s at 80%. That is worse than a real node, whose request queue was outside the engine and so outside the simulator.

## Reverted additions

**Reverted.** The rest of this entry was written with code that is not in the product; see [reverted-speed-work.md](reverted-speed-work.md).

### A sustained saturation, tried and withdrawn

The best 2 s probe overstated what the nodes sustain. For six survivors on three CPUs it gave 309,000, 370,000 and 347,000/s, each with 38,000 to 53,000 failures, and closed loops of 9 s gave
241,000, 288,000 and 334,000/s with 8,192, 16,384 and 32,768 in flight. For one key, closed loops of 9 s gave 192,000 and 205,000/s, against the 219,000 to 272,000 of earlier probes.
The probes also lacked the light client, whose operations each have a round of their own. Beside it, one key sustained 130,000/s, though on a busier host.

Commits `a7b8ec3` and `2a834bc` made saturation the best mean of up to three closed loops, each on a new cluster, over the seconds that a case measures. Its own worst second was 76 to 96% of that mean on a shared host,
so a target of 90% in every second cannot be decided there. The limits are unchanged.

A refusal was timed from the start of its operation, so a refused `Put` included its `Get` and earlier conflicts. They timed it from its own call, and the p99 for spread load fell from about a second to 0.1 ms.

A review judged both weaker, since they can lower the offered load and the threshold of 90%, so the scenarios use the 2 s probe and the whole operation again. The figures in
[iteration-limit.md](iteration-limit.md) and [caller-queues.md](caller-queues.md) use the withdrawn measure.
