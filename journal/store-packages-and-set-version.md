# The store's packages, and one entry for the version

## Problem

At commit `ef65440`, `kv.Store` had 119 methods in 27 files, and any of them could change any field. Outcomes on disk,
history and payments with several legs all need to change it. Its rules also had three implicit switches: the first
`Stamp` turned on version 3, the first secret version 4, and single commands carried flags. A stamp is logged only at
the first transfer and a secret at the first write, so a cluster at version 4 could have shards with the rules, the
entries and the checkpoints of version 2 for good.

Every write also hashed and looked up its unkeyed identity, on every replica, even in a new cluster. No benchmark showed
that, because none set a secret. In an earlier experiment `BenchmarkNode/add-prefetched` took 3.9 to 4.5 s of user CPU
without a secret, 4.8 to 5.4 s with one, and 4.4 to 4.9 s with one and no second lookup. The benchmarks now run at
version 5. This change was not timed, since the machine was busy.

## The split

`keys`, `outcome` and `payment` each have a `State` with private fields, a `View`, sections and backup records.

The one cycle is the lookup of an identity: a transfer in transit or an open hold is the record of its write, and a
payment records outcomes. `outcome` therefore asks an interface, `OpenWrites`, which returns values only. The
alternative, the lookup in `kv`, would have made `payment` call back into `kv` for every closing.

The sections of the three packages are interleaved, and their order is part of the digest. So a package yields several
groups, and `kv` lists the groups. One call per package would have changed the digest during a rolling upgrade.

The split was made by a script, with the type checker's help for names, so that it could be repeated over other changes.
Before and after it, 1,600 simulator seeds had equal trace hashes, and the checkpoint bytes and backup records of their
1,446,299 committed states had equal sums of hashes. `Put` and `Add` still make no allocation.

## SetVersion

| Option | Why not |
|---|---|
| Convert old entries when the log is read | A replica cannot convert its uncommitted tail: another may have applied it under the old rules |
| Keep a frozen copy of the old state machine | It would have to lead shards during the upgrade too: about 10,500 lines, to remove about 450 |
| Let the leader's map select the form of an entry | A new leader's map can be older than its log, so an old form could follow the `SetVersion`. Every new rule would have to accept both |
| Log the entry, and go on proposing behind it | The leader's checks would read a store that is not converted yet |

Chosen: the leader proposes no change while a `SetVersion` is due or unapplied, also one of an earlier term. The applied
store's version is then that of every entry that it proposes. This delays a shard's writes by one commit, once.

Applying the entry forces a checkpoint, so that the next release can drop the old entries' rules. A shard whose first
command is the `SetVersion` writes none: a new cluster would otherwise start with one checkpoint per replica.

The interfaces to `kv/legacy` take commands and return results by value. A pointer that passes through an interface
escapes, and would have put the command of every `Apply` on the heap, in new clusters too.

With every map at version 4, 600 seeds had equal trace hashes before and after this change, and so did the checkpoint bytes
and backup records of their 186,440 committed states. Then 22,000 seeds passed. A third of them start at version 4, and 2,116
of the last 20,000 applied a `SetVersion` in a shard with an open hold or transfer.

The new entry shifted every simulated schedule, and `TestOverloadKeepsItsGoodputAndEnds/to-one/10` then had 88% of saturation
in its first second, against a limit of 90% and 93% before. Over 120 other seeds the mean was 94.1% before and 94.0% after,
but 7 of 160 seeds were below 90%, and none before. In the failing seed the merchant's leader answers one probe late, followers
redirect to its successor, and the routers move about 650 waiting credits there and back without any takeover.

## Unkeyed identities

They cannot be converted, since only their hashes are stored. The plan was a count of such records, but a record does not
say whether it is keyed: a keyed cancellation or `Void` has a short fingerprint too. So a shard has one replicated flag.
It is set if the shard has any record at its `SetVersion` or when it gets a secret, or if a restore adds a record with a
short fingerprint. It is never cleared. An upgraded cluster, and most restored ones, therefore keep the second lookup,
which costs time and no correctness. The system shard had no secret, and gets one at version 5.

## Package migrate

It is smaller than planned. The plan gave it the readers of old checkpoints and maps too, about 700 lines. But nodes write
and exchange both in the old formats until the raise, and each old format is a subset of the next: a checkpoint lacks some
sections, and a map its last fields. There is no separate reader to move. It has the repair of backups of commit `6a4e5e2`.

`TestNewClusterRunsNoLegacyCode` compiles both packages with a panic in every function. Scripts of a new cluster must then
pass, and those of an old one must fail.

## The order of expired holds

`listDue` walked the heap depth-first. With a constant backlog of 50 ticks, the oldest hold waited 513. It now visits the
heap in deadline order, and none waits longer than the backlog. A leader takes at most 128 per tick, so the candidates are
a sorted slice and not a second heap.
