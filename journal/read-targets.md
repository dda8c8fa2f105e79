# Which replica gets a read

## Problem

A client moved at most half of a shard's reads to one follower, and only once the leader already queued. It also judged nodes by an average latency, so it returned to a node
that pauses twice a second as soon as each pause ended. Figures use the [alternating method](round-pacing.md#method) on 27 nodes, three intervals per row.

## Hot shards

| Who knows that a shard is hot | Verdict |
|---|---|
| The leader, by a hint in its answers | Not built. It needs a wire field, and hysteresis because spreading hides the rate from it |
| The client, by latency | The former rule, kept for busy leaders. It acts only after the damage |
| The client, by its own rate (chosen) | Over 40 reads/s and over an average node's share. It draws two members by capacity and takes the faster |

| 30,000 reads/s of one key from 108 clients | Its p50 | Its p99 | p99 of other reads |
|---|---|---|---|
| Before | 14 to 19 | 40, 47, 53 | 32, 30, 23 |
| Spread | 10 to 12 | 23, 31, 28 | 24, 29, 25 |

That met the target of 1.25 times the other reads. **One run on 63 nodes did not**: 46 against 29 ms. It followed every fault of `peak.toml`, and the cause was not found. Spreading
saves no packet, and one cell's load more than doubles. A shard with many hot clients below 40 reads/s each is not spread.

## Stalling leaders

Each connection sums its waits beyond the hedge delay, decaying over 3 s. Reads go to the successor if the leader's sum exceeds twice the successor's by 60 ms. The comparison cancels
the client's own pauses, which a count of lost hedges or of missed pings would not. The successor is the only follower that is sure to have the log.

| 4 of 27 nodes paused for 80 ms about twice a second | Read p99 | Read p99.9 | Write p99.9 |
|---|---|---|---|
| Hedges and the takeover alone | 18 to 19 | 35 to 36 | 46 to 51 |
| With this rule | 16 to 20 | 25 to 28 | 37 to 43 |

I expected a gain at p99, and there is none: the takeover had already removed it. The gain is at p99.9, and for writes through their reads. That build did not yet judge nodes by their tail,
so the rule now matters mainly in the seconds before leaders move.
