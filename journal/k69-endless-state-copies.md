# K69: a state copy never ends

**Found** by independent model-run tests of storage, of the operator's commands and of scale. A copy repeated without end if its save took 15 s (8 copies in 100 s), if it took 2 minutes in all
(`node replace` had sent 73 MB of a 32 MB shard after 340 s), or if the shard took 45% of `memory-limit`.

**Causes.** The sender saw progress only in its own writes to the socket, and the receiver saved after the last of them. The planner compared the age of a join with a fixed timeout.
The receiver built the new store beside the old one.

**Fix.**

- The receiver writes the stream to its checkpoint as it arrives, and reports its progress with HTTP status 102. Streaming alone would not do: socket buffers hold megabytes, and the flush and the load follow the last byte.
- A join's timeout runs from the joiner's last advance, and stands still while a copy waits for a send slot or is in flight. A failed copy is no advance, nor is any after the third in a row.
- If the copy may not fit beside the old state, but fits in its place, the replica installs the verified, durable checkpoint first. That frees the old store, and the node then loads the new one.
  Until then the replica votes and acknowledges, but applies nothing, serves nothing, writes no checkpoint and does not campaign. It reports commit index 0, so the leader neither counts it as ready nor hands over to it.

**Rejected on paper.** Dropping the old state under a lost-state mark is simpler, but such a replica counts in no quorum. With two of five nodes dead, the lagging third could never have recovered.
Loading first and installing afterwards leaves a replica without any store if the term changes in between.

**Also fixed.** The end of an earlier send to a member was taken for the end of a later one.

**Tests.** `TestSlowSaveOfStateCopyOutlastsProgressTimeout`, `TestStalledSaveOfStateCopyTimesOut`, `TestJoinIsCanceledOnlyWithoutProgress`, `TestOldStateIsFreedOnlyIfThatMakesStateCopyFit`,
the schedules of `state_load_test.go` with four mutants, and deferred loads in the simulator's extended seeds.

**Cost.** A copy is read back from disk once. If only a loading replica can win an election, that waits for the load. A load that fails, on a damaged file or after 15 s without memory, leaves the replica with lost state.
A receiver of an earlier release reports no progress. [K24](k24-catch-up-under-writes.md#changes-of-leader) covers a change of leader during a copy.
