# K253: a task waits for holders that are down

**Found by** [seed 200,066,659](simulator-cost.md) of the simulator.

**How it showed.** The builder of a tail's file and its only other holder were cut off. No member built the file again until the task's timeout, which was 32 s after earlier failures. The tail reached its limit, and the shard refused writes beside a write quorum.

**Cause.** The leader kept a task once a second member had reported the file, whatever became of that member.

**Fix.** Only a holder that is not down keeps the task of a failed builder. A holder that is down still counts toward the write quorum of copies, since it has flushed the file.

A builder that loses its power also leaves each fetch from it open for 10 s. The file was busy meanwhile, so no member could save its own build. A member now cancels the fetch of a task's file from a source that is down.

**Cost.** If the holders return at once, the file is built twice.

**Tests.** `TestAnotherMemberBuildsOnceAllHoldersAreDown`, `TestFetchesFromADeadBuilderDelayNoFile` and `TestFetchesMoveFromADeadBuilderToAnotherHolder`, with mutants in `mutants_tasks_test.go`.
