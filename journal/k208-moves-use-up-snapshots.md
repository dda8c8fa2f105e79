# K208: replica moves used up a backup's snapshots

**Found by** a model's reading of [K202](k202-export-fails-after-drain.md), and then reproduced on real processes.

**How it showed.** Nine of fourteen healthy nodes were drained one after the other beside a backup that signals slowed down. It lost three snapshots, and failed after 65 s. With shorter intervals between the drains it lost two, and succeeded.

**Cause.** The limit of three snapshots is meant for a loss that repeats without end, as at a memory limit. It also counted the losses that moves cause, which end with the membership change.

**Fix.** A loss does not count if the cluster map no longer assigns one of the keepers to the shard. Each pair of shard and node is exempt once, so the number of attempts is finite even if a move never ends.
The command decides that from its own map, so it needs nothing new from the nodes. If that map is a second behind, the loss counts as before.

| Rejected option | Why |
|---|---|
| A higher limit | A longer change reaches it too, and a node at its memory limit would cost more attempts |
| Reset the count when the map changes | One `node add` of many nodes is one change, and its moves can outlast three attempts |

**Tests.** `TestBackupOutlastsMovesOfThreeSnapshots`, `TestSnapshotRestartsEnd`.

**Cost.** While moves keep taking both keepers of a shard, the backup keeps starting again, and each start defers writes for one pause.
