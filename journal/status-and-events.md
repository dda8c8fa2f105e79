# A truthful status, the maintenance gate, and events

## The problem

The status summed the reports of the leaders that answered, and presented the sum as the whole. In an outage it showed 210 keys of 1,000, listed
none of the stopped shards, and said that no vote table had changed for a node that had lost all its votes. `status --check` only asked whether all shards served,
so it passed with three of seven nodes down. Elections, vote changes and verdicts left no record, and the page was green when every write took 450 ms.
Three tests in `test/status_test.go` reproduce the first two groups and fail on commit `2b31e5e`.

## Unknown is a value

| Option for a shard without a leader's report | Result |
|---|---|
| Count a follower's keys | Rejected: a recovering follower has applied an arbitrary prefix, so the figure would be a new falsehood. |
| Always ask for every replica | Not built: six times the response size on every page load. |
| Ask the nodes that answered again, for their followers' tables (chosen) | A second round only in an outage, and a silent node still costs one timeout. |

"Not serving" is itself a claim: beyond a network split the shard may serve. It is marked unknown when the silent members have a write quorum,
or when followers name a silent leader that its peers still hear. `key_count` kept its documented meaning and gained a flag, so that no generated client changes its types.

## The gate

| Rule | Result |
|---|---|
| Every node is healthy | Rejected: with 300 nodes one is faulty every day, and the runbook wipes a node that is already stopped. |
| No shard is below its margin | Rejected: the required margin falls with each fault, and counts a wiped member on a healthy node. |
| After the loss, each shard keeps a write quorum and a majority of caught-up replicas, and no node is catching up (chosen) | With 6 replicas on 7 nodes it passes with one node down and fails with two. |

Votes alone do not suffice: after three of seven nodes fail, reweighting can leave a table that survives one more loss, but a fourth faulty replica is beyond
what a write is promised to survive. The command evaluates the rule itself, from fields that the first release reports, because it gates the upgrade from that
release. Against seven nodes of `2b31e5e` it gave the same results as against current ones.

A wiped node reports no recovering replica until one arrives, and its leaders can still list it as ready. So the status also compares the number of its replicas with the number of tables that name it.

## Events

The engine compares each flushed shard and each verdict with what it last observed. The alternative, a call at each change of state, would need one in every
new path, such as the takeover. The cost is a few comparisons per flushed shard; it was not measured. A goroutine takes the finished entries once a second,
because a write to the log can block and the event loop must not. A crash therefore loses up to 3 s of events.

Drills with seven processes at 500 to 1,000 operations/s, viewed in Chromium, corrected the first version:

| Seen | Cause | Change |
|---|---|---|
| One node delayed by 800 ms produced twelve rows that called its six healthy peers down, then healthy | Its own verdicts | A verdict without a second observer is shown as an event of the observer |
| 127 "votes changed" although 42 shards had stopped | The event was recorded at the proposal | It is recorded at the commit, and an uncommitted table is marked |
| Each planned handover read as a possible stall of the old leader, in one row per node | The new leader did not know why it led | The replica remembers the term of a handover |
| Elections pushed the vote changes off the page | One limit for the list | Limits per kind, in the history, the merge and the page |

A fault that moved the votes of 129 shards is one row on the page, and was one log line for 19 shards on the node inspected.
Summaries need equal texts, so the planner now states a cause that names only the faulty node, and puts it first in a table's reason.

## Latency on the page

Verdicts compare nodes, so by design equal slowness makes no node slow. The banner therefore also applies absolute limits, those of the alert rules, to the last 10 s of requests, and to
the nodes' round trips and flushes, which need no traffic. Interpolating in doubling buckets would report 450 ms as 384, so the page shows the exact mean and the range of the p99 bucket.

A `meta` refresh would erase a key while it is typed. The page now has a four-line script, allowed by its hash, that postpones the reload while the field has the focus.

## Deployment files

- **systemd.** Go exits with 2 after a panic or an allocation failure, as the command does for a bad setting. `GOTRACEBACK=crash` would separate them, but can write a core file
  with every balance. The unit now restarts after any exit, and a bad setting is retried and logged every 2 s. No systemd was running here, so only the unit's text is tested.
- **Alerts.** The median of an enumeration missed verdicts split between slow and down, missed a node that alternates between them, and reported a limited node as down. All three are cases in
  `deploy/alerts_test.yml`, which fail with the old rules under promtool 2.42.
- **TOML.** The flag library set a flag once per array element. The file is now decoded by a strict parser, with one value per key. Of 25 variants of the shipped file, as editors save it, 20 gave the same settings,
  four were refused (lone CR, a Markdown fence, a no-break space, an empty file), and one had an empty value, which the server refuses.
