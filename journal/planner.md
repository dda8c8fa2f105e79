# Planning votes, leaders and replicas

## Problem

Each leader plans its own shards from its own view, and leaders change in the middle of a plan. Votes must leave a bad node
within 3 s, yet a flapping node may cause at most 4 reweights per shard in 5 minutes, and a healthy cluster none.

Figures are from `go test -v ./internal/planner`: real monitors and planners in virtual time, over a model in which a table
change or transfer takes effect at once and a new replica catches up in 300 ms. Real changes add their commit time.

## Design

- **Tables are searched, by class.** Members are healthy, on probation, slow or down. Candidates are each subset of non-voters
  times a few vote shapes, compared lexicographically (`search.go`). Only a strictly better table replaces the current one.
  The position of "promotes a member on probation" in that order is the whole damping rule: below availability, above latency.
  Searching on measured latencies was rejected without building: every leader would have a slightly different optimum.
- **Latency only picks the leader**, and at six replicas the extra vote goes with it. Leaving needs 10% and 3 ms for 10 s with
  one candidate; the preferred leader returns when within 5% or 1.5 ms for 3 s.
- **The extra vote moves before leadership.** The table thereby records who should lead, and an election changes no votes.
- **Moves keep no state.** One member too many means a move is in progress; any leader derives who leaves.
- **A plan is cached** by epoch, Ready set, map and health generation, and recomputed each second: 21 ns per call with unchanged
  inputs, 3.8 µs otherwise (shared 32-vCPU VM).

## Results

| Case | Result |
|---|---|
| One of 7 nodes faulty; 5, 6 or 7 replicas | Votes and leaders gone after 650 ms (800 ms delay, pause), 750 ms (disk), 1.15 s (20 ms delay). One reweight out, one back. |
| Flapping for 5 minutes, each phase 0.3 to 30 s | 0 reweights up to 0.5 s, 1 up to 15 s, 3 at 20 and 30 s |
| 10 minutes of 5 to 50 ms noise; all nodes delayed alike | 0 reweights |
| Distant site; disks 8 ms slower | At most one reweight and one transfer per shard |
| All six members of a shard at 800 ms, 42 nodes | Every shard has a fast write quorum after 5 s |
| Zone outage or split for 6 rebuild delays | No replica moves |
| 7 to 42 nodes, 29 shards | Intended placement after 14 s, at most 14 joins at once |

Each part removed by itself:

| Removed | Result |
|---|---|
| The extra vote moving first (it follows the leader instead) | 3 reweights per fault and recovery instead of 2 |
| Persistence before a leader moves | 78 reweights of one shard in 10 minutes of noise instead of 0 |

## Failures

- **A join could violate the policy.** The search ranks violations instead of forbidding them, so that it can repair a bad
  table, and a join took its best result unchecked. With most members slow and few Ready, that was 1 1 0 0 0 0 with W = 2: two
  write copies. A leave could break the zone rule in the same way. Six seeds of random faults passed; 16 of 300 failed. All
  proposals now pass one check that no rule gets worse, and the 300 seeds pass.
- Freezing all non-voters during a join also froze a recovered member, which delayed restoring the margin. The actual rule is
  that a join adds no voter.
- With lowered limits, 3 1 1 1 1 1 1 ties with 2 2 1 1 1 1 1. The second is chosen: it depends less on one node.

## Trade-offs

- While a member is down, slow voters keep their votes. Otherwise a flapping node beside a dead one would be promoted at every
  recovery, since restoring the margin is never damped.
- At six replicas a second slow member keeps its vote. Taking it would lower the margin and leave the write quorum at three.
- A replica moves one member at a time, in two reweights: up to 12 for a shard that changes cell.
- A down node is rebuilt only if no reachable peer reaches it, so a cut link moves a vote but no data.

## Probation delayed the failure margin

With 5 or 7 replicas, a healed member kept zero votes through its probation, for up to 128 s. The independent check showed the cost: with
every node reported healthy, two kills blocked 36 of 36 writes at 7 replicas and 9 to 21 at 5.

