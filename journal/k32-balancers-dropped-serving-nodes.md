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

**First fix,** since [replaced](#silent-deaths-resets-and-restarts). gRPC health no longer counts a peer that has exited: its connection ended without a preceding silence, and its address refuses dials.
All 29 keys are read now. The rule only removes peers that are down from the count, so no node is unready that was ready before. A lone survivor still fails its address check, and `/startupz` and `/readyz` are unchanged.
A refusal alone would not do, since a firewall can reject the dials across a partition. It silences the open connection first, unless it forges resets.

**First version.** It changed `/readyz` too, and failed `TestHAProxyUsesLiveNodesIfNoneIsReady`, which relies on its documented meaning. So does an alert on `wqkv_ready`. A second judge now keeps that meaning.

**Regression.** The shedding of callers ignored those peers too. An independent model-run test cut 2 of 7 nodes off with a firewall that rejects with TCP resets, and 4 of 14 connections through HAProxy stayed there and failed every read.
Shedding follows `/readyz` again. It fails no request, so the survivors of a mass exit stay usable.

**Rejected** by arithmetic: staying ready while most of the node's replicas have a leader. With 7 of 15 nodes alive, only about a third of a survivor's shards of six have four live members. The small side of a partition has the same share.

**Test.** `TestCellFaultMakesCallersReconnectAndPassesGRPCHealth`.

**Cost.** gRPC health can pass on the survivors of a mass exit although no shard has a quorum. A partition that resets connections and refuses new ones, as a firewall that rejects with TCP resets or stopped proxies on each link do, looks like an exit, and its small side passes gRPC health.
With 2 or 3 of 7 nodes cut off in that way, 2 or 5 of 70 reads failed on a channel with the example's retries, against all reads after a mass exit without the fix. The packets are the same, so no rule serves both.

## Silent deaths, resets and restarts

Three cases remained: survivors of a silent majority failed gRPC health, so did a survivor that restarted, and the small side of a rejecting firewall passed. A node cannot tell why its peers are silent, so no rule about the cause serves all three.

**Fix.** gRPC health asks what the node can serve instead. If the peers that it reaches have a write quorum of one of its data shards, a silent majority does not count against it, and neither does a catch-up that waits beside shards without a quorum. Only its side can serve that shard, whatever has happened to the others. A node without such a shard fails the check, which loses nothing.
This replaces the detection of exits, and its two tests. `/readyz`, `/startupz` and the shedding of callers are unchanged.

| Fault | Before | After |
|---|---|---|
| 8 of 15 nodes fall silent | 0 of 29 servable keys are read | 29 |
| 8 of 15 exit, and the others restart in turn | 0 of 29 | 29 |
| A firewall with resets cuts off 2 of 7 nodes, with 7 replicas | Both pass the check | Neither |
| A silent partition cuts off 3 of 7 nodes, with 5 replicas | 30 of 70 reads fail | 13 of 70 |

Each figure is from one run with grpcio and the example's configuration.

**Rejected** on paper: always passing, whatever the peers do. A zone that is cut off would then get a third of all calls, and refuse each. By the zone rule it has no shard's quorum, so it fails this check.

**Cost.** A small side that has some shard's quorum gets calls for the other shards too, and those depend on the caller's retries, which can all reach the wrong side. While most peers are down, a node visits its replicas every 40 ms. Nothing is on the request path.

**Test.** `TestMinorityPassesGRPCHealthOnlyWithQuorumOfSomeShard`.
