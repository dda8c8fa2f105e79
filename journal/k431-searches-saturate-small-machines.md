# K431: searches and pings saturated small machines in a slow onset

**Found by** the project's [run on 300 machines](overload-on-300-machines.md), with 200 clients.

**How it showed.** When 43 nodes turned 800 ms slow, healthy one-core machines went from 61% to 90% busy, were paused by their hosts, and were judged down, which cost further shards their fast quorum.
They sent 11,000 TCP segments per second while they counted 300 requests and 240 peer frames. Even the slow ones, which served almost nothing, sent 10,000.

**Cause.** By reading, two kinds of message reach a node that has no work, from each of the 500 routers:

- A shard without an answer for 300 ms or 1.5 s starts a [search](k64-rebuilt-shard-is-unreachable.md) of all 300 nodes. Clients usually talk only to the 100 leaders, so most probes first need a TLS handshake.
- Each of those connections then stays open for a minute. A saturated node is slow, and a router pings a slow node every 10 ms to 1 s, whether or not it uses it.

**Fix.**

- While two of a shard's members respond and have not denied having a replica, a search stays in their cell for its first 5 s. A member's denial of a probe now counts like its denial of a request.
- A degraded connection that has been unused for over a second is pinged at an interval of that time, up to 5 s.

| One run each; the changes were not separated | Before | After |
|---|---|---|
| `wallet`: failed operations in 6 s of the delay | 589 to 799 | 82 |
| Transfers, from second 3: segments/s of a slow one-core machine; of a healthy one | 10,200; 11,200 | 5,100; 8,400 |
| Transfers, from second 3: failed operations per second | 28,500 | 12,200 |

That run had an experiment, which kept every search in its cell for 10 s.

**What failed.** A delay for every search would have slowed the case for which searches exist, a shard whose members are all gone. The first rule on live members missed that a write asks its members slowly, so their denials came too late for the existing test.
An interval that followed any idle time kept reads from returning to a leader between its stalls.

**Cost.** If two removed replicas still refuse and the shard has left its cell, a router finds it after 5 s instead of 1.5. A router that does not use a slow node notices its recovery up to 5 s later instead of 1.

**Tests.** `TestSearchBesideLiveMembersStaysInTheCell` and `TestUnusedSlowNodeIsPingedRarely`, with three mutants.
