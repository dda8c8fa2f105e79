# The status in an incident

**Problem.** Trials in a browser found the page stating guesses as facts. In a split both sides said "Nodes down: n6, n7", and that cut peers were "healthy now". With the status calls cut too, the small side said "Shards not serving: 129 of 129" while all served.
Two cut links gave "7 of 7 healthy". With every disk at its limit the banner said that all shards were serving, and the writes were "0, no requests".

**The cause was one reduction.** The status kept the median of the peers' verdicts on a node, which is right for slowness and discards exactly what a split is: who holds which verdict.

| Option | Result |
|---|---|
| A matrix of all verdicts on the page | Complete, but 15 by 15 for each of 20 cells, and the reader has to find the groups |
| Probe the links when the status is asked | A second failure detector, which can disagree with the one that moves the votes |
| **Connected components of the reported verdicts** | Chosen. It needs no new message, so the reports of the previous release count too |

A link counts only between two nodes that answered, and only after a second: a node that resumes finds all its peers silent for a moment. Components that no cut link separates are no split, since two cells also lose their link when its ends die.

**Down or behind a split?** One side cannot know. The error of the status query is the only evidence: a refused connection comes from a machine without the process, and a timeout says nothing. So a paused node is now `unreachable`, not `down`.
The JSON value stays `down`, with a second field, because scripts and `status --check` compare it.

**Refused writes** were invisible because the latency histogram omits them, so that they do not hide slow requests, and the rate came from the histogram. They have their own rate now.

**The page's own node.** The refresh needs a long timeout, since a status waits for silent nodes. Shortening it would have raised false notices in the very incidents that the page is for, so a `HEAD` request each second has a timeout of 2 s.
Replacing the document lost the focus and the selection. Skipping refreshes during a selection would show stale figures, so the script patches the nodes that differ.

**A wrong guess.** The test of a 5/2 split first ran after one of cut links, and expected all shards to serve. Two did not: their leaders had taken the votes of the peers that they could not hear, which leaves a margin of one. The page was right.

**Zones.** Whether a shard survives a zone is computed from its present table and the nodes that are up, not from the map. The map's answer would be available before the moves, but it promises what a dead node or a manual table has taken away.
