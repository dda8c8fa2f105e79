# K123: a backup of format 2 could contain outcomes of version 3

**Found by** an independent model-run test of clients and upgrades.

**How it showed.** The `backup` of 8f30b3f copied an upgraded cluster, and was restored into nodes of 8f30b3f. A repeated `Capture` got "captured with another amount", although the [check of the format](k60-restore-into-older-protocol.md) passed.

**Cause.** The old command labels every backup with its own format, and the nodes remove only the ages for it.

**Fix.** `restore` derives the version that it needs from the records too: whole captures and `expired` outcomes need version 3.
A node cannot convert such an outcome, because the older fingerprint covers the key and the request ID, of which it keeps only hashes.

**What remains.** The old command's own `restore` into old nodes still accepts such a backup; no current program takes part in that. Refusing every backup by the old command would prevent it,
but would stop scheduled backups at the upgrade, although they restore correctly into the version that they came from.

**Test.** `TestRestoreRefusesNewerRecordsInOlderFormat`.

**Cost.** None for backups from before an upgrade.
