# Simulated outages

**Problem.** The simulator missed K63, K64 and K65. Its faults last at most 1.5 s, and it requires progress only after it has repaired them, with a timeout of 30 s.

**Decision.** `simulate -outages` runs one long fault per seed, with the production options and all safety checks. While the fault lasts, a new router beside the healthy nodes must write and read within 12 s, if they have a write quorum.
It is a separate range of seeds, so the existing ones keep their faults.

| Mutant | Failing seeds of the first 100 |
|---|---|
| `stalled_flush_extends_timeouts` | 11 |
| `leader_waits_for_stalled_disk` | 11 |
| `router_does_not_search` | 22 |
| `returning_witness_is_asked_again` | 4 |

These figures are from five outages. The fifth, restarts beside a slow disk, showed that [K125](k125-slow-voter-prolongs-restart.md) had survived the fix of K65, and was removed when the fix of K125 was undone.

**Failed attempts.** At first no seed showed K63, nor did any of 20 after a rolling restart was added to put the nodes' timers out of phase. It took five replicas, and replacing one of the first nodes, which changes the most links.

## Partial partitions, and the fault runner

The extended seeds also draw a stale hub (with and without a compaction), a one-way partition of a minority, and a cut link beside limited nodes. Each cut is in one direction or both.

The fault runner had no long fault. It now has `restart-beside-stall`, `cut-beside-stall`, `stale-hub` and `deaths-in-turn`, and requires a write and a read of every shard before it heals them.
`TestHealthyQuorumServesDuringOutage` runs each once. Their timeout is the runner's usual minute, so they detect an outage that lasts, and the simulator one that is only too long.
