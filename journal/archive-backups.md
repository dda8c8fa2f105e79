# Backups and restores with the archive

## The problem

Most idempotency outcomes are now in [archive files](archive-files.md), and a backup that lacks one pays twice after its restore. The files differ from the state in memory in three ways:
they take hours to download, merges replace them meanwhile, and apply cannot look into them. A year of 48 shards at a third of the peak is 1.5 TB, beside 39 MB of balances.

## A backup is complete by itself

Users delete old backups, move directories and copy single ones to other machines. Bytes per day for that cluster, computed from the merge policy's simulation (4.2 GB of new outcomes, and 7.3 bytes of new files for each):

| Option | Downloaded | Stored by 30 daily backups | After `rm -r` of the base |
|---|---|---|---|
| Always a full backup | 1,500 GB | 45 TB | Complete |
| A manifest that refers to its base | 31 GB | 2.4 TB | Useless, which only a verification shows |
| One shared directory of files, and a command that collects garbage | 31 GB | 2.4 TB | Complete; but a copy of one backup's directory is useless |
| **Hard links to the base's files, or copies** | 31 GB | 2.4 TB | Complete |
| Hard links, and only the records that are newer than the base | 4.2 GB | 1.6 TB | Complete |

Only the fourth was built. The last saves a third of the storage, and 1.8% of a full download per day. Its price:

- A record does not name its tail, and its time can be a caller's. So "newer than the base" needs a comparison of sums, and a full download where that fails.
- The nodes would still read every merged file, to filter it.
- The backup would be a second archive, with a layer per day and shard that nothing merges or expires, and a name would no longer verify a file against the cluster's catalog.

So merged files are downloaded again. On real processes, with one shard whose nodes had 256 MiB, 320,000 new outcomes on top of 9.7 million (15 MiB on 463) downloaded 66 MiB: 4.4 times.
A base of a tenth of the size saved nothing, since all its files had been merged. The average hides the day on which a shard's oldest run is rewritten.

A file of the base is verified after it is linked. That reads the whole archive from the local disk, but otherwise one damaged file would pass to every later backup. A hard link to a symbolic link
would depend on its target, so links are resolved first. A damaged file is downloaded, with a warning: failing would let one bad backup stop all later ones.
A base without a manifest, or of another cluster, is refused before any work. The result would be right, but a mistyped path would cost a full download every night.

Downloads go to the run's staging directory, which a repeat already took over from a killed run. A failed run now leaves it too if it has archive files.

## Pins

| Option | Why not |
|---|---|
| Keep the savepoint until the download ends | Its view copies every page that changes, for hours, and only two replicas have it |
| A call that pins files on each node | The files can be merged between the snapshot and that call, and it needs a second lease |
| Follow the merges, without a pin | A merged file has outcomes from after the snapshot. The restored cluster would answer `applied` for a write whose money never moved |
| Replicated pins | They would survive a restart, but an abandoned one needs an expiry in the log, and every replica must then fetch superseded files |
| **Every replica keeps the savepoint's catalog, under the lease that the log already renews** | Chosen. The view is released as soon as it is read |

A Credit or an export can create the savepoint before the backup leases it, so each savepoint also pins its files for its first 30 s. The first version missed the export, which the [simulator](simulated-archive.md) found.
A restart or a resource limit ends one replica's pin, and `--no-snapshot` has none. A file that no node has is then taken as merged, and the backup starts again with the files that it has.
Files of few tails are downloaded first, since they are merged soonest. Only a file that the next catalog still lists is lost. A first version let a salvage omit a file after a timeout too,
so a broken network at the operator's machine would have given a backup without outcomes, and the exit code 0. Now every node that has a replica must refuse the file.

## A restore goes through the log

Attaching files would be faster, but only into the same shards, and it needs its own rules for quorums. Through the log, the ordinary pipeline builds the files, and a full tail refuses further batches. That had two traps.

