# K72: a write stopped resending halfway to its deadline

**Found by** an independent model-run test of the Go client.

**Symptom.** A majority paused for 3.2 s. Of 48 writes with a timeout of 5 s, 25 failed, although the quorum was back.

**Cause.** A write sends nothing in the last two slowest refusals of its timeout, up to half of it, because an attempt that the deadline cuts off turns `unavailable` into `unknown`. One answer that a pause had delayed took the whole half.

**Fix.** An uncertain write has no such reserve. The time for which a node was unresponsive does not count toward its refusal's duration. A refusal by one node does not hold back an attempt to another leader.

**Test.** `TestWriteIsResentWhenTheQuorumReturnsLateInItsTimeout`. On real processes, 0 of 48 writes fail.

**Cost.** A write that goes to a new leader just before its deadline can end as `unknown`. A write that a responsive leader keeps refusing still has its reserve, usually 650 ms.
