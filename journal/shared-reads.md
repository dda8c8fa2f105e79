# Reads of a popular key share a request

## Problem

The most popular key of [300 machines](where-the-time-goes.md#the-second-table) gets 43,000 reads/s, and 130,000 at three times the load. While its shard waits 1 to 2.5 s for a quorum, they exceed the 32,768 requests that a replica admits.
In the onset at three times the load, three nodes refused 79,000 requests, and 296,000 calls ended as `resource_exhausted`. So most refusals were not the nodes' own.
A node's refusal is also a mark, which shrinks the router's window for the shard, and then the router's queue refuses. A larger limit on the nodes alone would leave every waiting read in a window, a queue and several replicas.

## Options

| Design | Verdict |
|---|---|
| A node keeps one slot for identical reads | Rejected on paper: the ticket of each read, which is half of its memory, remains, and so does the work of answering each in one iteration |
| A `Get` counts a quarter of a request | Kept, for callers that are too many to share. Not less: by estimate, 131,000 answers in one iteration already take as long as a stall |
| A read joins a request that is in flight | Wrong: the answer may precede the read's start. It is the mutant `router_shares_a_read_that_was_sent_earlier` |
| One request per key in flight, and the next when it ends | Rejected by arithmetic: a read takes up to two rounds, also in a healthy cluster, and 1.6 s more beside a slow quorum |
| **Once 8 reads of a key are older than 100 ms, the next waits for others** | Chosen. It waits 0.5 ms per late read, and at most 20 ms |

A healthy read pays one test of a nil map, since a key is entered only when a read of it is late. Reads share only within one caller's flow, so that the fair queue stays fair.
A shared request that waits in the router's queue takes further reads without a permit. If the sender times out or is canceled, the first sharer sends a new request for the rest.

## Results

The simulator: nine nodes, 20 routers, 130,000 reads/s and 200 `Add`s/s on one key, and 200 other operations/s. Four of the shard's six members are delayed by 800 ms for 3 s. One seed.

| | Failed calls for the key; for other keys | Requests |
|---|---|---|
| Before, emulated by a limit of 8,192 | 233,367; 10 | 383,000 |
| A `Get` counts a quarter | 88,856; 4 | 684,000 |
| Shared requests, with the limit of 8,192 | **0; 0** | 242,000 |
| Both | **0; 0** | 242,000 |

The requests include 130,000 from the healthy first second. The random seeds read one key too rarely to share, so `TestSharedReadsAreCurrentUnderFaults` runs 1,000 reads/s under the oracle.

## On 300 machines

In [the third run](where-the-time-goes.md#the-third-table), the onset at three times the load had 30,455 refusals, against 296,000. The nodes' limit caused none, so they came from a router's or a node's queue.

## Left

**A small window still refuses (K227).** In a model with one router and 1,000 reads/s, marks for 300 ms and then latencies of 1.6 s refuse 2,529 of 9,770 reads; without the marks, none.
The window is then at its smallest, and a shared request waits behind the reads that queued before sharing began, until it is refused with all its sharers. That this happened on the machines is a guess.
Giving a shared request the lane of the slow operations, and letting it pass a full queue, left 41 refusals. That was tried only in the model, and is not in the product: it needs the overload benchmarks first.

Callers with fewer than about 10 reads/s of the key each share nothing. They still meet the node's limit, now at 131,072 waiting reads.
