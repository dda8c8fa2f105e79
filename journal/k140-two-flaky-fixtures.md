# K140: two tests failed at a load average of 100

**Found** by a run of the suite on a busy machine.

`TestUnreachableLeaderIsRelayed` got an answer from a killed fake node, whose connections a goroutine closes later. With that close delayed by 50 ms, 3 of 3 runs failed.
The fake now handles no frame after `Kill`, and 0 of 3 failed. A reuse of its port was a wrong guess.

`TestDataAPI` stops four of six nodes in turn, and expects a refused read. If votes moved between the stops, the two survivors were a read quorum, and rightly answered.
A pause of 1 s between the stops did not show it; with random pauses of up to 0.7 s, 31 of 48 runs failed. Its cluster now keeps equal votes, and 0 of 48 failed.

**Cost.** None in the product. No assertion changed.
