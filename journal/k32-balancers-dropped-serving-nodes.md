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

**Cost.** Both files list each node twice.

## gRPC's client-side health checks

An independent model-run test showed the same outage with those checks, which have no fallback: none of 29 servable keys was read after 8 of 15 processes were killed.

**Fix.** gRPC health no longer counts a peer that has exited: its connection ended without a preceding silence, and its address refuses dials.
All 29 keys are read now. The rule only removes peers that are down from the count, so no node is unready that was ready before. A lone survivor still fails its address check, and `/startupz` and `/readyz` are unchanged.
A refusal alone would not do, since a firewall can reject the dials across a partition. It silences the open connection first, unless it forges resets.

**First version.** It changed `/readyz` too, and failed `TestHAProxyUsesLiveNodesIfNoneIsReady`, which relies on its documented meaning. So does an alert on `wqkv_ready`. A second judge now keeps that meaning.

**Regression.** The shedding of callers ignored those peers too. An independent model-run test cut 2 of 7 nodes off with a firewall that rejects with TCP resets, and 4 of 14 connections through HAProxy stayed there and failed every read.
Shedding follows `/readyz` again. It fails no request, so the survivors of a mass exit stay usable.

**Rejected** by arithmetic: staying ready while most of the node's replicas have a leader. With 7 of 15 nodes alive, only about a third of a survivor's shards of six have four live members. The small side of a partition has the same share.

**Tests.** `TestSurvivorsOfExitedMajorityPassGRPCHealthUnlessCutOff`, `TestPeerHasExitedOnlyAfterCloseAndRefusal`, `TestCellFaultMakesCallersReconnectAndPassesGRPCHealth`.

**Cost.** gRPC health can pass on the survivors of a mass exit although no shard has a quorum. A partition that resets connections and refuses new ones, as a firewall that rejects with TCP resets or stopped proxies on each link do, looks like an exit, and its small side passes gRPC health.
With 2 or 3 of 7 nodes cut off in that way, 2 or 5 of 70 reads failed on a channel with the example's retries, against all reads after a mass exit without the fix. The packets are the same, so no rule serves both.

## Open: silent deaths

If 8 of 15 machines lose power, the 7 others get no packet from them. Neither do they if the 8 run behind a partition, where callers reach both sides. A health check carries nothing about the caller's other backends.
The first history needs `SERVING`, and the second `NOT_SERVING`, so only the caller can decide, by falling back when no node is ready. The Go client, the proxy and the example balancers do. A survivor that restarts is unready too, since it cannot catch up.
