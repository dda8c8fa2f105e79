# K141: a removed leader sent its removal notice to itself

**Found** by simulator seeds 3562732, 3760428 and 3797501, and earlier by the seeds of the reverted work. The node became its own peer, and rejected its own frames as malformed.

**Cause.** A leader that has committed its own removal leads until its handover ends. The planner listed it as replaced, and `RepeatRemoval`, unlike `notifyIfRemoved`, did not exclude the sender.
[seed-run-of-version-4.md](seed-run-of-version-4.md) has the diagnosis.

**Fix.** `RepeatRemoval` skips the node itself. It costs nothing.

**Test.** `TestRemovedLeaderSendsNoRemovalNoticeToItself`. The three seeds fail before the fix and pass with it.
