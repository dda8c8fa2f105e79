# Reads gather votes; there are no leases

## Problem

Four operations in five are reads, a stale read is missing money, and nodes pause for seconds every day.

## Options

| Option | Cost of a read | Failure |
|---|---|---|
| Leader lease | No peer message | Safe only with bounded clock drift, which a suspended VM breaks. A slow leader cannot be replaced, and votes cannot move, until its lease ends, so the lease length is a floor under failover time. |
| ReadIndex at the leader | One round to a quorum | Every read waits for the leader, so a slow or dead leader is in the read p99 until the election ends. |
| Quorum read of values with write-back | One round with values, a second and a flush on disagreement | Bytes and disk on the read path; does not combine with a log. |
| Position round from any replica (chosen) | One round of 10-byte requests and 25-byte replies, shared by a batch | A key with an unsettled write waits for a write quorum. |

The options were compared on paper; a lease was excluded by the pause requirement, not by a measurement. [A later one](round-pacing.md#a-read-lease) shows what it would gain.

## Consequences

- Clients still send reads to the leader first, because it is never behind and, with six replicas, holds two of the four votes needed.
  They hedge to any other replica.
- A follower that is behind does not wait for the log, which reaches followers outside the fastest quorum up to 20 ms late. After one hedge
  delay it redirects to the fastest replica that is far enough ahead.
- Several rounds per shard may be in flight (32). One at a time batches better, but adds up to a round trip to every read, which
  is 80 ms between sites. Frames, not rounds, are what costs CPU, and rounds of all shards share frames.
