# The disk limit, the limit per shard, and the forecast

**State.** Built. The figures are from single runs of real processes on a heavily loaded machine, so none is a timing.

## The problem

With idempotency keys kept for good, every disk fills: by 4.2 GB a day on an ordinary node, and by 21 GB on the six of a merchant at its peak. An outcome must never be dropped for space, so three things were missing.

- **Room to finish.** A merge writes its output before it frees its inputs. At the old limit it could have stopped halfway, with its temporary space taken for good.
- **A limit per shard.** The only limit was the node's. With `ef65440`, 4.1 million keyed `Add`s to one account made seven nodes of 256 MiB refuse every write of any key. The archive moves that ceiling from memory to the disk, and does not remove it.
- **A warning.** `WqkvDiskLow` fires at four times `min-free-disk`, which is four hours ahead on an ordinary node.

## Three levels of free space

| Free space below | What stops |
|---|---|
| The next level, plus an eighth of a shard's excess | New data of that shard |
| `min-free-disk` plus the merge reserve | New data of all shards: the node is limited |
| `min-free-disk` | Archive files. The rest is for the log and checkpoints, and so for settlements and `settings set` |

The merge reserve is the archive's size up to 256 MiB, or a 64th of it. [The policy's simulation](archive-files.md#which-runs-are-merged) needed at most 211 MB for the merchant's shard, and 52 MB for an ordinary shard of 2.6 GB,
which is a 50th if all shards peak at once. A reserve that is too small only pauses merges, since a failed save is repeated.

A first idea was to let merges use half of `min-free-disk`. That is 128 MiB by default, less than one shard can need, and [the checkpoint reserve](k82-disk-limit.md) already counts on it.
The price of the reserve is paid by tiny disks: one of 160 MiB with a `min-free-disk` of 32 MiB stopped at an archive of 45 MiB.

**No free byte.** Another program can take `min-free-disk` too. The log has spare segments, so `settings set` committed; but a node uses no map that it has not saved, so the command failed and the setting had no effect there.
Reporting success would have hidden that the shorter retention freed nothing. Each node now allocates about 1 MiB in an unnamed file, and releases it for a map that does not fit.

## Which shard is refused

A shard's *excess* is its size beyond twice the median of the node's data shards. So equal shards are never refused alone, and neither is the only one.

| Option | Result |
|---|---|
| A fixed share of the node per shard | Refuses a merchant while most of the disk is free |
| The leader uses its own free space | One nearly full node would stop the merchant although a write quorum has room, and a large leader would not protect small followers |
| The leader uses the `FreeBytes` that peers already report | That is the minimum of memory and disk. Beside an archive of 200 GB, 2 GB of free memory looks like a full disk |
| **Each node names its oversized shards in its frames** | Chosen. The leader refuses once the other members are no write quorum. It costs no byte while the list is empty, and needs protocol version 5 |

The margin is an eighth of the excess on disk: a merchant stops at about 89% of a disk, and leaves the other shards 110 GB of 1 TB, or 26 days. In memory it is a half, because only a garbage collection measures the heap, after growth of a fifth or 48 MiB.

On five disks of 160 MiB, a closed loop on one account stopped its shard, one of 16, and the other 15 went on. All 10,951 sampled resends got their first outcome, and a retention of 5 s then freed the disk and ended the refusal.
**The margin was too small there:** it was 5 MiB, the log and a merge in progress took more, and all nodes were limited for 2.5 s before the shard alone was. That needs an excess below about 2 GB with the default log. [K348](k348-hot-shard-on-small-disks.md) corrected it.

**A tail that cannot become a file** has its own bound, a 32nd of `memory-limit` and at most 32 MiB. The memory margin alone would let it grow until no builder could hold it: a build takes four times the file.
With every save failing on nodes of 256 MiB, the hot shard stopped at 8 MiB, the others went on, and it resumed about a second after the repair.

## The forecast

| Option | Result |
|---|---|
| Prometheus' `predict_linear` on the free space | Nothing for `wqkv status`. A replaced node fetches 230 GB in an hour, which would predict a full disk on the same day |
| The node samples its free space | The same false alarm, and the noise of the log and of checkpoints |
| The times in the catalog's descriptors | Survives a restart. But a merged file has only its latest time, and keys that grow are missed |
| **The change in size of the replicas that were current at two consecutive samples** | Chosen. Expiry and deletes subtract, and moves add nothing |

The window is a day, because the load has that period, in 144 samples. It is lost at a restart; storing it would have added a file to a directory whose every file has a recovery rule.
So a restart at night gives too many days until the next peak. The status warning and the alert wait for an hour of data, since an import looks like a disk that fills within hours.

**History stops growing.** With 30 days of it by default, a forecast without expiry would warn in the first month of every cluster whose disks are right. The forecast therefore ends that growth at the files added per day times the retention.
The net growth times the retention would be wrong: after a doubling of a steady load it equals the present size, and predicts no growth.

The metric is in seconds, because Prometheus' linter refuses days.

## Wipes in a row could have lost every copy

A wiped node gets its state and votes within seconds, and fetches its files for hours. `wqkv status --check` looked only at the state: in a run with faults it passed while nine shards lacked copies.
A script that wipes one node after another would so have gone through all six copies of the oldest files. The check now also waits for the files.

## Reads open their file

A lookup in a file on the disk took 65 to 80 µs of CPU time in three runs of `BenchmarkArchiveLookup`. In the profile, the direct read was 58% of the lookup's reading, and opening, checking and closing the file 36%.
A cache of open files would save that third, only beyond the filters' share. It was not built: the merchant has 12,000 files that are read evenly, so it needs as many descriptors,
and a file that another program has removed would pass its verification through the open descriptor, and count as a copy.
