# One meaning per name

`Capture` named the closing of a hold, a shard's part of a backup, and a frozen store. `Snapshot` named the cut across all shards,
a frozen store, what a lagging replica receives, and a metrics scrape. A search for either word found all of them.

The public API fixes one meaning of each word, so the others moved.

| Meaning | Name | Considered |
|---|---|---|
| Closing a hold | capture | |
| The cut across all data shards | snapshot | |
| One shard's part of it | savepoint | *cut* already names a partition in the tests |
| A store's frozen state | view (`kv.View`) | *image* already names a replayed log and a disk copy |
| What a lagging replica receives | state copy | *state transfer* collides with a payment's transfer |
| The file | checkpoint | |

The path `/peer/snapshot`, the metric `wqkv_snapshots_total` and the counters `snapshots_sent` and `snapshots_installed` keep the
old word, because peers and dashboards depend on it. So does the path `/peer/probe`, which is a dial-back: in a node's code a probe is now only the check of a stalled peer.

## The replica's interface

`Replica` had 62 exported methods, and has 57. Two went with the compaction through a state's peak. Only a rejected `Put` without
`FlagSmallOutcome` made the state much larger than its log, and every node now sets that flag. The compaction never changed how an entry
applies, and never ran during a replay, whose clock stands at 0. `RouteWrite` and `RouteRead` replace five methods that the shard called in a fixed order;
the simulator's trace hashes of seeds 1 to 60 are the same before and after that merge.

Of the rest, only `Inspect` serves tests alone. Merging `AbandonBase` into `FinishBase` needs a further argument, since checkpoint ID 0 is valid, so it was not done.
