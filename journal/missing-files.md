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