| Option | Result |
|---|---|
| Leave it and document it | Breaks the rule that damping never delays the margin. |
| Return the vote at once | Up to 298 reweights of a shard under flapping, against a limit of 4. |
| Return it at once, and let a voter keep its vote from its third recent fault on (chosen) | No blocked write at 5, 6 or 7 replicas, and at most 4 reweights. With an odd replica count, taking one vote does not lower W anyway. |

## Votes that move without lowering the margin

At 5 or 7 replicas, taking a slow member's vote leaves W as it is. One slow node and then two dead ones stopped every shard that equal votes would have served, and in three zones
the zone rule kept the vote in place for a minute. The vote now moves with a replica: after 1.1 to 1.7 s in the model, and 1.8 s on processes at 5 replicas in three zones. The cost is a copy of
the node's data after a fault of half a second, and another when it returns. A node that is down is not replaced before the rebuild delay, since it may be restarting.
It still loses its vote, which lowers R, but only after 2 s: a delay of 800 ms looks like a death for 1.4 s.

## Four changes in 5 minutes, for any pattern

[One damper](damping.md) has since replaced the probations and some of these exceptions.

The earlier tests used fixed periods. By the probation's arithmetic, a node that fails again each time its vote returns gets 8 changes in 5 minutes, and slowness that rotates among the nodes more.
Each replica now counts its shard's changes, and a change that another may have to follow needs room for both. This replaced the rule that a voter keeps its vote from its third fault on.

- With rotating slowness, 5 replicas still made 7 changes. Substitutes had become leaders, and knew no history. They now assume the worst, and pass the shard to an intended member.
- Healing a partition wasted a change: the first member to return took the vote of one that followed 50 ms later. The planner now waits 200 ms.
- The cost: after three changes a vote returns up to 5 minutes late. A graceful restart does not count, or a rolling upgrade would end so.
- The limit also delayed `wqkv node add` and `replace` after faults, which the independent check found. An operator's move now ends the delay.
- Changes that restore the margin are never withheld, so nodes that *die* in turn can exceed the limit.

## Distance and slow directions

A gain of over 50% and 15 ms now needs 1 s, not 10. Clients are modelled at all nodes of the cell, not at the shard's members: the slowest link is left out, and with 5 replicas
that could be the only one across the slow direction. In the model, leaders have left a distant zone after 1.5 s, and both ends of a slow direction after 1.8 to 3.0 s.

## Idle shards

A shard is planned after an input, at its own next deadline, or when a verdict, the map or a latency changes. With 16,384 idle shards, planning first still took 2 to 4% of a core per node:
on a shared machine some round trip rose by 1 ms for one survey every few seconds, and each rise and fall planned all shards. A change must now last for two surveys.

## A move must fit

A shard that had filled six nodes was copied to the others. Nodes now publish their free memory and disk, and a leader needs 1.5 times the shard's size beyond its own copies in flight.
Several leaders can still choose one node, so a receiver also aborts snapshots above 90% of its memory limit. `TestShardThatFillsItsMembersIsNotCopied` fails without the first check.

## Membership commands that never finished

A property test draws zones, replica counts, full nodes, a dead node and a command, and runs whole engines. 45 of the first 153 cases failed, 40 of them by hanging. There were three causes:

- **The zone rule judged transitions.** It applies from three zones on, so the first member in a third zone made a table worse than one that it did not apply to. It now binds a move only if both the present table and the intended one survive a zone's loss.
- **Only the least useful member could leave.** If the policy needed its vote, as when the others were full and without votes, the shard kept 7 or 8 members. The next one is tried now.
- **A substitute took a new node's join for a return,** and suppressed it for 5 minutes: 8 of 2,000 cases. A node that never had a fault is not returning.

All 2,000 then pass. The other five failures were the test's: it counted full voters in the margin, although they receive no writes. A drain whose successor is dead or full can still wait, if no other node keeps the spread, and the command names that node.
