# Nodes that their host starves of CPU

## Problem

On 300 virtual machines with no injected fault, the hot key had a p50 of 56 ms against 23 for other writes. Its leader sat on one slow machine for minutes, and no rule moved it.
The machines' samples showed one cause for most of the tail. Rows are deciles by *steal share*: steal time over steal plus used CPU time, in the healthy phase at 750,000 operations/s.

| Decile | Steal share | The same machines in the later phases | Mean write inside the node, ms | Writes/s | Of those above 32 ms |
|---|---|---|---|---|---|
| 1 to 7 | 0.01 to 0.16 | 0.05 to 0.19 | 4.9 to 6.2 | 105,300 | 71 |
| 8 | 0.24 | 0.14 to 0.21 | 7.0 | 19,000 | 50 |
| 9 | 0.37 | 0.18 to 0.28 | 8.2 | 18,000 | 103 |
| 10 | 0.61 | 0.32 to 0.48 | **18.7** | 12,800 | **1,907** |

A tenth of the machines led 8% of the writes and 89% of the slow ones. The share lasts for minutes, and did not rise at three times the load.
The latency prediction misses it because it uses minima, and the tail test because every machine there has some late intervals.

## Options

| Design | Verdict |
|---|---|
| Compare the leaders' commit latencies | Rejected on paper: latency follows the work, so a node looks fast once its shards have left, and the hot shard's leader always looks slow |
| Only lower the node's capacity by its share | Rejected by arithmetic: its pressure doubles, so it sheds a quarter of its shards, and stays in the first quorums |
| A verdict of Slow | Rejected on paper: beside three members at 800 ms it would be the fourth slow one, which turns one slow hop into three |
| **A probation, a third of the capacity, a later rank, and a handover of the shards with requests** | Chosen. The node remains a fast voter for every other rule |

The node judges itself against its peers' median, so processes on one machine, or a cell on one busy host, starve nobody. Its probation doubles like any other.
Steal time misses a container's CPU quota and a noisy neighbor in the same kernel. Those still need the tail test.

The rule is tested with real monitors and planners. The simulator does not model steal time. [A second run on 300 machines](where-the-time-goes.md), with other changes too, had a hot p50 below that of the other writes.

## A stale report ended four verdicts

In the same run's onset, one leader judged four delayed nodes Slow, Healthy 0.1 s later, and Slow again after 0.5 s, which restarted their time to *sustained*.
The guess was that a fifth node, which had stalled since about the onset, had returned with its round trips from before the delay. One fast link clears a node.
`TestStaleReportEndsNoVerdictOfSlow` showed that sequence. A verdict now outlasts contrary reports for 1 s, unless the observer's own link has recovered too.
