# K108: `TestFreeSpaceLimitRefusesAndRecovers` failed under load

**Found** by an independent model-run repetition of the suite. After a restart with all nodes at their disk limit, one member lost its vote and was not ready for 60 s.

**Cause.** It is in the product. A limited member counts as slow, so after 0.4 s the planner took one vote, although the other voters were limited too.
That gained nothing, lowered the tolerated failures from two to one, and lasted: a limited member without a vote is never ready. The test passed only by checking readiness within those 0.4 s.

**Wrong guess.** The logs showed that a node judges itself limited a second later than its peers do. Removing that delay only changed which member lost its vote.

**Fix.** Limited voters keep their votes if too few members have room for any write quorum.

**Test.** `TestRestartWithAllNodesLimitedMovesNoVotes` fails without it. The flaky test is unchanged: with four copies on three CPUs it failed 1 of 100 runs before, and 0 of 200 after.

**Cost.** None found. Nodes that reach their limits one after another still lose the first one's vote, which is useful at that time.
With six replicas one member still loses its votes, as an independent model-run test saw; the margin stays 2.
