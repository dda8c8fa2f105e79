# K43: two tests of the planner had been loosened

**Found by** a model-run review of the tests' history. Commit 264a876 loosened both, and be04ca2 had dropped four seeds.

## `TestShortPauseMovesNoVotes`

It required the leaderships to return within 5 s of one short pause. That became 12 s, when a replaced leader got a backoff of 10 s.

**Fix.** A shard's first return in 5 minutes waits 4 s if the stall got a verdict, which brings its own probation. Later ones still wait 20, 40, 80 and 160 s. The test has its 5 s again, and forbids a return in the first 3 s.

**Failed attempt.** 4 s for every first return failed `TestOneStallMovesNoVoteAndReturnsNoLeadershipAtOnce`. A stall without a verdict has no other damping, and keeps its 10 s.

**Cost.** A node whose second stall comes 4 to 10 s after its first stalls its shards once more.

## `TestRandomFaultsEndInIntendedState`

It required the intended state 3 minutes after the last fault, for seeds 0 to 5. That became 5.5 minutes, without seeds 0, 3, 4 and 5.

**Seed 0 hid a bug.** It failed even at 5.5 minutes. A preferred leader returned after 6 minutes, took the changes that it had missed for new ones, and suppressed another member's return until minute 11.

**Fix.** If no member has been faulty during its join, the return was optional, so the previous leader had room for two changes. The node then assumes at most two missed ones.

**Failed attempt.** Assuming that for every return gave five changes in 5 minutes in `TestRandomSlownessStaysWithinTheChangeLimit`: a return that restores a fast quorum waits for no room.

**Not restored: 3 minutes for every shard.** With that bound 8 of 9 seeds fail, and it contradicts the documented limit of four changes in 5 minutes.
In seed 0, faults change shard 7 five times between 42 and 75 s. A member's return by 265 s would be a sixth within 5 minutes, and restores no rule. Those earlier changes cannot all be refused, since they restore the margin or a fast quorum.
The test now has all nine seeds, and requires the intended state after 3 minutes of every shard whose leader has room for two changes, and after 5.5 minutes of the rest.
An independent model-run review found this test stricter than the loosened one, but weaker than the original: the check after 3 minutes exempts 270 of 333 shards.

## The other seeds

That review also saw other seeds fail. Of seeds 0 to 74, four missed the intended state after 5.5 minutes: 17, 28, 62 and 71. All four show one product bug.

**Cause.** Several members had been replaced, and the limit on changes spaced their returns. The preferred leader came back first and got the leadership.
It cannot know when the changes that it missed took place, so it dates two of them at its own return. That suppressed the last member's return until minute 11, where the previous leader would have admitted it by minute 7.

**Fix.** A leader makes no optional handover while a member is replaced and a join is in flight or a replica's move is suppressed. Seeds 0 to 129 pass, and `TestReturnedLeaderDelaysNoOtherReturn` keeps the four.

**Cost.** The preferred leader of such a shard returns after the other members, up to 5 minutes later. The check after 3 minutes keeps its exemption, for the reason above.

**What remains.** An independent model-run test of seeds 130 to 259 found three more that miss the intended state after 5.5 minutes. In 173 and 192 a replica's return is suppressed until minute 11, with or without this fix.
Seed 160 fails only with it: the preferred leader leads, but its extra vote is not back. All three reach the intended state within 10.5 minutes. The fix stays, since a missing member is worse than a misplaced vote.
