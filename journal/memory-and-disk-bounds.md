# What can grow, and what bounds it

Nine bugs had one cause: memory or disk that no limit counted. This list comes from reading the code for the same mistake; a row without a bug's name was not measured.
The last line of defense is the live heap: above 75% of `memory-limit` a node refuses new data.

| Structure | Grows with | Bound | Counted by |
|---|---|---|---|
| Keys, outcomes, holds, transfers | Writes | Retentions; 65,536 transfers per shard, plus 256 per link | `wqkv_state_bytes` |
| Links ([K80](k80-sparse-links.md)) | Shard pairs that have had a transfer | Shards × replicas × 150 bytes, up to a tenth of `memory-limit` | `wqkv_state_bytes` |
| Savepoints | Writes during a backup | 8 per shard | Released at the memory limit |
| Entries for lagging members | Faults | 2 MiB per shard | 1/32 of `memory-limit` |
| Entries in a replay ([K81](k81-replay-memory.md)) | The log | Its last part | 1/16 of `memory-limit` |
| Open log batch ([K86](k86-batch-during-stall.md)) | A disk stall | 64 MiB; 256 MiB behind a checkpoint | Fixed |
| A shard's reusable buffers ([K84](k84-router-slots.md)) | Bursts × shards | Freed by each sweep: 0.5 s, or 20 s at 16,384 shards | Live heap |
| Unanswered requests | Callers | 32,768 or 128 MiB, plus a quarter | `max-pending-requests` |
| The event loop's inbox | Callers, peers | 32 MiB each of requests and frames | Fixed |
| Router slots ([K84](k84-router-slots.md)) | Bursts | Four times the peak of 100 ms, and 4 bytes per freed slot | `MaxInFlight` |
| Request IDs with unknown outcomes | Timeouts | 65,536 | Fixed |
| Session buffers | Slow Go clients | 64 MiB each | 1/8 of `memory-limit` |
| Peer send queues | Slow peers | 64 MiB each | Live heap |
| State copies being received | Recovering shards | 8 | 90% of `memory-limit` |
| Uploads, headers, responses, stream messages ([K85](k85-compressed-stream-messages.md)) | Slow callers with a role | Half the budget per connection; 30 s | 1/8 of `memory-limit` |
| The same without a role, and handshakes ([K78](k78-anonymous-memory.md)) | Anyone | 30 s | 8 MiB |
| Values of `BatchGet` and `Scan` | Readers | 128 MiB, and as much for their encoding | Fixed |
| Keys and results of `BatchGet` ([K85](k85-compressed-stream-messages.md)) | Readers | 128 MiB | Fixed |
| Connections, about 100 KiB each | Callers | With TLS, `max-client-connections`, and at least 1,024 without a role | Their count |
| Log lines ([K79](k79-log-output.md)) | A blocked stderr | 4 MiB | `wqkv_dropped_log_lines_total` |
| Events | Time | 64 per kind | Fixed |
| Log segments ([K82](k82-disk-limit.md), [K109](k109-oversized-checkpoints.md)) | Flushes | 1.5 × the larger of `min-log-size` and half the state, if checkpoints keep up; an eighth of that at a limit | `min-free-disk` |
| Spare segments | A past peak of the log | 256 MiB; 32 MiB at a limit | `min-free-disk` |
| Flush markers | Clusters on a machine | 1,024 files | Fixed |

**Left as they are.** The fixed bounds do not shrink with `memory-limit`. The sizing rule's extra 1 GiB covers any few of them, but not all at once, and below that a reader can make a node refuse writes for as long as it keeps them full.
The same holds for incomplete HTTP/1.1 header blocks of callers with a role, at up to 556 KiB per pending connection. Without TLS only the descriptor limit bounds connections.
