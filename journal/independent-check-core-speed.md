# The independent check of the core's speed work

This is an independent model-run test: the model wrote none of the code. It read the changes to the core from `cc1d362a` to `7c3999cc` for their boundaries, wrote schedules for them, and ran `test/independent`.
**It found no stale read, lost write, double apply or outage, and changed no product code.**

## Runs of the checker

All ran on three CPUs of a busy machine, and the first two began with the upgrade from `ef65440`.

| Commit | Run | Result |
|---|---|---|
| `7c3999cc` | Every phase at 5, 6 and 7 replicas, all three clusters at once, seed 178179 | 6.1 million calls. 71 of 72 verdicts passed |
| `6b05bcf0` | 1,024 shards at 6 replicas, with kills during the raise, and 20 fault phases, seed 311312 | 383,287 calls and 5,108 compared digests, no violation. 9 verdicts lacked evidence, since their phases were omitted |
| `6b05bcf0` | Only the phase `bench`, at 6 replicas, seed 178179 | No violation |

The failed verdict was "bench: the load ended after 5 of 6 faults", at 6 replicas. That phase must fit six faults into 45 s of load, and one of them is a backup.
It took about 17 s while three clusters and a compiler shared the CPUs. The third run was made to test that explanation: with the CPUs to itself, each backup took about a second. The workloads were verified in both runs.

With 1,024 shards the CPUs were saturated, and an export through the faults took 10 to 117 s. Six completed, two of them as snapshots, and all conserved money.
That run omitted the overloads, the backup and its restore, admission, foreign clusters, timed expiries and the phases with clusters of their own.

## Suspicions with a new test

| Suspicion | What holds | Test |
|---|---|---|
| A read joins a shared round whose replies predate a write | It gets a new round, and is refused | `TestReadDoesNotJoinSharedRoundInFlight` |
| One shard of a round has a new leader | Its peers answer separately, and the other shard is not delayed | `TestSharedRoundFindsNewLeaderOfOneShard` |
| The table changes while the round is in flight | The replies are counted again under the new one. No earlier test of shared rounds failed without that, so it has a mutant now | `TestSharedRoundCountsUnderTableThatChangedInFlight` |
| A repeated reply counts twice | It does not, before or after the round is dissolved | `TestRepeatedSharedReplyCountsOnce` |
| A peer returns with an empty disk between request and reply | It confirms nothing | `TestEmptyPeerDoesNotConfirmSharedRound` |
| Lost frames use up the 32 rounds in flight | The shards start their own, and every read is answered | `TestSharedRoundsSurviveLossOfAllTheirFrames` |
| Only the leader has the map of version 5 | Its peers answer the shared request | `TestPeersWithMapOfVersion4AnswerSharedRound` |
| Large writes wait in the window during a handover | They are redirected, and none of those is applied | `TestLargeWritesThatAreQueuedAtAHandoverAreRedirected` |
| A process is paused through its removal and the reuse of its name | It reports that it was removed, and does not take the new node's address | `TestPausedProcessResumesAfterItsNameWasReused` |
| The name's second node returns empty or copied, under the first one's ID | It keeps its own. A copy of the first one's directory is refused | `TestSuccessorOfRemovedNodeKeepsItsIDThroughLossesOfItsDirectory` |

## Suspicions that were only read

- **An acknowledgement in the node's queue outlives a truncation or a recovery in its own batch.** It equals a flush that ended at once and a delayed message: each later vote of that replica has seen the entries.
- **A pooled transfer is reused while a `Lookup` or a view holds it.** Every accessor but the delivery's marks it as shared for good.
- **A lost, repeated or late answer completes another credit.** An attempt's ID has a rising stamp and the boot ID, and the package's own tests cover these cases.
- **A run of commands skips the check against committed entries.** That check applies only up to the commit index, which is never after the log's end.
- **A filter that arrives with its file is wrong, and hides an outcome.** It is read back from the disk with its checksum, and is zero after an error.
- **The router's budget hides a fault.** Without it, pings and attempts only become rarer.

## A wrong guess

A follower's read no longer applies the committed entries of other keys. The entries of a restore name no key, so a follower that has not applied `RestoreBegin` seemed able to miss a restored key.
The first schedule failed as predicted, but also with a fix, and on the leader. It had put a key into a `Restore` entry, whereas a restore writes keys by `Import` entries, which name them. The fix was dropped.

Accounts and holds do travel in entries without a key. Their reads are safe because a cluster from `init --for-restore` is closed from its creation, and `wqkv restore` begins on no other.
**If a restore into an open cluster is ever allowed, reads must wait for unapplied `Restore` entries.**

## Still unchecked

The simulator does not run the credit channel, so its seeds cover only the router's path for credits and payment steps. The channel has its unit tests and the runs with real processes.
Power loss, TLS and a starved machine were not tested.
