# Readiness that a load balancer can trust

## Problem

With one node at 800 ms, a service that balanced gRPC calls over healthy nodes saw a p90 of 1,604 ms for as long as the fault lasted. That node, and one cut off from all
peers, answered `/readyz` with 200. gRPC health had no `Watch`, which is the only method that client-side checks use; libraries take `unimplemented` for healthy.

## What the node can know

The verdict `slow` on itself comes too late: it needs round trips over the slow link and waits for the peers' reports, about 2 s at 800 ms. Three signals come sooner.

| Signal | Means | Acted on after |
|---|---|---|
| Most peers' frames arrive and say that they do not hear us | Our frames are late or lost. The fault is ours | 120 + 160 ms |
| Most peers are silent | We are cut off, or all nodes have just begun to delay their frames | 120 + 760 ms |
| The verdict `slow` | A smaller delay, a slow disk or stalls, relative to the peers | At once |

Silence cannot be attributed before the delayed frames arrive, so "within a second" and "never empty the pool" conflict for uniform delays above about 800 ms. The timeout
sits between the two. After a uniform silence the first frames report that silence, which looks like the first signal, so that one is ignored until the peers are reachable again.

The verdict on repeated stalls took 0.8 to 1.8 s in the monitor's test cluster (80 ms, 30% of the time), since it needs enough evidence to move votes. Readiness also accepts
two stalls of 48 ms within a second. The first version compared them with the trimmed mean of the peers, and on a busy host took out two healthy nodes at once, which had stalled
together before either had reported it. Now the first stall must be old enough for every peer to have reported none. That takes at most 1 s from the first stall, in ten seeds.

A probe read through the node's own router was the other option. It measures what callers see, but gives no reference: under overload it fails everywhere.
The proxy uses it, since it has no peers, and fails only if no shard answers at all.

The health monitor's probation (16 to 128 s) was not reused. It guards vote changes, which are expensive; returning to a pool is cheap, so readiness starts at 2 s.

## Sending callers away

A balancer only stops new connections. One GOAWAY at the onset was the first plan, but a caller can reconnect before its balancer has noticed, and would then stay.
Refusing new connections would cut off a caller that has no other node. So the node repeats the GOAWAY each second, for connections with data requests only: a connection
that just watches the health would otherwise reconnect forever.

A shutdown sends none before the listener closes, or callers would reconnect to the node just in time to be reset.

## Retries

connect sends an error as headers and then trailers. gRPC libraries commit to a call once they see headers, so a service config retried `Get` but never `Scan`.
Retryable statuses are now one frame. `@grpc/grpc-js` 1.14 has no client-side health checks at all; its users need the proxy or a balancer.

Debian's grpcio 1.51 crashed with a segmentation fault as soon as `Watch` answered, and not against grpc-go's health server. connect declared `grpc-encoding: gzip`
for a response that it did not compress. The port now hides the caller's `grpc-accept-encoding`. grpcio 1.78 was not affected.

## Reverted additions

**Reverted.** The rest of this entry was written with code that is not in the product; see [reverted-speed-work.md](reverted-speed-work.md).

### `status --check` on a busy machine

It failed once directly after a restore, at a load average of 70. The first guess was that followers still lacked the restored entries, and that `restore` should wait for them.
Sampling a starved cluster for 3 s after each restore disproved that: it passed, and then failed for one sample, up to 2 s later.
Most replicas that were not ready had the log, and were `unconfirmed`, which lasts a round trip after a follower's pre-vote or leader check. The rest were acknowledging a new table.

So the fault was to judge by one sample, and a wait in `restore` would not have removed it. The check now samples again, for up to `--timeout`, while only the readiness of replicas on healthy nodes is missing.
It still succeeds only on a sample that meets the whole rule. With six clusters and 40 busy loops on four CPUs, 3 of 1,260 checks after 60 restores failed before, and none after (one run each).
