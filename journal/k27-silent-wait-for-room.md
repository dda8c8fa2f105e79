# K27: a drain that lacked room waited silently

**Found by** a model-run review, and reproduced by an independent model-run test: `node drain` printed only a count for 45 s, and `status` gave no reason.

**Cause.** Only a shard's leader knows why it makes no move, and it dropped the reason. The command guessed from the nodes' health. A substitute was tried only for a faulty successor.

**Fix.** The planner records each node that a move waits for, with the cause and the remedy: a fault that only the leader sees, no room, probation, a failed join, a catch-up of over 5 s, or no table within the vote policy.
The commands and `status` print them. A draining node's replica goes to a substitute also if its successor has no room or has failed to join. Without any such node the command keeps waiting, since more room resumes the move.

**Tests.** `TestDrainNamesSuccessorWithoutRoomAndUsesAnotherNode`, `TestMembershipChangeFindsJoiningNodeByNameAndNamesItsBlockers`. **Cost:** the API message `BlockedMove`.
