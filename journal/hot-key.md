# A hot key under reweighting

## Problem

One key takes 5,000 `Add`s a second from 48 processes while its table changes every 100 ms and its leader turns 800 ms slow.
etcd manages about 400 updates a second on one key.

## Results

`go run ./scenario --rate 100000 hot-key hot-ceiling hot-update`, seven nodes on a 32-vCPU EPYC VM. The reweights give every
member two votes and move a third. Every run verified the balances, and for `Add` the key's history. No operation failed.

| Hot key p99, ms | Fixed table | Reweighted | Fault's first second | Reweighted and slowed |
|---|---|---|---|---|
| Quiet machine | 8.6 | 7.9 | 133 | 7.3 |
| Shared machine, load average 17 | 29.4 | 28.5 | 165 | 14.9 |
| Before the event loop was paced, 2,000 other operations a second, load average 190 | 3.3 | 6.2 | 127 | 8.8 |

The last row missed the target of twice the fixed table's p99. The other keys' write p99 rose with it (3.7 to 10 ms), as did that of an
unrelated cluster in the same seconds, so the machine was the likely cause. On the quiet machine the other keys' write p99 was 9.7, 9.3 and 9.5 ms.

- A reweight costs two log entries and holds no write, so it does not show. 128 of 130 requested changes committed.
- The fault costs one election: the slowest update took 143 ms.
- In a closed loop, 8 processes with 256 `Add`s in flight each reached 283,000 successful updates a second, at p99 11.6 ms.
- `Update` from 8 processes delivered the offered 5,000 a second, 625 from each, at p50 8.3 ms, p99 24 ms and at most 40 ms.

No change was needed for these. [client-routing.md](client-routing.md) has the design of `Update`.

## A limit that the wallet workload shows

An independent compare-and-set succeeds once per read and write round trip. With 100,000 accounts at 820,000 operations a second,
the most popular account receives about 260 writes a second, and some of its callers retried until their 10 s timeout
with no fault present. The cases at 80% of saturation therefore use 500,000 accounts. Such a key needs `Add` or `Update`.

## Beside stalls, on unequal machines

On 300 machines the hot key had a p99 of 272 ms in seconds 2 to 5 of repeated pauses, against 107 for other writes. The simulator reproduces that only in a cell with one 4-core node, beside four of 2 cores and four of 1.
The load is 5,000 `Add`s/s on the key and 14,000 other operations/s. The key's leader pauses for 80 ms twice a second for 8 s, its next leader turns 800 ms slow, and then an operator changes the votes every 100 ms.

| Cause | Change |
|---|---|
| The overloaded successor handed the shard back, since the stalling node had lost its shards and so had the most room | No handover for load goes to a node that reports two stalls of 48 ms in 4 s, and twice its peers' share. After one stall the shard still returns |
| Beside the one strong node, 1-core and 2-core members were avoided alike, so either could succeed it | A member is too weak only beside an alternative that is neither the leader nor suspect |

Cells are the p99 of the hot key and of the other writes in ms, in the worst of eight seeds.

| Phase | Before | First change | Both |
|---|---|---|---|
| Seconds 2 to 5 of the pauses | 253 / 141 | 47 / 61 | 47 / 61 |
| Reweighted | 374 / 97 | 384 / 101 | 45 / 65 |
| The first second of the pauses | 197 / 106 | The same | The same |
| Five seconds from the delay | 694 / 242 | 690 / 242 | 412 / 183 |

**In this cell the target of 1.3 times is missed at each onset,** though [not on a quiet machine](slow-onset.md#the-hot-key-at-an-onset). The fault is aimed at this key's leader, so all its writes wait for the takeover, and only a ninth of the others. The stall timeout of a busy node is 50 to 100 ms.
In about half of the seeds the 2-core successor of the delayed leader is then late under its backlog, and is replaced too. That is not fixed, and nothing was measured on machines.
With three 4-core nodes the first two rows were 34 / 46 and 45 / 59 before the changes.
