# `init` and `status` in a large cluster

## The problem

On 1,000 machines `init` gave up after two minutes on a cluster that was serving. It needed every node to answer, and every shard to serve in one status.
`status` dialed every node from one, and waited 2 s for each silent node, so 2 s was out of reach with a single paused one.

## Status

One delegate per cell streams its nodes' reports. After 500 ms, or when the stream ends, the asking node requests the missing ones itself. That one rule covers
a dead delegate, a delegate of an older release, and a delegate with a bad link. After 1 s the wait ends for a node that most of its cell finds down; a slow node keeps its 2 s.
The second pass, for the followers' replicas, asks only the cells of shards without a serving leader.

Not built: a unary call cannot tell a delegate that waits for a dead node from a dead delegate. A second delegate in place of direct requests can lie in the same lost zone.

## Init

A silent address has no name, zone or boot ID, so it cannot be in the map. `init` leaves out up to one in 50, after asking for 6 s so that a starting node is not missed.
Smaller clusters still need every node: a typing error there would cost a large share of the cluster. Defaults follow the number of addresses, so that a repeat agrees.
The command waits until each shard has served once.

The first version gave each node 6 s to accept the map. On the overloaded machine below, 254 of 494 nodes missed that, and the repeat began with discovery again.
Now the required nodes have 30 s, and only the last 2% are cut short, 2 s after the others.

## Measurements

300 idle nodes with TLS and 2,400 shards, on 24 cores of a machine that also ran other tests, with data on tmpfs. One cluster per column, and three calls of `status`.

| | `8f30b3f` | New | New, 1% paused or killed before `init` |
|---|---|---|---|
| `init` | 4.5 s | 5.0 s | 9.5 s |
| `status` | 0.32 to 0.55 s | 0.37 to 0.44 s | 0.32 to 0.42 s |
| Connections that it opens on the asked node | 299 | 33 | 33 |
| `status` with 1% paused | 2.26 to 2.57 s | 1.23 to 1.27 s | 1.12 to 1.13 s |

A later run of the last column, with the final push and a load average of 176, took 12.8 s for `init`, 0.59 to 0.64 s for `status`, and 1.30, 1.38 and 7.31 s with 1% paused.
The cause of the 7.31 s was not found.

At 500 nodes the machine was saturated with either binary (load average above 900), and `status` took 3 to 22 s or timed out. 1,000 nodes were not measured.
