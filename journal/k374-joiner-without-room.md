# K374: `node replace` waited for good on a small disk, and named no cause

**Found by** an independent model-run test of the archive's limits.

**Symptom.** The new node had room for the state and for a third of 600 MiB of files. It took the votes, stopped fetching just above its disk limit, and stayed `healthy`. The command repeated that shards had "yet to leave the node".
The shards also had one copy of their archive less for good, which is the lasting form of [K300](k300-members-without-files.md).

**Cause.** The planner compared only the state with a joiner's free space, and the command had no clause for members that fetch.

**Fix.** From protocol version 6 each node reports its room for archives: its free disk space, less its reserves and the files that it already awaits. A leader lets a node join only if 105% of the shard's files fit, together with those of its other joins.
The blocked move then names the node and the remedy. The existing figure for free space could not be used, since it is the lower of memory and disk, and an archive is far larger than memory.
The files that a node keeps without a replica count as room. Without that, a member with a disk that is over half full could never return after a slow period.

The first version let a node join while its room was unknown. It passed its test and failed on real processes, because a new node counts as healthy before its first frame. A join now waits for that frame.
The second failed there too, because a node first measured its disk 250 ms after its start. It now does so before its first frame.

Several leaders could still fill one joiner at the same moment ([K420](k420-joiner-overfilled.md)), and writes can fill it later. For that case, and below version 6, the command names the node that lacks the most files, with its room.

**Cost.** About 7 bytes in each frame that has a clock reading. A dead member is no longer replaced while no node has room for its files; before, the replacement voted without them.

**Tests.** `TestJoinerNeedsRoomForTheArchive`, `TestJoinerIsNotChosenBeforeItHasReportedItsRoom`, `TestReturningMemberNeedsNoRoomForTheFilesThatItKeeps`, and `TestRemovalNamesUnavailableFiles`.
