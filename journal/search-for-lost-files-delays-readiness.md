# The search for lost files kept every member unready

**Found by** an independent model-run test of the fix of [K300](k300-members-without-files.md), which made `/readyz` wait at a start until each missing file is fetched or known to be unavailable.

**Symptom.** Five nodes restarted without 280 MiB of history files, and none was ready for 18 s. The delay was in proportion to the lost bytes.
And if a lost file was put back on one node with the wrong owner, every other member stayed unready after its next restart.

**Cause.** A file is unavailable once every peer has answered that it lacks it. Each such request was charged the file's whole size at the rate for old files, although it transferred nothing.
A peer that had no permission to open its copy aborted the response instead, as for a shortage of descriptors, so the round never ended.

**Fix.** A refusal in a file's first round refunds its charge. Later rounds stay throttled, since they repeat for good and may download a damaged copy.
A peer answers for a copy without permission as for a damaged one, which is how it [counts that copy](k301-truncated-archive-files.md) itself. `drop-file` still refuses while such a copy exists.

**Cost.** A damaged copy can be downloaded once from each peer without the throttle, two files at a time.

**Tests.** `TestSearchForLostFilesIsNotThrottled` and `TestFetchTellsBadCopyFromFailedPeer`.
