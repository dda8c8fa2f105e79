# K63: a restarted node reported a rollback of an intact disk

**Found by** an independent model-run history check, on 16 nodes in two cells after two `node replace` commands.

**Symptom.** About 3 s after a restart beside a dead minority, the node logged `disk_rollback` and marked its recovering replicas as lost.
Their shards stayed down until `recover clear-lost-state`, in one variant even after the dead node had returned.

**Cause.** A node sends a peer its flush numbers only after that peer has returned the stored one, and `peer.hasWitnessed` recorded that.
`updatePeerSet` deletes a peer that nobody has needed for 3 s, and the flag with it. The peer's next frame created a new entry, and the node asked again.
The answer was now a number of the running process, which exceeds the number at its start.

**Fix.** `witnessState.answered` lists the peers that have answered, for the life of the process, and a new entry takes its flag from there.
No evidence is lost: each peer's first answer is still compared, however late it comes, and a later one can only add this process's own numbers.

**Not done.**
- Ignoring numbers that the process could have issued. A rolled-back node reissues the forgotten numbers, so that hides real rollbacks.
- Ending the heartbeats between two nodes that no longer need each other. Each recreates the other's entry, which made the trigger frequent, but a partition of 3 s has the same effect, so it is no fix.

**Tests.** `TestReturningWitnessReportsNoRollbackOfIntactDisk` fails without the fix. `TestReturningWitnessExposesRollbackWithFirstAnswer` holds the other side.
Their mutants are `returning_witness_is_asked_again` and `late_peer_is_no_witness`. On real processes, writes resumed 5 s after the restart; before, they still failed after 30 s.

**Cost.** 8 bytes of memory per peer that a process has ever had.
