# Sparse connections: the router's own messages saturated 300 machines

## Problem

150,000 transfers/s between random keys, a fifth of the main job's rate, saturated [300 machines](where-the-time-goes.md): 89 segments per transfer, a p99 at the timeout, and 26,451 failures.
One-core nodes that led nothing still sent 22,500 segments/s. Seven nodes on one machine complete more transfers than that.

Every node's router sends credits to every other node, 1.7 per second and connection, and 0.2 per route. All its limits were per connection or per route, and had been tuned where thousands of operations share each.

- A connection was pinged after half of the hedge delay, which follows the latency of **reads**. Credits are writes, so most were followed by a ping.
- An overdue write asked other replicas for the leader at an eighth of its age. That is 30 copies for a write that waits one second, if it has the route to itself.
- One redirect from such a replica and 300 ms without an answer started a search of 32 nodes at a time, although the leader had the write.

A saturated node therefore caused traffic that saturated others.

## Measurements

`large_cluster_test.go` has one router beside 300 modelled nodes, with the log-normal latencies of those machines and no feedback from messages to latency. Cells are requests plus pings per operation; the limit is 1.

| Change | `wallet`, 7,500/s | Credits, 500/s | A third of the nodes queue for 400 ms | All queue for 200 ms |
|---|---|---|---|---|
| Before | 1.10 | 1.70 | 16.3 | 8.6 |
| Pings after a margin that tracks the 98th percentile of the waits | 1.05 | 1.11 | 14.7 | 8.6 |
| And no early search beside an attempt in flight | 1.05 | 1.11 | 9.0 | 5.3 |
| And one budget for pings and copies | 1.04 | 1.14 | 2.4 | 2.2 |
| Before, with relays that wait for the leader as real ones do | 1.11 | 1.66 | 11.1 | 7.6 |
| **Kept,** in that model | 1.04 | 1.13 | 2.3 | 2.4 |

When a seventh of the leaders fall silent and are replaced after 30 ms, write p99 is 55 to 63 ms before and 59 to 65 after.

The budget earns a message per four operations and 100 per second, and holds 4,096. Repeated messages may use only half of it, so an overload leaves a reserve for the first copy and ping of a real fault.
Without budget, a write's attempts double its age from 250 ms, and a connection is pinged once per second.

## That did not end the collapse

[The second run](where-the-time-goes.md#the-second-table) had 71 segments per transfer. The model's queues had been too short: beyond 1.5 s a write still starts a search, which had its own limit of 2,000 probes/s per router, four times the credits.
Searches now spend the budget too, and without it a router sends 100 probes/s. With queues of 2 s on a third of the nodes, the model went from 5.8 to 2.8 messages per operation, and on all nodes from 7.9 to 4.7. This has not run on machines.

## Rejected

- **A budget alone.** False alarms would keep it empty in a healthy cluster.
- **A budget for relays too.** A relay needs a follower's confirmation from the last 400 ms, which doubling intervals would never supply.
- **A search only without any attempt in flight.** It saved little, and `TestSearchFindsShardOnNodesThatTheMapDoesNotName` needs one beside silent members.
- **Charging messages that are sent without budget.** The debt would outlast the overload and use up the reserve.
