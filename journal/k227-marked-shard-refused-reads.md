# K227: a marked shard refused the reads of its popular key

**Found** on 300 machines, where an 800 ms delay at three times the target load failed 44,395 operations. [shared-reads.md](shared-reads.md#left) has the model that reproduced it.

**Cause.** Marks closed the shard's window, and it stayed closed while the shard was silent, because silence counted as congestion. A shared request then waited behind the reads that had queued before sharing began, and was refused with all its sharers.

**Fix.** A shared request takes the lane of the slow operations, and no queue refuses it. And a read that outlives its permit while its shard answers no read lets the window double at once: no node queues a request for that long and answers nothing.
The window of the [leader's node](k330-router-overload.md) opens in the same case.

**Result.** The model refused 2,529 of 9,770 reads, and now refuses none. It was not run on 300 machines.

**Cost.** A late key adds at most one request per 4 ms and caller beside the window.

**Tests.** `TestSlowQuorumAfterMarksRefusesNoReadOfAPopularKey`, `TestSharedReadDoesNotWaitBehindAClosedWindow`, `TestSlowQuorumAfterMarksRefusesNothing`.
