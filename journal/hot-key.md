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
