# K392: version 5 changed after its release

**Found by** an independent model-run review of the commit after `cc1d362a`.

**How it showed.** No data directory, node, Go client or command of `cc1d362a` worked with that commit: each failed with `decode cluster map: malformed encoding`.
Behind that, the two would have applied every hold differently.

**Cause.** The commit was written while version 5 was unreleased, and the upgrade tests compared it only with `ef65440`.

**Fix.** Every difference belongs to protocol version 6. [Its journal](version-6.md) has the options and the list.

**Cost.** Until its raise, a cluster has no shared read rounds and no credit channel, and so about the CPU time of `cc1d362a`. The `backup` of that release is refused afterward.
A node encodes each page of changes again for a client of version 5. The request path has a few more comparisons.

**Tests.** `TestLogsOfVersion5ReplayAsReleased` with the mutants in `mutants_version6_test.go`, the fixture `payments-5`, and the upgrade tests, which now start from `cc1d362a`.

**A gap**, found by an independent model-run test of the upgrade. The fix of K311 added the state `refund_deferred`, gated only on the shard's version. After the raise, a client of `cc1d362a` reported it as `state(10)`.
`voided` would repeat K311, and `pending` means that a payment may still apply. So a node answers such a client `unavailable`, as a shard of version 5 does. `TestReleasedClientGetsNoUnknownLookupState` shows it.

The same test ran the scripts of other bugs with the commands of `cc1d362a` against nodes of version 6. Two corrections are partly in the command, so their bugs returned.
After its `restore` of a backup with a dropped file, a resend applied twice (K307). The repeat of its `import --create-absent` recreated a closed account (K312).
A node cannot complete either request: it lacks the backup's catalogs, and the run has no record. So it refuses both at version 6, at the cost of one comparison in each request.
`TestReleasedRestoreIsRefusedAtVersion6` and `TestReleasedCommandsAreRefusedOnlyWhereTheirResultIsWrong` show it.
