# Version 6: what changed after a release must have a version of its own

**Problem.** Commit `cc1d362a` released protocol version 5. The next commit, with accounts and payments with several legs, had been written while version 5 was still open, and changed it in place.
The bug is [K392](k392-version-5-changed-after-release.md). This file has the decision and the list of differences.

| Option | Result |
|---|---|
| Keep both as version 5, and accept either encoding | Two binaries with the same number apply one entry differently, and nothing can tell them apart |
| Version 6, and refuse the nodes of `cc1d362a` | Safe, but every upgrade needs downtime |
| **Version 6, with exact version 5 until the raise** (chosen) | A second `SetVersion`, which converts nothing, and one condition for each difference |

## The differences

They were found by reading the diff of every package that stores, applies or sends something.

| Where | Difference from `cc1d362a` | At version 5 |
|---|---|---|
| Entries | The kinds 25 to 30 and 104 to 106; legs and votes (flag 15); a closing's scope; an imported account; restore streams above 65,535 | `Command.NeedsVersion6`: the router and the node refuse them with the cause, and so would the store |
| Entries | `BeginImport` had one more byte, and an `Import` with policy 2 one more field. Neither binary decoded the other's | The byte is absent unless the run is tracked. Policy 2 is as released, and the tracked policy is 3 |
| Apply | Policy 2 created a key only within a tracked run | Policy 2 always creates it |
| Apply | The outcome of every hold had the mark 122. That changed the digest, the archive's files and backups, and `cc1d362a` reads it as a rejection | No mark |
| Checkpoints, backups | Sections 54, 104, 105 and 107; records 104 to 107; accounts in key pages; the mark 121; legs and kind 13 in history | Only entries of version 6 create them. A backup has format version 6 once its cluster has |
| Map | `default_asset` at its end, which no client or node of `cc1d362a` could decode; a second node of one name | Both are refused. A client of version 5 gets the map without the field |
| Peer frames | Steal time in the health header; shared read rounds (84, 85); the credit channel (90, 91) | Not sent |
| Answers | A count of legs in every change of a statement or the feed; a second byte in every `Lookup` | Both are present only if they are not zero. A node removes the legs for a client of version 5 |
| Requests | `min_balance: 0` of a `Transfer` differs from none | A node sets the flag for every sender below 6, so that its payments still stop at 0 |

These differences need no condition:

- The flag for `min_balance: 0` is a bit that `cc1d362a` accepts, logs and ignores in a `Transfer`, and no fingerprint covers it.
- The manifest's node ID, the headers `Wqkv-Node-Id` and `Wqkv-Padding`, and the new protobuf fields are ignored by `cc1d362a`.
- Two answers are corrected for outcomes from before version 4: the resend of a closed hold, and a `Resolve` with an ambiguous identity. Neither changes the state.
- The merge policies and the choice of voters differ, but only a leader consults them.
- Feed and statement cursors and the layout of archive files are unchanged.

## The old `backup`

A shard of version 6 refuses every backup by the command of `cc1d362a`. A refusal only of shards that have something new was the rule at version 5, and became K303:
the list of what counts as new was incomplete. Here it cannot even be computed, since a mark may be in any archive file. The command would label it as format version 5,
and a cluster of `cc1d362a` would restore it and answer an applied hold as rejected. An `export` is refused only if a shard has ledger state.

## How it is checked

Reading is not proof, so a copy of `cc1d362a` was patched to record, in `Store.Apply`, each entry with its result and the digest after it. Its simulator (120 seeds) and the tests of its core packages gave 14,217 logs, of up to 600 entries each.
This release replays all of them with equal results and digests, except the one that expects a `SetVersion` to 6 to be invalid.

The first replay failed in 384 logs, on a mistake in the fix itself: the raise to 6 called `DropLegacyRules` again, which forgot that records may be unkeyed. The three repro scripts had passed with it.

A greedy selection of 262 logs covers every header with every result, and every pair of consecutive kinds, that occurred at version 5. It is `kv/testdata/released_logs.zip`, and replays in 0.3 s.
`test/testdata/payments-5.zip` has data directories and a backup that `cc1d362a` wrote, with archive files, history, open holds and transfers in transit.
One simulator seed in six starts at version 5, and one in six at version 4.
