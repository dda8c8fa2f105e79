# K70: a running client lost the cluster

**Found by** independent model-run tests of the Go client and of the operator's procedures.

**Symptoms and causes.**
- After a rolling change of addresses in 8 s, a client failed until it was restarted. The first failed dial used up the one refresh that 10 s allowed, before the new address was in the map. An idle client never refreshed.
- A call kept its candidates for its whole timeout, although its own dials had fetched a new map. Only `Submit` compared the map.
- After a rollback of all nodes, a client kept a map that the cluster no longer had, because it adopted only higher versions.

**Fix** (`router/map_watch.go`).
- A client pings one connection a second, and sooner after a session has ended. A newer version in the response causes a fetch at once; only a fetch that changes nothing delays the next, by 500 ms.
- Without a connection it fetches after a failed dial, and otherwise once per 400 ms for each node of the map. After the endpoints it tries up to 16 nodes, not 3.
- An operation compares the map whenever it advances.
- An older or different map is adopted once every fetch for 3 s has returned one. The replaced map's addresses stay sources, in case only lagging nodes were reachable.

**Regression**, found by an independent model-run test of the fix. During an outage, a client took the stale map of a removed node among its endpoints, and kept it afterwards, because that node always answered first.
The replaced map's nodes are now asked first, and while there is one, every failed dial causes a fetch.

**Rejected.** An urgent fetch at each failed dial. One dead node would make every client download the map each second.

**Tests.** `router/map_watch_test.go` and `TestOperationInFlightFollowsANewMap`.

**Cost.** One ping a second per client. An idle client of 300 nodes downloads the map every 2 minutes, and is lost if all nodes and endpoints move within that time.
