# K355: a loaded node with 300,000 archive files

**Found** by an independent model-run review of the design: every 5 s a node sorted and listed all its files. [K301](k301-truncated-archive-files.md) removed that pass, and measured an idle node whose files no shard listed.

**Method.** A patched build started each shard with a catalog of small files, four fifths of them history, which were hard links to one set. The rest of the code was unchanged.
Five nodes shared three CPUs of a loaded host. The load was `wallet` at 5,000 operations/s with idempotency keys and history, for 30 or 40 s. Each row is one run, and the CPU time is that of one node.

| Shards and files | `archive-tail-size` | CPU, share of a core | Read p99, ms | Write p99 and maximum, ms | Resident memory |
|---|---|---|---|---|---|
| 4 shards, 48 files | 8 KiB | 22% | 2.0 | 5.5, 24 | 92 MiB |
| 48 shards, 301,000 files | 256 KiB | 20% | 2.0 | 6.1, 34 | 285 MiB |
| The same | 8 KiB | 22% | 4.1 | 8.1, 42 | 291 MiB |
| 4 shards, 300,000 files | 256 KiB | 22% | 1.1 | 4.3, 31 | 307 MiB |
| The same | 8 KiB | 30% | 10.3 | 20.1, 90 | 300 MiB |

No operation failed. All five nodes restarted together in 8 to 11 s, against 0.2 s without the files.

**Result.** No profile shows a periodic pass over all files. The check of 4,096 files every 5 s takes 0.5 to 0.7% of a core, off the event loop, and the scrub 0.3%. Each copies the list of keys once per pass, which is every 6 minutes for the check.

A change of a catalog still takes time in proportion to that one shard's files. The last row has 72,000 files per shard, and adds them 128 times as often as the default would.
There the choice of filters was the largest such cost, with 3.4% of the event loop's CPU time. The comparison of the catalogs did not show among the first entries.

**One change.** `Catalog.Expire` read every descriptor of the oldest run at each call, and [a limited member](k347-full-node-keeps-expired-files.md) that is behind calls it at every tick. It now stops at the first file that has not expired.

**Not measured.** Real file sizes, a cold cache, and statements or backups that read the files.
