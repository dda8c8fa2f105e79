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
