# K344: a leader behind a path that drops full-size packets kept its shards

**Found by** an independent model-run test of the core.

**Symptom.** All packets above 1,400 bytes to and from one of seven nodes were lost. No write of 3,000 bytes to its shards completed while that lasted, and small writes took seconds or failed.

**Cause.** The large requests never reached the leader, so its frames to its followers stayed small, and they found it healthy. [The padded handshake](mostly-down-nodes.md) tests only new connections, and only up to 2 KiB.

**Fix.** Each end of a peer connection writes one full segment, at most 9 KiB, when it starts, and after every 4 s without a frame of 9 KiB. TCP delivers in order, so on such a path the heartbeats stall behind that write. The existing rules do the rest: the peer is down after 120 ms, its shards elect other leaders, and it stays down, because every new connection stalls too.

The probe consists of empty frames, which every release discards as keepalives. So it needs no format number, and works during an upgrade. Go's TLS begins a connection with small records, each in a write of its own, so that is now off.

**A second fix.** A variant of the script dropped large packets only on connections to the node's port, as a faulty port mapping does. The peer connections that the node had dialed worked, so all 16 large writes still failed. The check of a node's address, in which a peer connects to it every 2 s, now has the handshake's 2 KiB of padding in both directions. A node that fails that check already gives up its leaderships.

| Option | Verdict |
|---|---|
| Pad the takeover probe | Rejected on paper: it is sent when a node is late, so it adds load to a busy one, and it tests only the successor's link |
| Count a leader as late while relayed writes stay unanswered | Rejected on paper: a full queue or a waiting payment looks the same, so overload would start elections |
| 2 KiB | It misses a jumbo link whose path has a lower limit |
| A timer for each connection | Built first, and it passed the script. Three probes at once take 150 ms at 1.5 Mbit/s, which exceeds the time to a verdict. A node now sends at most one in 250 ms |

**A fault of the fix.** Every probe had 9 KiB at first, which takes 147 ms at 500 kbit/s. An independent model-run test of the fix counted the verdicts of a fault among seven nodes in 20 s, with five writes a second:

| Each node's link | Without probes | With 9 KiB | With one segment |
|---|---|---|---|
| 500 kbit/s | 0 | 292 | 0 |
| 300 kbit/s | 0 | 360, and half of the writes timed out | 39, and every write applied |

One packet of the full size proves as much as six, so a probe now has the connection's maximum segment size. A link whose bandwidth the fault injector limits has Ethernet's, in which the injector already sends.
At 300 kbit/s either the probes or the address check's padding alone caused no verdict. At 150 kbit/s the heartbeats of five nodes nearly fill the links: writes timed out in one of two runs without either, and in the run with both.

**Cost.** With an MTU of 1,500, 0.4 KB/s for each direction of a connection with small frames, and at most 6 KB/s for a node. With jumbo frames or on loopback it is six times that. A node with over 16 peers takes proportionally longer to test them all. An address check has 4 KiB more. A frame costs one more comparison.

**Variants.** No write failed from 15 s after the onset with limits of 4,000 and 8,900 bytes, with either direction alone, or with the fault only between the leader and one node or one proxy. The router relays around the last.

**Limit.** A fault only on connections to the node's port is not detected if it passes 2 KiB.

**Tests.** `TestLeaderLosesItsShardsWhenItsPathBeginsToDropLargePackets`, `TestPathIsProbedUnlessLargeFramesUseIt`, `TestProbesOfManyPeersTakeTurns`, `TestPathProbeFillsOneSegment`, `TestAddressCheckNeedsFullSizePacketsInBothDirections`.
