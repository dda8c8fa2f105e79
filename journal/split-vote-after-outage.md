# A split vote after an outage

## Problem

In one simulator seed of eight, with four of seven nodes restarted, a shard had no leader for 3.3 s after all its members were back. Two survivors had started the same term, 14 ms apart.
One had five of six votes, but recovering voters count only together with every other, and its rival had voted for itself.

Both knew that within 25 ms. But a ballot's timeout doubles with each failed attempt, and the pre-votes of the outage had raised it to 2 s plus jitter.

## Options

| Option | Verdict |
|---|---|
| Reset the backoff when a pre-vote succeeds | Not built. The backoff also protects a ballot whose voters are slower than predicted |
| End the ballot at a rival's refusal | Not built. Both candidates would start again together, and the loser could depose a rival that is about to win |
| At the first such refusal, lower the timeout to that of a first attempt, with the refusal's own delay as the latency (chosen) | The scripted split is repeated within 0.2 s instead of 2.5. A refusal that took 800 ms lowers nothing |

Only the time of the next attempt changes, so no safety argument depends on it.
