# K437: copies of writes saturated the cells of a large cluster

## Problem

[The run on 300 machines](overload-on-300-machines.md) failed 72,000 operations when one node in seven turned slow under 600,000 reads and 150,000 transfers per second. Most were refusals.
Healthy small members saturated, so their shards lost their fast quorum, and the nodes counted 600,000 writes/s in place of 340,000.

## Cause

A temporary variant of the simulator's limit cases counted each router's messages by kind. It had three cells of 1, 2 and 4 cores with the machines' load, 170 µs per frame of a router, and the cost of 400 clients.
Five nodes turned slow, among them two of one cell's three leaders. It failed like the machines, with the same three statuses.

The largest source was the copies with which overdue writes ask for the leader: 50,000 to 60,000 per second, for 13,500 transfers. Pings were a fifth of that.
Most concerned a leader that still sent frames, such as the source of a transfer whose destination was slow. Their budget was 20 per second, leader and router, which hundreds of routers multiply.
Small members got as many as large ones once a write was 300 ms old. **The refusals were right:** the cell was overloaded, by these copies.

## Fix

`router/core/fan_in.go` tightens the limits with the number of nodes, which stands for the number of routers. Below 30 nodes nothing changes. At 300:

- A leader that sends frames may be confirmed twice, and then once per 950 ms. A copy that finds a new leader resets that.
- A write repeats its copy after 1.9 times its age, at most a second, unless it follows a hint.
- A write skips weak members for 1.5 s while a strong follower responds.
- A read with two attempts in flight repeats like a write, but after 250 ms at least. Attempts on degraded nodes had not counted.
- A transfer whose destination does not answer is retried every 300 to 600 ms, for 2 s or half its timeout. A link counts as stalled after a second, which a slow election and a credit's backoff can exceed.

| Simulated, with the limits of 300 nodes | Failed operations of 84,000, seeds 1 to 3 | Write p99 in the seconds 3 to 5, ms |
|---|---|---|
| Before | 6,648, 19,123, 12,944 | The timeout |
| A prototype of the first limit, seed 1 | 102 | 2,607 |
| And of the second | 10 | 923 |
| The first three | 0, 0, 3 | 174, 133, 354 |
| All five | 0, 0, 0, and 0 in seeds 4 to 7 | 177, 92, 203 |

**Cost.** A write whose first copy came before the takeover finds the new leader later. When a seventh of 300 modelled leaders fall silent, write p99 is 66 to 72 ms. A transfer to a shard that is down fails after 2 s, not 0.2 s.
**Rejected:** keeping reads from weak members too. The strong followers then saturated, and 27 operations failed in place of 1.

`fan_in_test.go` has the tests. The first second still has a write p99 of 0.8 to 3 s. **On machines the onset still fails,** so K437 stays open: [the second run](overload-on-300-machines.md#the-onset-under-transfers-is-not-fixed-k437) has the figures and the leads.

## Question for 105 machines

Which messages saturate the one-core machines of every cell in the onset: pings, dials, search probes, detours or copies? Does the onset pass without the largest?
One machine has no cost per packet like that of the small machines. A temporary build counts each router's messages by kind and by the capacity of their target, and has a switch for each suspect.
105 storage machines and 35 generators of six clients keep the load per node and the 200 clients of the large runs, for a third of the cost.

## Question for 300 machines

On 105 machines the onset passes at the peak, fails at 1.76 times that, and passes there without searches, detours and frequent pings. Do the limits on those three end the failures on 300, and if not, which messages and refusals remain?
105 machines cannot say, since each small machine there hears from a third as many nodes' routers.
