# A busy leader made routers move all their waiting writes

## Problem

`TestOverloadKeepsItsGoodputAndEnds/to-one/10` failed from ab292d0 on, with 88% of saturation in the first second against a limit of 90%.
In the first 100 ms of a tenfold load, iterations lengthen faster than the [excused lateness](excused-lateness.md) follows, so a leader misses a probe or a ping.
No takeover follows. But the router acted on that one sign for every waiting write of the shard, in two ways:

1. **It changed the leader.** A follower whose probe is late redirects to the successor. The router took that for a new leader and moved the writes there, and back again.
2. **It relayed them.** A leader that is silent here and that the successor still names counted as cut off. Seed 1 relayed 1,007 writes, and its refusals and redirects doubled.

## Choice

One write tests the suspicion, and the others follow its answer.

1. A follower's redirect whose `Leader` equals its `Successor` changes no leader, unless the router cannot reach the leader either. The successor's definite answer does, as before.
2. Until the leader is unresponsive (100 ms), relays beyond a burst of 16 need 4 ms each. A definite answer to a relay refills the burst.

Goodput of the first second in the simulator, in percent of each seed's saturation, on seeds 1 to 160:

| Build | Mean | Standard deviation | Lowest | Below 90 | Below 92 | Seed 1 | Requests from clients, from nodes |
|---|---|---|---|---|---|---|---|
| The parent of ab292d0 | 94.10 | 1.26 | 90.5 | 0 | 10 | 93.0 | 12,915, 9,618 |
| 31a317f | 93.92 | 1.59 | 88.1 | 6 | 15 | 88.1 | 12,928, 9,891 |
| Change 1 | 94.53 | 1.42 | 88.7 | 2 | 10 | 90.1 | 11,801, 9,113 |
| Changes 1 and 2 | 95.02 | 0.94 | 91.9 | 0 | 1 | 94.6 | 11,714, 8,959 |

Change 2 was not measured alone. No run was made on real processes.

## Cost

On 300 seeds of the schedule of `TestOnsetOfAFaultDelaysNoCallByMoreThanATakeover`, the mean, median, 90th percentile and maximum of the longest call are identical before and after,
for each of its five faults (means of 6.3 to 7.6 ms). The router knows the successor there, and its answer comes before a second follower is asked.
Where a takeover outlasts that, the other writes now move one commit later.

When only the link between a router's machine and a leader is cut, at 20,000 calls/s, the longest call in 18 runs had a mean of 21.5 ms before and 22.3 after, and a maximum of 35.4 and 39.9.

## Did ab292d0 change the distribution?

Probably not. Its `SetVersion` entry is logged two seconds before the overload, and shifts every later random draw. The counts of 0 and 6 above came from the seeds that raised the question.
On the new seeds 201 to 360, with a fixed saturation of 8,400/s, the difference has the other sign:

| Build | Mean | Standard deviation | Below 90 | Below 92 | Leader changes in routers | Runs with any | Relays |
|---|---|---|---|---|---|---|---|
| The parent of ab292d0 | 93.90 | 1.18 | 0 | 7 | 14.5 | 152 | 89 |
| ab292d0 | 94.13 | 1.03 | 1 | 5 | 13.9 | 151 | 77 |

Both faults are older, and equally frequent. The totals below 90, 0 and 7 of 320, would be unusual by chance, so a small effect on the tail is not excluded; none of the measured causes shows one.

## Wrong guesses

- The false leader change looked like a rare event and the whole cause. It happens in 95% of the runs, and correlates with goodput at only -0.27; relays do at -0.55 to -0.62.
  Change 1 alone passed the test, by 0.1 points.
- Ignoring the redirect only with more than 32 waiting writes gained the same as change 1 (means of 94.45 and 94.34 on 80 seeds), for one more constant.
  Ignoring it only if the leader had sent a frame since the attempt left seed 1 at 88.4.
- Ignoring it only while the leader's connection is healthy left seed 1 at 88: the same lateness makes the connection degraded.
