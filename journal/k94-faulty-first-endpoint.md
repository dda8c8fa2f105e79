# K94: commands stayed with a faulty, removed or omitted first endpoint

**Found by** an independent model-run test of the operator's tools. `node replace n1` failed or waited without end if n1, the first endpoint, had lost its disk. A repeated `init` asked the node that it had omitted for the status.

**Cause.** Each call went to the first endpoint that served any map. Serving a map from memory proves little.

**Fix.** `init` and the `node` commands skip a node after a transient error, a status with an old map, or one that lacks both nodes and leaders. When all endpoints have failed they ask the map's other nodes, so a single endpoint can be the node that is removed.
A refusal is not repeated, and five failures end the first call. No node is skipped before the cluster is known, because a subset of the endpoints could select another cluster.
`Init` has no timeout, so the command probes its node meanwhile, and moves on if that pauses. Any step that takes 3 s says what it waits for.

**The same kind in `backup` and `restore`.** Both already changed nodes, but retried for a minute without a word; they now print the cause.
A killed `backup` could not be repeated, since its directory was not empty. A run now locks its claim. A repeat that gets the lock renames the old staging directory, which fences that run even where locks are not shared,
and discards the unfinished files. A manifest or any other file still refuses it.

**Tests.** `TestCommandsMoveOnFromAFaultyFirstEndpoint`, `TestRefusalIsNotRepeatedAtAnotherEndpoint`, `TestInitMovesOnFromANodeThatPausesDuringTheCall`, `TestBackupAndRestoreNameWhatTheyWaitFor`, `TestBackupReplacesOnlyTheFilesOfAKilledRun`.

**Cost.** While the system shard is down, a `node` command fails after five attempts instead of one.

**The takeover of a killed backup corrupted backups,** 6 of 10 in an independent model-run test. It reopened the old run's staging files, and a run that was only suspended, without a visible lock, later wrote into the finished backup.
Each file is now created anew: `TestReplacedRunCannotWriteIntoTheNewBackup`.
