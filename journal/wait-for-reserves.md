# A candidate stopped waiting for a reserve too soon

**Found** by `TestOnsetBesideAnEarlierFaultTakesOneSlowHop`, which changes of the schedule flipped. Beside a fourth node that is slow by 25 ms, 7 of 40 seeds of `onset-3-of-9` had calls of 1.9 to 2.6 s, in place of 1.0 s.

**Cause.** A candidate whose fast voters are too few waits up to 100 ms for the pre-vote of a [reserve](../docs/failover.md#when-the-fast-voters-are-too-few), counted from its first attempt.
Two fast members campaigned, and each held the other back for most of that time. The next attempt needed the reserve's pre-vote again, 25 ms later, and had no time left.
So it requested no table, and the change of votes took a slow round trip of its own.

**Fix.** The wait starts when the candidate could first skip the late pre-votes. Retries keep its end, unless the candidate has yielded or a rival has preceded it. Only timing changes.
None of 80 seeds takes a second hop now. Their longest calls have a mean of 1,029 ms, and two exceed the test's limit of 1,100 ms, by up to 3 ms. Another schedule had one of 1,257 ms.

**What failed.** One deadline for the whole campaign, which only a preceding rival reset, left 6 of 80 seeds: the member that had yielded kept its old deadline.

**Cost.** If the reserve never grants its pre-vote, an election can start up to 100 ms later.

**Tests.** `replica/reserve_wait_test.go`, and its mutant.
