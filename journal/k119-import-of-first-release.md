# K119: a repeated import recreated an account that the first release imported

**Found** by an independent model-run test of upgrades. Commit 2b31e5e imported 50 balances. After the upgrade one was spent and deleted, and a repeat of the import gave it 1,000 again.

**Cause.** That release imported with `Put`, so its keys lack `importedFlag`, and their deletion left no tombstone.

**Fix.** A shard's first `SetSecret`, which precedes its first write at protocol version 4, flags every key, as a restore does. Entries of released versions keep their effect.

**Rejected.** Flagging only in shards from version 1: a store does not record that origin. A tombstone for every deletion: short-lived keys would grow it without limit.

**Test.** `TestImportRecreatesNoKeyFromBeforeVersion4`.

**Cost.** The entry blocks its event loop once, for 17 to 18 ms per million keys (`BenchmarkMarkMillionKeysImported`, three runs), and longer if an open view makes it copy the pages.
Every key from before the upgrade leaves a tombstone when it is deleted, and then needs `--recreate-deleted`, even if it was never imported.

A keyed tombstone takes about 66 bytes of memory, not the 32 that the manual stated, as an independent model-run test found. Deleting 10,000 balances from before the upgrade raised a node's key memory from 400,856 to 644,904 bytes.
The runbook therefore advises deletion only for large values.

**Remained until [version 5](#version-5-refuse-missing-keys).** A key of 2b31e5e that was deleted before version 4 has left no trace, so it equals a row that an interrupted import never wrote.
That includes the seconds between the start of the new binary and the raise, in which the original test deletes its key.

## An attempt to refuse instead

That argument only rules out being both safe and available. An independent model-run reading suggested refusing every absent row, without `--recreate-deleted`, in a shard that had writes before version 4.
I built that in the store, as a flag that the first `SetSecret` sets, and ran each case once on five processes.

| Case | This release | With the refusal |
|---|---|---|
| The case above, with the repeat 10 s after the raise | The account is recreated | It stays deleted |
| The same without a wait, probably before the raise | Recreated | Recreated |
| Commit 6a4e5e2 imports 50 accounts. After the upgrade one is deleted, and the file gains 50 rows | 50 written, 1 skipped | 0 written, and 51 reported as deleted |
| That import with `--recreate-deleted`, as the error advises | Not needed for the new rows | 51 written: the deleted account has 1,000 again |

It was not kept. No shard or map records that it began at version 1, and the rolling upgrade passes through 8f30b3f, so the refusal hits every upgraded cluster for good.
Each import of a new account then fails, and its remedy switches off the tombstones that do protect such a cluster.

A second flag that spares the tombstones was not built. It needs a bit in the `Import` entry, in checkpoints and in backups, and still breaks every documented import of new rows after an upgrade.
It would also miss the shards that commit dedad21 has already raised, which have no record of their earlier writes.

## An attempt to refuse only where the origin is known

An independent model-run reading suggested that a binary which opens format 1 directly record that origin. I built it as a flag of the cluster map, which a raise from version 1 to 4 sets.
With that flag, or at version 1, `import` first read every key, and refused a file with both existing and absent keys. Refusing every absent row would have refused each new file too. The remedy, `--create-absent`, kept the tombstones in force.

Commit 2b31e5e imported 50 accounts and a file of two, and deleted one of the 50 and both of the two. Each case ran on five processes.

| Case | Commit 5b398fd | With the origin |
|---|---|---|
| Direct upgrade, repeat of the 50 | Recreated | Refused, so it stays deleted |
| Direct upgrade, repeat of the two | Recreated | Recreated: it looks like a new file |
| Upgrade through 8f30b3f, either repeat | Recreated | Recreated |
| Restore of the first release's backup, either repeat | Recreated | Recreated |
| Direct upgrade, a file of new accounts | Written | Written |
| That file with 50 more rows | 50 written | Refused |
| The documented repeat of an interrupted import | Finished | Refused |
| The file of 50 with one more row | Written, and recreated | Refused. With `--create-absent`: written, and recreated |

It was not kept. It prevents one of the six wrong repeats, and refuses ordinary imports in that cluster for good. The script of the known issue passed with it, since it is that one case.
A flag in backups would cover the restore, and a digest of each started file the interrupted import; neither was built, because the other rows have no such remedy.

**No fix both prevents it and accepts ordinary imports.** In one history, 2b31e5e imports 50 rows, and account 9 is deleted. In another, it imports the same file without that row, and two other entries are logged.
Once the outcomes have expired and the log is compacted, the shards can be equal, with equal origins. The import of the 50 rows must then skip account 9 in the first, and create it in the second.

## Version 5: refuse missing keys

The proof stands, so version 5 gives up the ordinary import where it is ambiguous. The same hole was open in every release for a key that no import had named: an export, a spent and deleted account, and an import of that export gave it 1,000 again.

Each shard has one flag. A deletion without a tombstone sets it, and so does the raise to version 5 of a shard with earlier entries. A missing key then needs `--create-absent`, which, unlike the remedy of the first attempt, leaves the tombstones in force.
A restore sets it at its start, and clears it only if every shard of the backup says that it was clear. So an old backup, a salvage with a missing shard and the command of an earlier release all err on the safe side.

**Rejected on paper.** A Bloom filter of the deleted keys would refuse fewer new rows. But short-lived keys fill it, and an upgraded cluster would need the flag anyway.

**Cost.** One deletion of an unnamed key makes new rows in its shard need the flag for good, and whoever always passes it has only the protection of version 4.

**Tests.** `TestImportCreatesNoKeyThatMayHaveBeenDeleted`, `TestImportRecreatesNoKeyThatWasDeletedBeforeVersion5`.