**The order.** A file has no index: a hash selects its home page. Records in the order of a merged file would give each new tail a narrow range of hashes, and so one long chain of overflowing pages.
The scan therefore cuts a run into slices, and visits them in bit-reversed order. Reads per lookup, in a file of 24,000 consecutive records from a scan of 130,000:

| Most records per slice | 32 | **64** | 128 | 256 | 1,024 | 4,096 | All |
|---|---|---|---|---|---|---|---|
| Reads | 1.00 | **1.00** | 1.06 | 1.49 | 3.9 | 12 | 52 |

The price is a random read of 8 KiB or more per slice. At 150 reads/s, a hard disk would deliver at most 10,000 records/s (computed). A shuffle through temporary files would read sequentially, and needs the archive's size in free space.

**Repeats.** Every step of a restore was idempotent because the shard found the first copy in memory. Now that copy may be in a file, so a second run would store the archive twice, and a late batch could
put an old outcome above a newer one. Each stream therefore has a cursor in the shard's state. A count of batches would do, until a later release scans in another order and silently skips records; so the cursor is a hash chain.
A repeat reads the backup again, and sends one batch per stream and shard until it meets the cursor.

One source shard, so one batch in flight; five nodes with 256 MiB each and the command on three busy CPUs; single runs. `bench resend` then found the first outcomes of the oldest keys.

| Outcomes | New shards | Seconds | Records/s | CPU µs per record: command, five nodes | Peak RSS in MiB: command, node |
|---|---|---|---|---|---|
| 1.01 million | 1 | 5.4 | 188,000 | 1.6, 10.4 | 36, 127 |
| 1.01 million | 8 | 5.5 | 184,000 | 1.6, 10.5 | 36, 127 |
| 9.67 million | 1 | 51.0 | 190,000 | 1.3, 10.3 | 38, 164 |
| 9.67 million | 8 | 56.3 | 172,000 | 1.4, 11.7 | 37, 160 |

The full backup of the larger archive took 1.8 s and 58 MiB. A year's cluster has 32 billion outcomes, which is 92 CPU hours on the nodes at that cost, and more with its higher write amplification:
**hours, during which it serves nobody.** If that must fall, attach the files when the shard count is unchanged.

That rate was one batch of 64 KiB per commit, whatever the number of new shards, since the stream waited for each. It now has eight in flight. The hash chain already made a batch that overtakes another harmless:
the shard ignores it, and the stream repeats the pending ones in order before it sends more. Three alternating restores of 1.4 million outcomes, with six nodes and the command on four busy CPUs,
took 5.0, 7.7 and 9.6 s before, and 3.5, 5.1 and 5.1 s after. A quiet machine was not measured.

A restored record keeps its time as a lower bound, and its Freeze raises it. So a finite retention starts again.

## The commands of `ef65440`

Their wrong results were only documented, and with the archive an old `backup` would have omitted nearly all idempotency keys. Refusing them altogether breaks jobs whose result is right, so each node decides by the shard's content.
An old request has no `format_version`, and the refusal is `permission_denied` because that release retries every other code. The outcomes of a tail are sent as plain outcomes, which format 4 has.

One case refuses too much: an unsettled transfer may already be credited, so that an export would be right, but one shard cannot know that.

## Not solved

This was [solved later](import.md#deletions-during-a-run), without the archive. A repeated `import --create-absent` could still recreate a key that its first run did not reach and that a client has deleted. The archive does not help: its files are sorted by identity, and a delete with a request ID leaves no record there.

## Downloads at a time

A backup downloaded four shards or files at a time, whatever the cluster's size. A rehearsal with 30 nodes and 2,400 shards on a busy machine showed the effect: each small file costs a round trip and a flush,
and a third of the shards' files had arrived when the cluster stopped, 40 s later. With 300 nodes, each would have been idle for 99% of the backup.
The limit is now one download per four nodes, from 4 to 64. Clusters of up to 19 nodes are unchanged. [The run on 300 machines](where-the-time-goes.md#the-third-runs-question) has the result.
