# K137: operations time out when most members of a shard turn slow (open)

**Found** by an independent model-run check of the [reverted fix](slow-quorums.md) of the 167 failures on 300 machines (K20).

**K20 itself.** In its script, with 35 nodes, this code failed 2, 0 and 29 operations, and the reverted work 0, 1 and 0. All were compare-and-sets that lost races on one key; with `Add`s neither failed. There the fix mends no promise.

**But the bug that it names is real.** Nine nodes got only reads and `Add`s, and four or five of them an 800 ms delay of the disk or network.
Up to 145 of about 14,000 operations timed out: in 10 of 14 runs of this code, 7 of 8 of 6a4e5e2, and 0 of 14 of the reverted work.

**Not taken over.** That fix is six changes to elections and joint tables, five of them built together, plus health verdicts. Which of them matters here is unknown.
Recovery and elections have changed since, so they need new schedules and a large seed run. [K125](k125-slow-voter-prolongs-restart.md) shows how a smaller change for a slow voter lost writes.

**Also named by the reverted work, and not reproduced here.** `RepeatRemoval` lets a removed leader send its notice to itself. Nodes that are delayed together can pass for healthy for half a second,
a silent node can alternate between down and healthy, and a hot shard can return at once to a leader that stalled.
