# Backup, restore and import

## Problem

A restore must not let old versions or old request IDs act on new data, and an import must load 40 million
balances in 5 minutes (133,000 rows/s) without ever storing a misread amount.

## Measurements

Seven nodes, six replicas, 128 shards and the command on one 32-core machine that ran other work (load average
22 to 27). One run each, 4 million rows like `account/00001234,9772046`.

| Step | Time |
|---|---|
| Validate CSV / JSON Lines | 2.7 s / 4.3 s |
| Import CSV, validation included | 15.6 s (256,000 rows/s), no retries |
| Export CSV / JSON Lines | 9.9 s / 7.9 s |
| Backup (124 MiB) | 1.6 s |
| Restore into five nodes with five replicas | 11.0 s; its export is byte-identical |

The import window, with 1 million rows and `--overwrite`, alternating runs, load average 75 to 125:

| `--max-in-flight` | Three runs |
|---|---|
| 1,024 | 7.2, 6.5, 5.9 s |
| 16,384 (chosen) | 4.0, 3.7, 3.8 s |
| 65,535 | 3.9, 3.8, 4.0 s |

A backup of those million keys took 0.5 s, and 1.5 s with one node delayed by 800 ms (one run each).

## Decisions

The alternatives below were rejected by reasoning and not built.

**Restore through ordinary writes.** Installing snapshots would be faster, but needs a path around the log and a
way to re-split shards. Create-only Puts work for any shard count and are idempotent, which makes resuming trivial.
A shard file covers one hash range and so one or two new leaders; 32 files are read at once to use them all.

**The version floor is a time.** The first idea, the backup's highest version plus a fixed gap, fails twice: the old
cluster may run on past any gap, and two restores of one backup get the same floor. The floor is now the time in
microseconds, or the highest version plus the microseconds since the backup if that is more. Nanoseconds would
pass 2^53 and be rounded by JavaScript.

**The horizon is the time of the restore.** Nodes accept request IDs up to 10 minutes ahead, so the fully safe
horizon is the backup's end plus 10 minutes. For a fresh backup that lies in the future, and the new cluster would refuse
every correct client until then. The first version waited until the backup was `--max-clock-skew` (5 s) old, so a request
of a client further ahead could be applied twice. Now each shard exports the end of its newest outcome bucket (1,024 ms wide),
or its horizon if that is later, and restore waits until the latest of them has passed. With correct clocks that is about
1 s after the backup at most. The option is gone.

**Restore state lives in the system shard.** A local state file can be lost, or used with the wrong cluster.
"Finished" is recorded because a repeat would otherwise bring back deleted keys. It later moved into the data shards: see [import.md](import.md).

**A shard is never continued from another node,** whose log index may differ. An attempt with no data for 1 s
(doubling) is dropped, and nodes are ranked by their longest wait, so a slow node costs about one timeout.

**Import reads the file twice.** One pass would leave half a file imported at a bad row, and the first or last
duplicate would win according to the timing of 16,384 parallel writes. Validation is a sixth of the time. Duplicates
are found from sorted 8-byte key hashes, and confirmed on the keys by a further pass only if hashes repeat.

**Request IDs are created per write, when it is sent.** IDs derived from the file would make reruns exact, but expire
after 10 minutes. A rejected create-only Put returns the current value, which tells "already imported" from
"conflict" at any age. A write keeps its window slot while it backs off, so overload slows the reader.

**Formatted amounts are refused by default.** `1,234.00` is one number, but 1234 or 123400 depending on whether
balances are in cents, and `1.234` depends on the locale. The operator says which.

**Escaping is marked in a column.** A leading apostrophe alone cannot be reversed, since a key may start with one,
and encoding/csv turns CRLF inside a quoted cell into LF. Hence percent-encoding and the `escaped` column.

**jsontext, not encoding/json,** which accepts a repeated field and replaces invalid UTF-8 without an error.

## What mutated files showed

Three samples were saved in 150 variant forms (encodings, delimiters, number formats, extra rows). Two were
misread silently: a no-break space inside a key, and decomposed accents. Both created a second account that looks
like the first; CSV import now refuses them. An empty JSON Lines file imported nothing without comment, and now gives a
note. Lone carriage returns as line endings stay refused, with a message.

## The wallet example

The obvious transfer stores two request IDs and replays two `Add`s. It breaks after `request_retention`, when a
replay is refused and nobody can tell whether the debit happened. The example stores the decision in the account's
own value instead. Removing that decision later opens a race with a paused worker, which is closed by reading the
account before the transfer's state.

## Outcomes across a restore

**A lost key was canceled.** The restored cluster took the old one's idempotency horizon, so a key first sent after the backup looked as if it had never
arrived. The horizon is now the time of the restore plus the permitted lead of a sender's clock. For those 10 minutes `Resolve` cannot cancel a new key either, and the caller resends instead.

| Case | Decision |
|---|---|
| A request ID from before the restore | Already `expired`, by the fence |
| A lost request ID that is dated after the restore | Still `canceled`. That is true of the restored state, and no third party resends a request ID |
| `Capture` or `Void` of a lost hold | Still cancels the hold. Otherwise a delayed copy of a rejected `Capture` could move the money |

**The empty cluster answered clients.** Closing it by a log entry would leave the time before the first leader, so `--for-restore` is in the map, which every node has
before it has a shard. A restore into an open cluster still works, for existing scripts, unless that cluster has recorded an idempotency key.

**A write during a restore could end as `unknown`.** It entered the log before it was refused, and the router retried until an attempt was in flight at the deadline.
The leader now refuses it before the log, and the router does not retry that refusal. A request ID below the fence is refused before the log too.

**Retention started again,** so the table held two retentions of keys a day later. A record now carries its age, rounded down to a generation by the restore. The ages count from the new shard's
first `Advance`, because that reading is arbitrary. The time between backup and restore does not count, since only wall clocks know it.

**Request IDs dated a year ahead** were admitted while the nodes had no agreed time, and a restore waited for them. Using the last agreed time alone for admission failed in the simulator:
after all clocks had jumped, a bare write quorum refused writes for good. The limit now follows the later of that time and the median. A backup has no outcomes of request IDs,
so a restore cannot protect such an ID without refusing all clients until its date. It fails and names the date, and `--ignore-future-request-ids` accepts the risk.
