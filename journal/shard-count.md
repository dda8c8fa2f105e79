# The limit on replicas per node

`init` accepted 65,536 shards on 7 nodes, and the cluster never served. Once idle shards were no longer ticked, `wqkv dev --shards N` gave
these figures. They are single runs with 7 nodes and 6 replicas, on 22 cores that other tests were using (load average 15 to 43).

| Shards | Replicas per node | Until all shards serve | One idle node |
|---|---|---|---|
| 4,096 | 3,512 | 1.2 s | 10% of a core, 88 MiB |
| 16,384 | 14,045 | 6.4 s | 18% of a core, 171 MiB |
| 32,768 | 28,088 | Not within 41 s | |
| 65,536 | 56,175 | Not within 41 s | |

The cost follows the replicas on a node, not the shard count, so the limit is 16,384 replicas on the busiest node. That keeps 65,536 shards
possible with 25 or more equal nodes. It applies only to `init`: refusing to remove a dead node from a cluster at the limit would do more harm than the extra replicas.
Why the larger counts do not start was not investigated.
