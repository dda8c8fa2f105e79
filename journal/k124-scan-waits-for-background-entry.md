# K124: a Scan waited for entries that change no key

**Found by** an independent model-run test of the core.

**Symptom.** With one open hold and three of five disks stalled, every `Scan` failed, while a `BatchGet` of the same keys succeeded.

**Cause.** A `Scan` waited for the log's last entry. The leader logs an `Advance` regularly, and that could not commit.

**Fix.** It waits for the last unapplied command that can change a key with its prefix, or the whole shard, or that this release cannot decode.

**Test.** `TestScanWaitsOnlyForEntriesThatCanChangeItsKeys`, with the mutant `scan_waits_only_for_its_prefix`.

**Cost.** A `Scan` decodes the unapplied entries, newest first, until one concerns it.
