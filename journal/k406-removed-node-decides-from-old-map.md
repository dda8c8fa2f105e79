# K406: `drop-file` through a removed node discards a file that a member has

**Found by** an independent model-run test of the operator's commands.

**How it shows.** A replaced node is left running and in the endpoints. A later node has the only good copy of a file, and is down. The members refuse the drop. Through the removed node it succeeds, and the file's outcomes are lost.

**Cause.** Peers refuse a removed node, so gossip never reaches it again, and it may not even know of its removal. Its router is an ordinary client, and its admin service kept answering from the local map.
[K407](k407-removed-node-moves-successor.md) and [K408](k408-old-map-admits-removed-id.md) have the same root. A member whose map lags had the same fault for a moment.

| Option | Result |
|---|---|
| A node refuses once its own map shows its removal | Misses the node that was down at that time |
| A node learns of its removal from its peers' refusals | A call can arrive first, and two removed nodes accept each other |
| Every call reads the committed map | The recovery commands and a readmission must work without a quorum |
| **The committed map where a node must not be missed, and otherwise the newest map that can be had** (chosen) | |

**Fix.** No call that changes anything decides from the local map alone, and each refuses on a node that the newer map has as removed.

| Call | Map |
|---|---|
| `drop-file`, and every change of the map | The committed one |
| `node add`, `trust-disks`, `clear-lost-state` with all nodes or `--accept-damage`, and `settings` | The committed one, or the newest of the peers', whichever is known first |
| A repeated `init` | The newest of the listed nodes' |
| `shard reweight` | Unchanged: the leader resolves the names |
| `status` | Unchanged: it already reports newer maps |

The commands ask another node after that refusal.

**Cost.** None on the request path. Each such call reads the system shard and asks about 17 peers for their maps. Without a quorum of the system shard, a silent peer delays it by 2 s. The drop of a history file now needs that quorum too.

**Remainder.** A removed node that reaches neither the system shard nor any peer with a newer map cannot be told from the last survivor of a cluster, so it still serves the calls of the second row.

**Tests.** `TestRemovedNodeRefusesAdminCallsDespiteItsOldMap`, `TestSingleCallMovesOnFromARemovedEndpoint`, and `mutants_removed_node_test.go`.
