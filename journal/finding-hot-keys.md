# Finding hot keys

**Problem.** Under the `merchant` workload the status showed a busy node, and nothing named the key or its shard. The goal was that a key with 1% of the requests appears within 5 s, for under 1% of the CPU time.

| Option | Why not |
|---|---|
| A heavy-hitters sketch over every request | A table update for each request on the event loop, whose whole budget is a few microseconds. Counts by class and over a sliding window need several sketches |
| A sample at a fixed rate | One in 1,000 sees nothing at 200 requests a second, and one in 10 is too costly at 200,000 |
| A rate set from the previous second | A sudden load, which is the case of interest, floods the buffer before the rate follows |
| **A rate that halves after every 256 samples, and restarts each second** | Chosen. It needs no estimate of the load, is exact for a light one, and takes about 3,000 samples a second at a million requests |

An unsampled request costs a decrement and a branch. Only a sample decodes its key, and the grouping runs in the status call, off the event loop.
The distance between samples is random, since a client that cycles through its keys would otherwise hide some. A key needs four samples unless the count is exact: under an even load one sample claims up to a thousand requests.

**Cost,** as the share of the profiles of seven nodes on three busy CPUs, with a status every 5 s. Each figure is one run of 25 s, and about 20 profile samples.

| Requests a second | Samples wait in a map | In a slice by ticket, with presized periods |
|---|---|---|
| 3,000 | 0.81% | 0.39% |
| 60,000 | 0.78% | 0.59% |

The first version was expected to cost a tenth of that. At these rates a node samples a large part of its requests, and each sample met a cold map. The share was not measured at saturation, where the samples are a smaller part.

**Accuracy.** A key with 1% of those requests was listed in all 20 calls. Its estimate was 27.7 to 32.2 for a true 30, and 582 to 669 for a true 606.

**Who sees keys.** The status needs only the role `monitor`, and nodes pass the query on with their own certificate. So the node that was asked filters the keys, also in a forwarded answer.
