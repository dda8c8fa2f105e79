# One log per shard, not Paxos per key

## Problem

Every write is conditional, votes must change under 150,000 writes/s, and one merchant key takes 5,000 updates/s.
Weighted voting alone (read a quorum, write a higher version to a quorum) does not give compare-and-set, so some consensus is needed.

## Options

These were compared by counting round trips and flushes. Only the second was built.

| | Paxos per key (CASPaxos style) | A log per shard (chosen) |
|---|---|---|
| Uncontended write | 2 round trips, 2 flushes (1 with a cached promise) | 1 round trip, 1 flush |
| One hot key | Proposers pre-empt each other; at best one update per round trip, about 400/s at 2.5 ms | Conditions run at apply time, so any number are in flight |
| Changing votes | Every key must be rewritten under the joint table before the old one retires: 40 million rounds, or a per-key epoch that is never finished | Two entries per shard; log order carries every key |
| At-most-once | Outcomes must travel inside each key's value | One table per shard, expired by an entry |
| A replica with a lost disk | Must re-learn every key's promise before it votes | One no-op and a snapshot |
| A slow node | No leader to depose | A slow leader delays its shards' writes until it is replaced |

The last row is the log's real cost. It is paid for with fast, health-driven elections, and with reads that need no leader.

## Decisions inside the core

- **Own core rather than etcd-io/raft.** Weighted thresholds with R < W, the three recovery quorums and leaderless reads
  replace its quorum package, its progress tracker and ReadIndex, which is most of it.
- **The log holds encoded bytes.** A client's request body is the entry payload, the append message and the disk record, with no
  re-encoding and no pointer for the garbage collector to follow.
- **The node's log is the only source of truth.** A checkpoint or received snapshot is written first and takes effect through a small
  base record. The first sketch installed a snapshot in memory and saved it in the background. That is wrong: a crash in between
  replays new entries over the old, divergent log. The base record also lets an idle shard release old log segments without
  rewriting its checkpoint.
- **One write queue for durable replies.** Votes, pre-votes, acknowledgements and the leader's own acknowledgement all wait in one
  FIFO for the flush, with their flags fixed when they are created. Stamping flags at send time would let a vote cast while recovering
  count as a normal one.
- **No per-shard heartbeats.** A follower trusts its leader while that node's frames arrive. The price is that a lost "I am no longer
  the leader" is never noticed on an idle shard, so a follower sends `LeaderCheck` whenever it relies on that belief: when it
  refuses a pre-vote, redirects a write or holds a read.
- **The horizon uses the median clock.** With the leader's own clock, one node that jumps a year ahead would raise the replicated
  horizon for good, and the shard would refuse every request under any later leader.
