# K32: the example balancers dropped serving nodes

**Found** in the manual's caveats, and by an independent model-run test of the gateways.

| Balancer | How it showed | Cause | Fix |
|---|---|---|---|
| HAProxy | With 8 of 15 nodes dead, it refused all connections, while 15 of 32 shards served | Each survivor hears less than half of its cell, and is unready | A second backend checks `/healthz`, and is used while no node is ready |
| nginx | 9 s of 502 after a fast rolling restart | One refused connection excludes a node for 10 s | Each node is also a `backup` that is never excluded |

**Rejected.** Readiness for a node that reaches some shard's quorum: it cannot tell dead peers from a partition, and the small side of one would get its full share of calls.
`/startupz` for the second backend: a survivor that restarts cannot catch up in the shards without a quorum.
`max_fails=0` alone: every fifth call would wait for a machine without power. For the same reason the connect timeout is now 2 s, not 60.

**Tests.** `TestHAProxyUsesLiveNodesIfNoneIsReady`, `TestNginxUsesRestartedNodesIfAllHaveFailed`. The HAProxy script appends its servers to the last section, so its pass shows only the second backend; the Go test has both.

**What remains.** An independent model-run test showed the same outage with gRPC's client-side health checks, which have no fallback: at most 1 of 29 servable keys was read.
Not yet tried: to stay ready while most of the node's own replicas have a leader, which the small side of a partition would still fail. That changes the documented meaning of `/readyz`.

**Cost.** Both files list each node twice.
