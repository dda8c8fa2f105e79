# Six replicas by default

## Problem

A key has 5 to 7 replicas and must survive the loss of any minority, disks included. Which count lets weights do anything?

## Options

With f = (n-1)/2 rounded down, surviving the loss of f disks needs every write on f + 1 replicas, and staying available needs W votes
left after f failures.

| n | Healthy table | Smallest write / read quorum | Failures survived | Shards without f + 1 fast replicas when 1 node in 7 is slow |
|---|---|---|---|---|
| 5 | 1 1 1 1 1 | 3 / 3 | 2 | 2.3% |
| 6, equal votes | 1 1 1 1 1 1 | 4 / 4 | 2 | 4.2% (needs four fast) |
| 6, weighted | 2 1 1 1 1 1 | 3 / 3 | 2 | 0.5% |
| 7 | 1 1 1 1 1 1 1 | 4 / 4 | 3 | 1.0% |

The percentages are binomial, not measured.

At 5 and 7 the two conditions leave only the plain majority while all are healthy, so weights gain nothing there until a node is slow.
At 6, one extra vote gives the quorum size of five replicas with one more replica to choose from. Six also divides evenly over three
zones, where the zone rule never forbids taking a slow member's vote; at 5 and 7 it often does.

## Choice

Six. The cost against five is a fifth more memory, disk and apply work. The sixth replica is outside the fastest quorum, so it gets the
log in batches and adds few frames. The leader holds the two votes, because it is in every write quorum that it gathers anyway.
