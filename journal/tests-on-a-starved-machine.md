# Tests that failed by chance

## Problem

Two of four full test runs failed by chance. All packages run at once, so a process can wait seconds for a CPU. A rerun seldom shows the same failure.

## Method

| Load | Runs | Failures |
|---|---|---|
| `./test`, the server's and the command's tests, and the other packages, in three loops on four CPUs. `./test` took 500 to 760 s, against 420 to 480 in a full run | `./test` 4 times, the server's tests 3 times, the command's and the examples' twice | One |
| The compiled tests of 22 packages that start no cluster of processes, 40 at once on two CPUs | 456 | Nine tests |

The second load is far beyond a full run's, and costs little. It finds in minutes what a full run shows once in many.

## Causes

No failure showed a wrong answer. In most, the test assumed that a fallback of the product would not start.

| Test | Cause | Fix |
|---|---|---|
| `TestUpgradeFromReleasedCommitFailsNoOperation` | A transfer is acknowledged before its `Settle` is logged, so a `Resolve` during a handover was `pending` | The load asks again, as the API demands |
| `TestKubernetesProcedures` | `init` waits 2 s for a handover, which a loaded machine can exceed | It asks `status` about the zones |
| `TestConnectionsOpenOnDemandAndCloseWhenIdle`, `TestCaptureCarriesWallClockFromVersion5` | After 300 ms without a connection, the router probes all nodes | The first counts only faster operations, and the second ignores probes |
| `TestLateHintDoesNotUndoNewerOne`, which hung, and `TestRetryAfterLostResponseAppliesOnce` | By reading: the leader looked cut off, and a relay completed the write | The scripted followers redirect relays |
| `TestStaleRoutesDoNotWaitForMap` | By reading: a request of the first map fetch arrived after that had ended | One endpoint. A first attempt also dropped the fixture's open connections, and failed more often, since a failed dial refreshes the map |
| `TestSlowRefusalsStayUnavailable` | A refusal that is later than the earlier ones leaves the write unknown, which is right | It runs in virtual time |
| `TestStreamsAndResetCallsAreBounded` | One system call for each frame took over a minute | A buffered writer |

**`TestDropDuringReplacementOfDeadNode`** failed once in a full run: 90 s after it had removed each shard's largest file, no node lacked a file. Its wait for an idle archive returned at once if no file existed yet, and the status shows that the node was killed about 1 s after the start.
So it had presumably removed nothing; that was not reproduced. The wait now lasts at least 2 s, and the test first waits for a file in each shard.

**Not fixed.** Under the second load, `TestLightConnectionIsNotRefusedBesideAHeavyOne` had one refused `BatchGet` in three runs, each of which took about 90 s, and `TestUnreadResultsStopTheSender` had a refusal in one.
The causes were not established. Neither has failed under the first load or in a full run.

## Two checks that had lost their target

- **A mutant that survives may lack a test.** `drift_is_no_gap` came to survive, because at version 4 a second rule covers its line, and it was aimed at another line. At version 5 the first line alone prevents a late `Capture`
  beside slow clocks, and no test showed that. The mutant is back, with `TestCallersClockCountsAfterInheritedBoundHasDrifted`.
- **An expected failure that passes may only have become faster.** K18's burst of 6,000 calls was read within a tenth of its timeout, with the refusal unchanged. The script now measures a burst of 20,000, and gives it twice that time. 26 and 31% were refused.
