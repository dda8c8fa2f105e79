# K188: the repair of a truncated log segment kept the short file

**Found by** an independent model-run test of disk faults. After an old segment was truncated on three running nodes of five, each logged its repair.
A clean restart then replayed a damaged log on all three, and no shard served. Without a restart, all three failed their disks when the log reached the file. No write was lost.

**Cause.** The [repair](k13-damaged-and-volatile-files.md) drops the segment, and a dropped segment is renamed to the end of the log. That used its size in memory.

**Fix.** A segment whose file is short is removed, not recycled.

**The same mistake elsewhere.** A truncated spare segment has no data, so the scrub never reported it, and it ended in the same way. The scrub now releases it and those after it, and the log creates new ones.

**Tests.** `TestTruncatedSegmentIsNotRecycled`, `TestScrubReplacesTruncatedSpareSegment`.

**Wrong guess.** Two reruns of the script failed the disks at once, which looked like a fault of the fix. They had truncated a block of the last second, which counts as an overwrite in progress.

**Cost.** One `stat` per recycled segment, and one per spare segment and pass. A resize of the segment that is being written still fails the disk, and so does a short spare one that the log reaches before the scrub.
