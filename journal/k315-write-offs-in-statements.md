# K315: a statement misses a `write_off`, and several share a version

**Found** by an independent model-run test of history, and by a model-run review of the design.

**How it showed.** Directly after `recover reset-links`, 2 to 4 of 4 followers listed the source without its `write_off`.
Three write-offs of one key had one version, so a consumer that skips a change whose version is not above the last one dropped two.

**Cause.** `ResetLinks` is the only entry that adds records for keys that it does not name, and the only one that can add several for one key.
A statement waited only for the unapplied entries of its key and for `DropFile`. A record has the version of its entry.
Every step of a payment with legs, and every change of an account, has its own entry that names its key, and adds at most one record.

**Options.** Apply could raise the version offset for each further write-off. That changes a rule of apply, so it would wait for protocol version 6,
and a leader's prediction of a turn's version would be wrong behind such an entry. The command could send several resets, which leaves older commands wrong.

**Fix.** A statement waits for every kind with `ChangesAnyHistory`. That also has `SetHistory`, so a follower lists nothing that an acknowledged `off` has deleted.
The leader divides a reset into entries with at most one write-off per key. The last entry has the new epoch, and answers the caller.
If the leader fails between them, the caller gets `unknown` as before, and the shard's list of write-offs has the completed ones.

**Cost.** No format changes. A reset takes as many entries as its busiest key has write-offs, at most 1,024.

**Tests.** `TestEachWriteOffOfAKeyHasItsOwnVersion` and `TestListChangesWaitsForAnAcknowledgedWriteOff`. The simulator requires a rising version in each key's records.
