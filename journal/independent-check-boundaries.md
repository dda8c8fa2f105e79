# Reading protocol version 5 for its boundaries

This is an independent model-run test: the model wrote none of the code that it read. It followed the checks of [payments](independent-check-payments.md) and of [the core's speed work](independent-check-core-speed.md),
and read the state machine, the coordinator, backup, restore, import, export and the router's shared reads for sizes, counts, retentions and old formats.

**It found five bugs, and all are fixed.** One gave a wrong answer, and two made a backup impossible to restore. None lost a write or gave a stale read. Each had a failing test before its fix, and has a mutant.

## Findings

| Boundary | Bug | Fix | Test |
|---|---|---|---|
| The largest change | A hold with long legs returns to a plain key whose value is now about 60 KiB of text. That change has both a value and legs, up to 75 KB, and a restore's batch took 69,632 bytes. Every backup with it stopped with `invalid_argument` | The limit includes the legs | `TestRestoreKeepsLargestChange` |
| The most shards | A restore has two streams for each old shard, and numbered them with 16 bits. From 32,768 shards on, two streams could share a cursor, and the restore failed | The number has 21 bits, in the same encoding | `TestEachOfTheMostShardsHasItsOwnStream` |
| An old format | The mark in a hold's outcome reached the backups of `ef65440`'s command, because the outcomes of request IDs are copied as bytes. A cluster of that release then **answered the resend of an open hold as rejected**. It needs a request ID that is dated after the restore | The node removes the mark there too | `TestReleasedClusterAnswersRestoredHoldAsApplied` |
| The end of a retention | A payment's outcome is recorded at its decision. If a payee's shard stayed down for a finite `idempotency_retention`, the payment went from `pending` straight to `expired` | A late settlement records the outcome again | `TestRetentionStartsWhenPendingPaymentFinishes` |
| A second import | The row of an account conflicted with a plain key, and did not mark it as imported. After its deletion, another run with `--create-absent` could create it | The row marks the key, as a plain row does | `TestRowOfAccountMarksPlainKeyAsImported` |

The first three have one cause: a later feature enlarged a record or a count, and a consumer kept its earlier assumption. `history.MaxRecordBytes` had been raised for the legs, but only tests read it.
Its test now also sends that record as a step of a restore.

### When a settlement records the outcome again

| Option | Verdict |
|---|---|
| Always | It doubles the archive's growth for every payment between accounts |
| If the first record is below the horizon | A decision would have to store `first_sent_at`, and a record that is about to expire is missed |
| **If no caller was waiting, or the `Finish` messages took over 5 s** | Chosen. It reuses the flag that keeps the outcome of a request ID, and costs a record only after faults and for expired holds with several payers |

The opening of a hold is exempt, since its record must not outlast that of its closing. One case remains: a new leader that finishes an old decision within 5 s, and answers a waiting caller, does not renew it. That caller has been sent its outcome.

## Checked without a finding

| Subject | How |
|---|---|
| Shared reads return no value from before their start | `TestSharedReadsStayCurrentUnderAbortsAndRefusals`, with random aborts, timeouts, refusals and lost answers. 200 seeds with 2 million reads passed, and 10 seeds run in CI. It catches a planted join of a request in flight |
| A restore of accounts survives kills and concurrent runs | Real processes: 20,000 accounts and 30 holds with two payers, from 7 shards into 3. The first payer of ten holds was a deleted plain key. Two runs at a time were killed 13 times. Exports, holds, accounts and statements equaled the original's, also after closing the holds |
| An export of accounts imports exactly | Real processes, CSV and JSON Lines: assets such as `1e5`, `007` and `NULL`, keys that need escapes, and amounts and bounds at the limits of 64 bits |

## Suspicions that were only read

- **An inquiry aborts a posting whose votes still enter the log.** Every route back to a proposal drops the votes of an ended attempt, also after a stale check of the archive.
- **A second attempt of one payment stores a rejection that the first one caused.** The first one's pending posting gives only a refusal, and its decision gives the second its outcome.
- **A restore takes two deferred credits to one key for one.** Each has the version of its entry as its identity.
- **An account's record overtakes its key in a restore, and the two then differ.** A balance has only one decimal form.
- **A batch of a restore that overtakes another moves the cursor past it.** A shard takes only the successor of its own cursor.
- **A shared round outlives its replica.** A node never drops a replica's object, and a round is evaluated against the present log.
- **A follower that skips entries without a key answers a `Lookup` from before a settlement.** It redirects every write that it sees as unsettled.
- **A credit's answer in a peer's frame loses the snapshot number or a posting's version.** The channel assigns the shared field by the kind of its own request.

The scope of a closing's grants, the weight of a waiting `Get`, three changes of buffers, the pacing of large writes and the anchor's limit at version 4 were read too.

## Not checked

The tests of the most shards and of the retention drive stores without replication. After the latter's fix, `TestOutagesBeyondRetention` passed once with real processes, but it also accepts `expired`.

## A second reading: grants, imports and reused names

Another model-run review, again of code that it had not written, took the latest changes and one suspicion that the first had left.

| Subject | Bug | Fix | Test |
|---|---|---|---|
| Import of JSON Lines | **A row with rules and a null or missing `account_asset` silently became a plain key**, also beside other accounts. A blocked balance was then spendable, and no flag converts it. CSV refused that row | A file with accounts refuses it. Ignored fields are named in a note, as columns are, so a misspelled rule shows | `TestAccountsAreReadOnlyWhereTheyAreMeant`, `TestIgnoredFieldsAreNamedInBothFormats` |
| Import | An oversized asset gave only "malformed encoding" | The message has the size and the limit | The first of those |
| `clear-lost-state --accept-damage` | A node with an old log and a map from before a name was reused reports the removed voter under that name. The successor's newer log then hid that this node could be elected. It lasts only until the map arrives, and was shown with constructed statuses, not with processes | Once a name is reused, a node with an older map makes the command ask for a repeat | `TestSuccessorDoesNotHideStaleCandidateWithOldMap` |

The two bugs of the import came from 173 variants of four small files: balances and accounts, in CSV and JSON Lines. Each was imported over its original, so a misread key, amount or rule showed as a row that was not `unchanged`. None crashed.

### A salvage does not count a successor

The suspicion: a salvage compares members by name, so with the newest log on a node that has an old map, it could count the successor for the removed member, and report a copy as complete. It cannot:

1. A node is removed, and its name is free, only after every shard has committed a table without it.
2. The successor's replica has lost state until it has flushed a later committed entry. Until then it counts in no proof of completeness.
3. From then on its log is ahead of every log whose table has the removed node, so the salvage uses a newer table.

`TestSalvageDoesNotCountSuccessorForRemovedNamesake` has the three states. The argument does not cover a successor whose lost state an operator has cleared, which accepts a loss.
The check of `clear-lost-state` differs because a newer log makes it pass, and that led to the third bug.

### The scope of a closing

There was no finding. The first five rows ran on five real processes with TLS.

| Boundary | Result |
|---|---|
| Protocol version 4, then a rolling raise | A grant with a prefix gets `unavailable` with the cause, and one for `""` works. Afterwards the holds from version 4 are checked like new ones |
| The command, the proxy and JSON; request IDs and idempotency keys | A denied `Capture`, `Void` or `Resolve` records and cancels nothing, also after all nodes were killed and replayed their logs |
| A resend after the grants were narrowed, or through another certificate | It gets the first outcome. A closed hold has no legs, so only its first key is checked |
| 256 prefixes of 16,384 bytes | Closings work, also with the largest metadata. One more byte keeps the previous file in use |
| 60 foreign captures, each racing with its hold | 35 were denied and 25 found no hold. None moved money |
| Checkpoints and digests, only read | The scope is in no state and no fingerprint |
| A denial after an unanswered attempt, only read | The router reports `unknown` |

An import with a row outside `import` or `create_account` wrote nothing, also from a pipe and at version 4, and skipped rows need no grant. gRPC was left to `TestClosingNeedsGrantsForEveryLeg`, and no node of an earlier release took part.
