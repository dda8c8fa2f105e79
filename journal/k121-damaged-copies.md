# K121: `clear-lost-state` accepted copies that the nodes knew to be damaged

**Found by** an independent model-run test of the operator's procedures.

**Symptom.** A stopped cluster with 40,000 keys was moved by a copy that truncated one log segment on each node. The runbook's commands exited with 0, and it served about 15,000 keys. The only sign was `damaged=true` in an INFO line.

**Cause.** A copied and a damaged log became the same lost-state mark, which the runbook clears after every copy.

**Fix.** A node that replays a damaged log creates the file `damaged` before its first flush, records the error event `disk_damaged`, and refuses `clear-lost-state` without `--accept-damage`.
The file goes once no replica with data is marked, so recovery from peers needs no operator. A flag in each replica's state would be more exact, but changes the log's format; the manifest's flag would mark all replicas anew at each start.

**Test.** `TestClearLostStateRefusesDamagedLogsAlsoAfterARestart`.

**Cost.** One more file name, which older releases ignore. `--all` fails if any node refuses, though it has cleared the intact ones.

**The first version exited if it could not create the file,** as an independent model-run test found on a disk without free inodes. A flag in memory alone would lose the refusal at the next restart.
The node now starts and retries, and its first flush waits for the file; until that flush the store itself reports the damage at each start. The event `disk_damaged` waits too, and an error line gives the cause.
Test: `TestNodeThatCannotRecordDamageStartsAndStillRefusesAfterARestart`.
While it waits, `/startupz` returns 503.
