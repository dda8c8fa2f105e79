# K372: a backup failed while shards moved

**Found by** an independent model-run test of the operator's procedures.

**Symptom.** After `wqkv node add` of a new cell, each backup failed with "no replica of shard 34 has a good copy", although six healthy nodes had the file. That lasted until the last shard had moved.

**Cause.** The download asked only the members that the cluster map intends, and none of those had the replica yet.

**Fix.** It asks the intended members, the nodes that have delivered other files of the shard, the earlier intended members, and then the rest of those nodes' cells. For a file that a second catalog still lists, it asks every node.
So "no good copy" now means that every node of the cluster has said so. Asking the present vote table was rejected: it names no former member, which may have the only copies, and it changes during the download.
A salvage follows the same order, and so finds the files of former members too.

**The same wrong message had a second cause,** by reading. A node answered `not_found` for every failed read, also if it only lacked descriptors or memory, and a salvage would then omit an intact file. Such a node now answers `unavailable`.

**Cost.** A file that no node has takes one request to each node. While any node is down, the backup calls such a file unavailable instead of lost.

**Test.** `TestBackupFindsFilesThatNoIntendedMemberHas`.
