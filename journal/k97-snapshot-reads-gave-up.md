# K97: a backup took no new snapshot after its keepers died, and a slow export failed as unknown

**Found by** independent model-run tests of backups.

**How it showed.** With two of five nodes dead, `backup` dialed them for the whole `--retry-timeout` and failed, while a second command succeeded. An export whose reader paused three times for 35 s ended with exit code 5.

**Cause.** `readShard` took a snapshot for lost only after six `not_found` answers in a row. It renewed its deadline only after an attempt of 76 s, but a node ends a blocked write after 30 s.

**Fix.** The timeout now counts from the last attempt that received more parts than any before it. Mere data is no progress: a stream that always breaks at one part would be retried forever.
After 10 s without progress a backup takes a new snapshot; its last one, and an export's only one, get the whole timeout. A broken stream is reported as unavailable.

**Test.** `TestSnapshotReadsSurviveFailingStreams`.

**Cost.** A backup whose host is cut off for over 10 s starts again instead of continuing.
