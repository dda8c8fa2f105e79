# Missing files and transient errors

## Deleted directories

An open file outlives its name. With every data directory deleted, the nodes stayed ready and acknowledged writes until the next segment was due.

| Option | Result |
|---|---|
| Poll the directory | Leaves a window in which writes are acknowledged and lost |
| `fstat` the open file and check its link count | Misses a rename, an unmount and a mount over the directory |
| inotify | Asynchronous, so it has the window too |
| Look up the segment's path after each flush, and compare device, inode, birth time and size | Chosen. It costs 3 µs per flush ([figures](one-old-disk.md#the-marker)), about 1% of a real one |
| Rewrite the directory from memory | Rejected: after an unmount it would fill the root file system, and hide the accident |

The lookup follows the write. One that precedes it would leave the flush itself as a window.

Every other change looks up the manifest first, so that a node never truncates or deletes files in a directory that has replaced its own. A check
once a second covers the idle node, the files that are not being written, and `cp` over the running node's files, which keeps the inodes.
For that it rereads the manifest and the block that ended the log at the *previous* check: the present last block may have been written after the overwrite.
Within that second a write can be acknowledged in a log whose older files are gone. The next start then finds the damage, and it counts as one lost disk.

**Left open.** If all directories are gone, memory has the only copy. `wqkv backup` saved an idle cluster in that state, but fails for a shard with a
write in flight, because that write can never be settled. I had written the opposite into the runbook before a test with one such write showed it.

## Errors that precede a write

A failed flush is permanent because the kernel may have dropped the dirty pages. That argument does not cover a failed `open`, `stat` or `rename`,
yet EMFILE on the next segment failed the disk until a restart. Those calls are now retried, like a full disk, for the errors whose cause passes.
EIO, EROFS and ENOENT stay permanent: retrying them would show a broken disk as a slow one, with no alert.

Truncation forgot its segments before the manifest was saved, which was harmless while every error was permanent. With a retryable one it would have leaked
the files, so the order is reversed. `TestDescriptorShortageAtEveryOperationIsNoFailure` puts the shortage at each of 300 operations.

## A leader without descriptors

`TestDescriptorShortageIsNoDiskFailure` failed once on a loaded machine, and then in one of three runs on six cores: writes to one shard were `unavailable`
for their whole 20 s. Load was the first guess, and wrong. The leader could accept no connection, neither from the client nor from a replica that relayed for it.
Its open peer connections kept it healthy, and its prepared log segment had room. The test passed only when writes to other shards filled that segment first,
so that the node became slow.

The address check exists for a leader that nobody can dial. It missed this case because the node must dial a peer to ask, and a failed dial counted as isolation,
which moves no leadership. The check now opens a file after such a failure, and EMFILE or ENFILE makes the node unreachable. It does not then try to change its address,
because it cannot read the recorded one.

Two options were not built. The dial's own error lacks the errno if a DNS lookup failed. An `accept` error would be up to 5 s quicker, but one brief shortage would then move every leadership.

`TestLeaderWithoutDescriptorsHandsOver` sends one write, which is `unavailable` after 20 s without the change. With it the test takes about 6 s: the check runs every 5 s.
A first version with 64 small writes filled the segment too, since every flush takes a block.
A shortage on all nodes at once causes no election and prevents none (`TestShardServesWhileAllNodesAreUnreachable`). A shortage in which some dials still succeed is not detected.
