# Changing a retention without applying a resend again

## Problem

Both retentions were fixed at `init`, and a keyed write without `first_sent_at` applied again after 24 hours (K225: with a retention of 2 s, one deposit of 100 left 200).
With outcomes on disk the default can be unlimited. But operators must be able to shorten it, an upgraded cluster's disks were sized for a day, and a file can be lost.
Each of these forgets keys. A dated resend is then refused by the shard's horizon, which only rises ([identity-timestamps.md](identity-timestamps.md)). An undated one looks new.

## When `first_sent_at` is required

| Option | Result |
|---|---|
| Always, at `api_version` 5 | Safe, but it breaks every program and the README's first transfer, although the default cluster forgets nothing |
| While the retention is finite | The check that had been written and switched off. It is wrong once the setting can change: finite, then unlimited, admits the undated resend of a key that the finite period forgot |
| Until `api_version` goes back to 4 | It gives an operator a way back from a hasty choice. But the shards need the flag too, so a log entry would have to clear it, ordered by map version, and the result is a second payment |
| **From the first change that can forget a key, permanently** | One flag, `require_first_sent_at`, in the same map version as that change |

The price is that the choice of a finite retention cannot be undone for undated clients. The refusal of a bare `api_version=5` says so. `status` does not count undated writes as it counts the old forms:
most operators will choose `unlimited`, where they are valid, and the count would never reach zero.

An upgraded cluster that chooses `unlimited` does not get the flag. The keys that it forgot earlier were forgotten under the old contract, and requiring the field would break the clients that this choice is meant to keep.
Lengthening the retention at `api_version` 4 does not set it either. Shortening does, since that breaks the old contract too.

## Where it is checked

The first version checked the map when a node decoded a request. That has two faults:

- A leader with an older map admits the undated resend of a key that its predecessor has just forgotten. So the shard's state has the flag too, set by the entry that can forget, and apply decides.
- It refused the resend of an undated write that *has* a record, which is every write in flight at the change. Its caller could then learn the outcome only from `Resolve`.

So the leader refuses by its map after the write's check of the archive, at the same point as at a memory limit, and only without a record. `read_only` takes the same path.
Without the leader's check the refusal would begin in each shard at its first expiry, long after the operator has stopped watching.

`read_only` answers `unavailable`, and the router does not retry it. `failed_precondition` would tell a caller that the write may have been applied, and `resource_exhausted` that backing off helps.

## Dropping a file

`recover drop-file` loses outcomes for good, so it does not trust the leader's list of unavailable files, which also has those whose holders are only down. Every node that is not removed must answer, and hashes its copy, even if its replica has lost its state.
Asking only the shard's members was the first plan, and is unsafe: after `rebuild_delay` a dead member is replaced, and its disk may have the last good copy. The price is that any dead node must be started or removed first.

An independent test found that this was a deadlock: a removal waits until the shards have all files, and so for the drop. A silent node now need not answer once its removal has started.
Letting the removal ignore unavailable files would have ended it too, but a node that is only cut off may have the last copy, and its operator would then destroy it without confirming any loss.

## Tests

`TestChangedRetentionNeverAppliesAResendAgain` replaces the script of K225. The mutants in `test/mutation/mutants_settings_test.go` skip the record's lookup and the leader's check.
Writing `wqkv bench resend` showed a fault of the generator itself: the Go interface sent a key's bytes as its digest, and the others sent its text, so a keyed write that changed interface after a timeout had two identities.
