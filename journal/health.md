# Judging node health

## Problem

A verdict moves every shard of a node, so a false one is expensive; a missed one sets p99. It must detect 20 ms of extra
delay on a machine whose scheduling and flush noise is 5 to 50 ms, and must not fire for one slow link, for distant
sites, or when all nodes are slow alike.

All figures are from virtual time (`internal/health/healthtest`: 7 monitors, 2 ms round trip, 1 ms flush, a heartbeat
every 40 ms), not from real processes. `go test -v ./internal/health` prints them.

## Design

- Every frame echoes the peer's last timestamp with its hold time. That gives a round trip without ping messages, and the
  hold time shows a cut in the outbound direction. Timestamps are offset by the boot ID, so an old boot's echo is discarded.
- The estimate is the minimum over four 80 ms buckets. Noise only adds latency, so the minimum rises only if every sample is slow.
- Each node sends its round trips every 120 ms, so all nodes judge the same matrix, and a slow node reaches the same verdict
  about itself. A link is the higher of its two reports, because a delayed node's own report arrives late.
- Network: a node is Slow if its *fastest* link exceeds 3 x reference + 10 ms for 200 ms. The reference is the upper quartile of
  the links among nodes that have a fast link, so a slow majority does not raise it, and between sites it is a remote link.
- Disk: the same against the lower tercile of the cell. A flush in flight counts with its age. An idle node writes empty
  batches only while some disk is under suspicion or its own is on probation.

| Fault | Slow at a peer | Slow at itself |
|---|---|---|
| Network +20 ms | 641 ms | 601 ms |
| Network +200 ms | 761 ms (Down before) | 1,001 ms |
| Network +800 ms | 1,361 ms (Down before) | 2,161 ms |
| Disk +20 ms | 561 ms | 521 ms |
| Disk +100 ms | 681 ms | 641 ms |
| Disk +800 ms, or stalled | 241 ms | 241 ms |

A killed node is Down everywhere after 111 ms. Writing and reading one header costs about 60 ns (17 nodes, shared 32-vCPU VM), with no allocation.

## What each part gains

Each was removed by itself and the scenarios rerun.

| Removed | Result |
|---|---|
| Four buckets (one instead) | With noise on 30% of events, healthy nodes turn Slow within 2 minutes. With four: no state change, also at 100%. |
| Discounting a local pause | A node paused for 200 ms declares its healthy peers Down. |
| Staying Down while a late peer is judged | 200 and 800 ms give Down, Healthy, Slow; the node could win an election in between. |
| Doubling the probation | 15 reweights per shard in 5 minutes at 20 s slow, 20 s healthy; 10 at 30 s. With it: 3. |

## Rejected without building

- Median or average round trip against the cell's median: a slow majority becomes the reference, and a distant site is Slow.
- Each link's own history as the reference: a ramp moves it, and a node that starts slow has none.
- Doubling on every relapse, also during probation: a 1 s period reaches the cap at once, though 16 s already suppressed it.

## Wrong guesses

- With all nodes at 800 ms, a fixed 2 s hold after losing most peers was too short. Peers returned over 30 ms, 2.5 s later,
  and a leader that saw only the first two reweighted. The hold now restarts on each change while most peers are Down.
- The slow node itself kept its peers Down for the whole settling second. It now stops once it knows that the delay is its own.

## Limits

Intermittent faults are the subject of [tail-health.md](tail-health.md).

- A node that is overloaded or was just paused widens its margins by up to 150 ms for 2 s, and misses smaller faults meanwhile ([overload.md](overload.md)).
- Across sites the threshold is three remote round trips, so +20 to +100 ms is not Slow there. Peer ranking and leader
  placement still avoid the node; it keeps its vote.
- The reference needs three fast nodes. With fewer, slowness counts as uniform.
- If only one site has several nodes, the single nodes of the others cannot be told from slow nodes.
- Faults shorter than the window plus confirmation (+20 ms for 0.5 s) are not seen. Only peer ranking reacts to them.
