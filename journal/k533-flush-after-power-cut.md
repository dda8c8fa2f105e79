# K533: a node that had only lost power was judged rolled back

**Found by** an independent model-run test of `trust-disks`, in `TestPowerLosses` with six replicas. Twice, at load averages above 100, a shard stayed without a leader: in one of three runs, and in one of about 40 repeated rounds.
Two nodes had an empty and an old disk, as the test intends. A third had only lost power, but logged `disk_rollback`. With three lost votes the wait follows the rules. No answer was wrong.

**Probable cause, in the test.** It sends SIGSTOP and takes the disk's image at once. That signal stops the other threads only after one has handled it, and the disk still let their flushes succeed. So a node could announce a flush that its image lacked, which is a rollback.
The same steps with SIGKILL and no image passed 70 of 70 rounds.

**Change.** The test's disk fails every flush after the cut. The faults and their timing are unchanged. **Rejected:** waiting for the threads to stop, which lets the flushes in flight end, so that fewer writes are lost.

**Not proved.** 47 rounds then passed at load averages of 85 to 190, which is too few for a failure in about 40. Those runs were ended before their final checks. If it returns, suspect the verdict in `engine/witness.go`.

**Test.** `TestFlushFailsAfterPowerCut`.
