# The shard clock across leader changes

## Problem

Each new leader restarted the clock from the last logged reading, and logged its own first reading only after a quarter of the time to the next
deadline. If leaders changed faster than that, the clock stood still. Expiry must be at most a few seconds late while a quorum exists, and never early.

The difficulty is that one logged number both starts and ends timeouts. A leader whose estimate is behind starts a hold too early, and a later
leader with a better estimate then ends it early. So a single number can never catch up, and every small loss adds up.

## Options

| Option | Verdict |
|---|---|
| The wall clock, or its median | An early expiry of an idempotency key applies a payment twice. Mutant `shard_clock_follows_wall_clock` |
| A new leader logs at once, from when it applied the last reading | Loses the delay of applying per change, and the whole interval after a restart. Mutant `shard_clock_restarts_with_each_leader` is over 2 s late in all four simulated runs. It remains the behavior at protocol version 2 |
| Each leader continues from its lower bound on the previous leader's monotonic clock | Loses one network delay per change. Mutant `every_leader_becomes_the_anchor` is over 2 s late after 5 minutes of handovers |
| One time for the cluster, the maximum of all gossiped clocks | Not built: a node that catches up jumps forward, which ends its holds early, and one fast clock affects every shard |
| Keep one process as the anchor, and log both bounds on its clock | Chosen. A change of leader loses nothing, and a change of anchor one network delay |

A frame carries a reading every 100 ms: the sender's clock, which is a lower bound on arrival, and the sender's lower bound on the receiver's
clock, which gives the upper bound. Bounds widen by 0.1% of their age. The simulator checks every pair of `Advance` entries against its own time.

The first version lost 1.2 s in one minute of power losses with 100 ms reboots: the rebooted leader can be elected again, and did not know its earlier
clock. Peers now return that too. A shard with holds logs a reading every 2 s, which bounds the loss when all its replicas restart.

## Measurements

`TestLeaderChangesDelayNoExpiry`, a 5-minute hold among short ones, 4 ms network latency, one seed:

| Fault | Leaders | Late by |
|---|---|---|
| Handovers | 5,311 | 0.17 s |
| Graceful restarts, one per second | 109 | 0.40 s |
| Power losses, one per second | 108 | 0.44 s |
| Stalls of 0.1 to 1 s, 10% of the time | 50 | 0.38 s |

Seven processes with 16 shards on a busy machine, 32 holds, polled until a minute after their timeout, one run each:

| Fault | 8f30b3f | Now |
|---|---|---|
| Rolling graceful restarts, 2-minute holds | None expired (436 restarts) | All, 0.18 to 0.73 s late (299 restarts) |
| `fault --stall 1` on all nodes, 5-minute holds | 2 expired (298 elections) | All, 0.07 to 0.33 s late (241 elections) |

## Left as it is

An idempotency key is kept for up to a 64th longer than its retention, because keys expire by generation. Generations of seconds would cost a sweep
of the table and a log entry every few seconds, and a late expiry only recognizes a repeat for longer.

## A pause inside an iteration

The event loop reads the time and then takes the requests. A hold that arrived during a pause in between was started by an `Advance` with the older time:
724 ms for a 1 s timeout in a scripted test. An `Advance` now never follows a write of its own iteration.

## A million holds at once

Each shard released 256 holds per tick, or 4,600 per node. Now the shards of a node share 128. `go run -C bench ./scenario --rate 10000 expiry`, seven nodes on a machine
whose CPUs other work also used (load average 17 to 92). Figures are the other writes' p99 in ms, before and during the expiry:

| Releases per tick | 24 CPUs | 8 CPUs | All amounts returned after |
|---|---|---|---|
| 256 per shard | 15 and 528 | 12 and 1,081; 14 and 1,597 | 10 to 17 s |
| 128 per node (chosen) | 11 and 12 | 6 and 74; 11 and 69; 9 and 92; 17 and 158 | 30 to 41 s |
| 48 per node | Not run | 8 and 33; 26 and 135 | 90 to 93 s |

The target of twice the p99 is met on 24 CPUs and missed on 8, also at 48. In a profile there, a node used 0.75 CPUs: 27% for releases, almost half of that in the heap of deadlines, and 20% for
garbage collection, for which each hold is an object. Holds without pointers, in buckets by deadline, are the next step and were not built. The sweep of expired idempotency keys is not in this budget.
