# K75: a slow shard refused writes far below 16,384 in flight

**Found** by an independent model-run test of the client: 3,500 `Add`s per second on one key, and 200 ms of delay on every node. In 3 of 5 rounds, 873 to 2,642 of 28,000 were refused.

**Cause.** A write older than 300 ms moved to the late lane, whose 1,024 permits were meant for transfers to a stopped shard. On a slow shard that is every write.
After a change of leader, 10,000 resends drained at 1,024 per round trip.

**Fix.**

- Late operations that cannot wait for another shard have their own lane, without that limit. They also no longer wait behind stuck transfers.
- The late lane's limit rises to two seconds of its completions, so transfers on a slow shard pass too. Transfers to a stopped shard complete nothing and keep 1,024.
- A shard's old writes are resent at 40,000/s, after a burst of 1,024.

**Failed attempt.** With the first two parts alone, 1 of 10 rounds still refused 272 writes. The inferred cause: the resends arrive at once, a node's queue takes 4,000 writes, and its refusals close the window.
With the pacing, none of 10 rounds refused any. One had 287 `unavailable` after about 4 s without a leader.

**Tests.** `TestSlowShardRefusesNoResend`, `TestLateWriteDoesNotWaitForTransfersInTransit`, `TestOldWritesAreNotResentInOneBurst`.

**Cost.** After a failover of over 300 ms, the last of 16,384 writes is resent 0.4 s later.
