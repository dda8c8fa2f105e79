# Gray failure and failover on real processes

## Problem

[health.md](health.md), [planner.md](planner.md) and [client-routing.md](client-routing.md) measured their parts against models.
`bench/scenario` runs the whole system. One node at 800 ms met its targets in the first run; the cases below did not.
Figures are single runs on a 32-vCPU EPYC VM, seven nodes and six replicas unless stated. Current ones are in docs/performance.md.

## A slow majority took 8 to 15 s

With three of seven nodes at 800 ms, shards whose leader was among them needed 8 s to become fast, and operations timed out. The
simulator showed why, for a shard with four slow members of six:

1. A pre-vote was retried after at most 770 ms and discarded earlier replies, so no reply of a slow voter ever counted.
2. Timeouts scale with the quorum's latency, which omitted members that were still Down. A late peer stays Down for up to 2 s.
3. For the same reason a fast leader stepped down after 1 s.
4. A slow member then won the election, and handing over cost three more slow round trips.

Now late pre-vote replies count (they bind nobody), the latency includes the Down members that a quorum needs, and a healthy
candidate refuses a slow rival with no better log for 3 s. The changes were measured together. The fast leader is elected after 1.7 s, not 5.9 s.

| Slow members of one shard; 14 nodes, virtual time | 3 of 5 | 3 of 6 | 4 of 5 | 4 of 6 | 4 of 7 |
|---|---|---|---|---|---|
| Until every shard has a fast leader and write quorum, before | 9.2 s | 7.6 s | 14.8 s | 12.6 s | 9.3 s |
| After | 5.8 s | 3.5 s | 9.1 s | 7.0 s | 5.8 s |

`TestSlowMajorityRegainsAFastWriteQuorum` holds these under 10 s. What remains is slow round trips that the protocol requires: two to
elect, one to commit in the new term, three to replace a member. With five slow members it took 10 to 22 s.

The test later failed at 10.2 s on a changed build: a shard's first election failed, the 3 s had passed, and its slow former leader won.
The table above is one seed, and was lucky. Over six seeds of each case, 6 of 36 runs exceeded 10 s. With the refusal extended by six quorum
round trips, 1 of 36 did (10.1 s); the others took at most 9.0 s.

### Delayed nodes no longer campaign

Traces of the runs over 10 s showed that a delayed node takes 2 s to learn that it is the slow one, and meanwhile sees every peer as Down. It then
refuses the healthy candidate as a slow rival; as leader it resumes proposing, so that the candidate's log falls behind; and delayed followers grant each other's late pre-votes.

- A: a leader without a write quorum, on a pre-vote from a member that does not receive its frames, sends its log to all members and steps down.
- B: a node whose peers are all Down refuses no rival as slow.
- C: it starts no pre-vote.
- D: it does not turn a granted pre-vote into an election.

| Rules | Worst of 7 or 8 seeds, 4 of 5 | 4 of 6 |
|---|---|---|
| None | 9.0 s | 10.2 s |
| A | 13.9 s | 9.6 s |
| B | 9.0 s | 8.2 s |
| A, B | over 20 s | 8.2 s |
| B, C | 10.2 s | 10.1 s |
| A, B, C | 9.0 s | 9.0 s |
| B, C, D | 7.5 s | 10.1 s |
| A, B, D | 9.8 s | 12.2 s |
| All four | 7.0 s | 6.9 s |

Only all four together give a margin. Asking again those who refused a pre-vote added nothing to them, and was dropped. Over 24 seeds of each of the six cases
the worst run took 7.0 s; the test runs three seeds. 7,500 seeds of the fault simulator passed afterward.

## Writes timed out with all nodes slowed alike

With 30 ms added to every link and disk at 30,000 operations a second, 1, 14 and 4 operations failed in three runs. In the traced run, all four failures and all 50 other
operations with over 12 conflicts were on one key, and each failure followed 33 compare-and-set conflicts in 10 s. The most popular account gets about
9.5 writes a second, and a read with its conditional write then takes 300 ms, so most attempts lose. No request was stuck. This is the limit of an optimistic update on
a popular key, which `Add` does not have. Nothing was changed, and `all-slow` reports these failures as a miss.

## A failover at 80% of saturation overloaded one node

Losing one node of seven raises the others to 93% on average, and the one that inherits the most popular shard further. Reads went only to
the leader. The client now sends every other read to a follower while the leader's latency is half again that of other nodes plus 2 ms.
It keeps to a follower that answers, and leaves one that redirects. A follower outside the write quorum redirects at once.

| `pause-loaded`, 500,000 accounts, alternating runs | Rate | Read p99 after the fault | Write p99 | Healthy write p99 |
|---|---|---|---|---|
| Leader only (e7cdb1a) | 886,000/s | 38.7 ms | 54.3 ms | 21.2 ms |
| Spread (127e029) | 914,000/s | 14.8 ms | 22.9 ms | 21.2 ms |

## Reads of unwritten keys took up to 57 ms

When the leader pauses, a hedged read may reach a follower that gets the log in batches, which redirects it. The client ignored that
redirect while the first attempt was in flight, and tried the next follower in rotation. The slowest such read, at about 300,000 operations a second:
57 ms; 31 ms with the immediate redirect and read spreading; 21 ms when the redirect is followed.

## The client fled to the failed node

With only a node's inbound peer traffic delayed, 21,000 to 53,000 reads were refused, and at first the throttle and read spreading were suspected.
Counting the client's choices per 60 ms showed the cause. Reads of keys with an unsettled write wait for the election on every
replica, and are hedged. When one attempt was answered, the others' nodes were charged its 150 ms. All six healthy nodes were then judged slow,
and the client fell back on the fastest by ping: the failed one, which was idle. An overtaken read now counts only if its node has answered no other
read meanwhile. The case then had no failure, and read p99 of 15 ms in the first second.

## Mistakes in the method

- `--reweighting=off` still moved leaders: a late peer's Down period outlasted the fixed 1 s timeout. The first comparison therefore showed
  no gain from anything. Such a peer no longer counts as down for that timeout.
- The healthy reference first included the second before the fault, and with it the writes in flight at the fault. It now ends a second earlier.
- "Writes resume within 200 ms" was first judged by the wallet's slowest write, which is a chain of compare-and-set conflicts on a popular key
  and reaches 200 to 400 ms with no fault at 80% load. A separate stream of uncontended writes now measures it.
- Running five clusters side by side made healthy p99 100 ms. Ratios to the healthy latency need a machine with one cluster on it.

## Still missed

- The slowest read of an unwritten key after a pause or kill was 21 to 35 ms at a third of saturation, and 24 to 55 ms at 80%, against a target of 25 ms.
  It is the client's hedge delay (three latencies plus 3 ms) and one or two further attempts. At 80% the healthy maximum is itself 35 to 41 ms.
- A delay of 100 ms stays under the 120 ms heartbeat timeout, so it is detected as slow, after about 0.7 s. Read p99 in that second was 99 ms.
- Before the fix for overtaken reads, one of two runs at 80% refused 11,595 operations. Three runs after it refused none.
