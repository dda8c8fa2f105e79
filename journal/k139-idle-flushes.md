# K139: a few entries keep a node with a small log flushing (open)

**Found** by independent model-run tests of the fix of [K82](k82-disk-limit.md), which caused it. With 300 replicas, `--min-log-size 1MiB` and one open hold, a node flushed 49 times a second, against 1.4 on 6a4e5e2. At 8 MiB it did not.

**Cause.** The log now counts whole blocks, so the replicas' base records alone exceed its limit, and renewing them never shortens it.

**Attempt.** Renewing them only after new entries stopped the flushes of a wholly idle node. But each `Advance` of a hold is such an entry, by reading.

**Lead.** Renew them only after entries of some fraction of the limit. K82's fix stays, since a full disk is worse.
