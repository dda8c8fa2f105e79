# K199: a repaired segment was recycled with its zero block

**Found by** an independent model-run test of [the refusal of incomplete copies](k166-zeroed-log-tail.md), whose regression this was. After the scrub had repaired a zeroed block, every complete copy of that directory was refused.

**Cause.** The repair drops the segment, and a dropped segment is renamed to the end of the log, where a zero block means a lost tail. An unreadable sector would have returned in the same way, as [a short file](k188-truncated-segment-was-recycled.md) did.

**Fix.** The scrub marks the segment that it reports, and the later ones that the repair drops unread. They are removed, not recycled.
The segment that is being written outlives the repair, and no replay reads its damaged part, so the manifest stores its mark.

**Tests.** `TestRepairedSegmentsAreNotRecycled`, `TestOnlySegmentWithRepairedHeaderIsRemoved`, and the mutant `faulty_segment_is_recycled`.

**Cost.** One byte in the manifest, and new segments after a repair.

**Limit.** A block that the disk zeroes in a spare segment, or after the last scrub of a dropped one, still makes copies count as damaged. A start on the original directory fills it.
