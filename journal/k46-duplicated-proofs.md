# K46: a snapshot duplicated transfers at a part boundary

**Found by** independent model-run tests of backups, with no fault injected.

**How it showed.** Under 4,000 transfers/s, the fifth backup of a healthy cluster was "unmatched" and 163 too high, and `--accept-unmatched` credited that twice. Exports failed alike.
After bursts of transfers, a backup of 129 keys took 200 MB or more, exited with 0, and could have parts above the reader's limit of 4 MiB.

**Cause.** `partWriter.sendPart` cleared every repeated field except `LinkProofs`, so each part repeated the earlier proofs. The tool concatenated them, read later links' proofs misaligned,
and took credited transfers for undelivered ones. It also stored the proofs in the shard files. No test had a shard whose links crossed a boundary.

**Fix.**
- The node clears the field.
- The tool keeps only the last 8 bytes per answer of each part, so it is right against old nodes, as in the backup before an upgrade. It stores no proofs. Failing on surplus proofs, the first suggestion, would have failed those backups.
- The reader's limit is the file's size, so the large backups restore.

**Existing backups.** One without unmatched links is exact: every misread transfer was counted as a mismatch. In the others, the stored proofs identify the transfers that the destination had answered, but the answers were not stored.
I first expected the files to determine them. They do not: a credit of 10 to a balance of 0, and a refusal followed by the creation of that key with 10, give backups with equal checksums and different true sums
(`TestRepeatedProofsDoNotDetermineACredit`). So `restore` refuses such a backup and names the cause. With `--accept-unmatched` it takes an answered transfer as credited if the copied destination would accept it, lists it, and restores its outcome as `expired`.
The sum is then exact unless the destination began or ceased to accept credits while that transfer was unsettled. A repaired backup has another ID, so it cannot resume a restore that the old tool has filled with duplicates.

A second wrong guess was that the manifest's `credit_only` counts exactly the answered transfers. A misread proof also turned a missing answer into one, so the count is only an upper bound.

**Tests.** `TestPartsOfAnySizeConcatenateToTheWholeShard` (parts from 1 byte; it requires every field to cross a boundary), `TestSumIsExactWhenNodesRepeatProofs`, `TestBackupWithRepeatedProofsRestoresExactSum`, `TestOpenReadsPartsAboveFourMiB`.

**Cost.** A restore keeps the records of the unsettled transfers in memory, as a backup already did. Old nodes still send the repeated bytes. No format changes.
