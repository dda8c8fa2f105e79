# K202: a membership change fails a running export

**Found by** an independent model-run test of exports. `6a4e5e2` has it too.

**How it showed.** An export with a slow reader ended after 2,450 of 30,000 rows when 3 of 9 healthy nodes were drained. Its error blamed nodes that were down, restarted or at a limit.
`node remove` of three nodes does the same, and so does `node add` of four nodes to seven. A `backup` that was stopped during the drain or the addition took a new snapshot and had every key.

**Cause.** A savepoint and its leases live in the stores of its two keepers. A replica that moves discards its store, and a state copy has no savepoints. An export cannot take a new snapshot, because its rows are already written.
The error was a fixed list of causes, which dropped the nodes' answers.

**Fix, of the error only.** A node that neither has nor should have a replica of the shard names the membership change. The command reports the last error of each keeper. Nodes of earlier releases only say that they have no copy.

**Test.** `TestExportNamesDrainOfKeepers`.

**Fix, of an export to a file.** Its rows are in a temporary file, so it now discards that and starts again from a new snapshot, by [the rule of a backup](k208-moves-use-up-snapshots.md). So does `--sum` without rows.
Like a backup, it then waits only 10 s for two silent keepers, except in its last attempt. `TestExportStartsAgainAfterLossOfSnapshot` shows it.

**An export to standard output** still failed in version 4, which rejected all of these:

| Option | Why not |
|---|---|
| Keep the savepoint after the replica's removal | Renewals travel in the log, which no longer reaches the node, and no remaining replica knows the lease. It would last 30 s more at most |
| Delay the removal of the last keeper | A pager, or any caller with the read role, could block a drain indefinitely |
| Continue from a new snapshot | Rows of two instants can count a transfer twice or not at all |
| Spool the rows to a temporary file | Every piped export would need its whole size on a disk that may be a node's, and a long download would still fail |

**Version 5 spools after all.** The column `held` needs it anyway: a key's amount in transit is known only once the links of all shards are joined, after the last row was read.
The alternative, a first pass over all shards for the links alone, makes each keeper scan its keys twice. With the spool the download no longer waits for the reader, and a lost snapshot starts it again, as for a file.

**Cost.** Temporary space of about the export's size, and no row appears before the last one is read.
A first spool of protobuf messages nearly doubled the command's CPU time. For 2 million rows, alternately on a busy machine: 5.2, 4.6 and 4.7 s for `ef65440`; 7.9, 8.8 and 8.7 s with messages; 4.1, 5.3 and 4.7 s with two plain sizes per row.

`--no-snapshot` read its rows with `Scan`, which has no holds. It now reads whole shards too. A retry can then see other rows, so it skips by key hash and no longer by count.
