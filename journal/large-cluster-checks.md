# History checks of version 4 on 100 nodes

An independent model-run test wrote a checker that records every request kind under faults on one machine, and compares the record with the promises. It detected 45 of 45 planted violations.
The CPUs were saturated at about 200 writes/s and the data was on tmpfs, so these runs say nothing about latency, unflushed data or disk errors.

| Commit | Nodes | Replicas | Writes | Reads | Result |
|---|---|---|---|---|---|
| dedad21, five runs, two with an upgrade from 6a4e5e2 | 92 to 122 | 5, 6, 7 | 366,684 | 651,034 | No violation |
| 137a77f, three runs | 60 to 100 | | 146,130 | 361,012 | No violation |
| 8d0c555 | about 100 | 7 | 127,431 | 220,901 | No violation |
| 8d0c555 | 108 to about 150 | 6 | 194,106 | 361,018 | No violation; one `node add` exceeded 150 s |
| 8d0c555, after an upgrade from 6a4e5e2 | about 100 | 5 | | | Not checked: one shard stayed stopped |

**The stopped shard** was the harness's doing. It wiped two nodes per cell just after a drain had moved that shard across two cells, so three of its five disks were empty. Refusing is right.

**The slow `node add`** was [K217](k217-node-add-waited-after-restart.md). All nodes were killed 3 s into the addition of 23 nodes. Two new nodes then each had a replica change suppressed for 5 minutes, and the command said only "2 shards are moving".

## The scripts that first showed the bugs

On 0c57e8a, 117 of the 133 scripts for lost data, wrong answers, outages and commands passed. The others:

| Scripts | Reason |
|---|---|
| K5, K7, K9, K10, K15, K16 (two) | Open |
| K26, K45 | The remedy changed; see their files |
| K30, K70 | They cannot set up their case, as on dedad21: one awaits version 3, and the other's client lacks a cluster ID |
| K57 | A regression of [K191](k191-examples-resolved-with-the-repeats-time.md), since fixed |
| K21 | It failed beside the other scripts, and passed on less busy CPUs |
| K61, K4 (two) | They start from old disks, which `clear-lost-state` [now refuses](k166-zeroed-log-tail.md). Two pass with `--accept-damage`. That of the in-doubt list is refused even then, since its seventh node has a newer log |
