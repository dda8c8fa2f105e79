# K346: `init` accepted zones that do not survive the loss of one

**Found by** an independent model-run test of the manual's promises.

**Symptom.** With zones of 4, 2 and 1 nodes and seven replicas, the loss of the first zone stopped every shard. A first change made `init` and `status` say so, which prevents nothing in a script.

**Cause.** Placement spreads replicas as well as the nodes allow, and nothing judged the result.

**Fix.** The node that builds a map computes each shard's table with all members healthy, and counts the shards that have a critical zone.

| Call | Refused if | Unless |
|---|---|---|
| `Init` | The nodes span three or more zones, and a shard has a critical zone | `allow_critical_zones` is set, or the cluster exists, so that a repeat still confirms it |
| `DrainNode`, `RemoveNode`, `ReplaceNode` | The count rises | That field is set, or the departing node is faulty. The response then has a warning |
| `AddNodes` | Never. It warns if the count rises, which a split of a cell can cause | |

The tables decide, and not the zones' sizes: those same zones survive with five or six replicas. A count, and not "none before", keeps the check in force once a few shards are exposed.
A node on probation does not count as faulty, or any restart would suspend the check for 16 s.

**Callers.** `wqkv dev`, the manifests and the benchmarks assign zones in turn. `TestEvenZonesHaveNoExposure` covers those layouts up to 64 nodes.

**Cost.** A script that creates such a layout needs `--allow-critical-zones`. A node of an earlier release that is asked makes no check. Nothing is on the request path.

**Tests.** `TestInitRefusesCriticalZoneUnlessAllowed`, `TestDepartureMustNotAddCriticalZones`, `TestLastNodeOfZoneLeavesIfFaultyOrAllowed`, `TestExposureNamesCriticalZones`.
