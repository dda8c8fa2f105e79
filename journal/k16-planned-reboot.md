# K16: a planned reboot beside dead voters

**Found by** an independent model-run test of the documented limits. With one of three zones down and 5 replicas, SIGTERM and a reboot of one more node stopped 5 of 16 shards until `trust-disks`.

**Cause.** A rebooted disk looks like an old image, and with the two dead voters it has W votes. [Three changes of the votes and a bare shutdown record](k16-reboot-beside-dead-voters.md) had failed. The record lost a write together with `trust-disks`.

## What any fix must give up

X stops while D and E are dead, and A and B run. Its disk is imaged.

| History | Then | Must |
|---|---|---|
| 1 | X reboots | Serve with A and B. That is the goal |
| 2 | A and B are cut off, D and E return, and X commits a write with them. Later X returns from the image, beside A and B alone | Not serve with A and B |

At the end X, A and B have the same disks and messages in both. So the commit in history 2 must not happen, whatever admits X to it.
The earlier model found that for `trust-disks`. **It also holds for the flush marker,** which neither that model nor the design had: X need not reboot in history 2, and at SIGTERM it does not know whether it will.

So one of two waits is necessary: after history 1, or when all of X's witnesses fail while it is off and the dead voters return. The second needs four failures and the first two, so the second now waits. Unlike a change of the votes, it leaves the operator a way out.

## Fix

1. The last step of a graceful shutdown halts the replica, and flushes a record with the end of its log and the running voters, its witnesses. They are at least a minority in number.
2. Until it has recovered, each process on that disk flags its replies, and sends the record in its recovery queries.
3. A coordinator takes a record for *valid* unless its log names that node under another lineage after the record's position.
4. **Rule E:** the members that are not recovering, are verified, or have a valid record whose witnesses all count in this way, have the threshold. All others are silent or have replied.
5. A flagged reply is verified only beside a witness without a record that is not recovering or is verified. It is trusted only beside a trusted witness without a record, or beside all its witnesses. It is never observed.
6. `trust-disks --no-images` discards the record. The flag stays set until that is flushed.

## Proof

Let M be the minority with old disks or second processes. Call a member *current-looking* if rule E can count it. Suppose that a quorum Q passes rule E with X's record, and that P is the first commit that Q's coordinator lacks. So it has every recovery entry that was committed before P.
Q has a threshold of current-looking members. As for rule A, it has a member of P that is outside M, or that is in M and was counted in P although Q has another copy of it. Only the second case matters, and it is new only if one copy has a record. Let that member be X.

The process that wrote the record acknowledged nothing after it. If X's copy in P had ended a recovery since, that entry precedes P, has another lineage than Q's copy, and follows the record's position, since its leader's term is at least that of the position. Then the record is not valid.
An older copy than the record is superseded by the entry that its writer had. So X's copy in P has the record too, or is an unverified old disk. P counted it in one of these ways:

| In P, X was | Then Q meets P in |
|---|---|
| Unverified, under rule B or C | A member outside M, by the same sum as for a replaced process |
| Valid under rule E, or trusted with all its witnesses | X and all its witnesses. They are more than a minority, so one is outside M |
| Verified or trusted beside one witness Y without a record | Y, which Q counts as current-looking. Y's copy in P has no record, so any other current-looking copy is superseded by an earlier entry, or fenced by the operator's word |
| Trusted after `--no-images` | No such Q exists, if the word is true |
| Observed | Not allowed |

Conversely, a commit under rule E has a threshold of current-looking members, as one under rule A has. The rows above also cover a later quorum that counts another copy by its marker or by trust.
The rules apply in each table of a joint change, with that table's minority. A record with a witness that is no longer a member counts for nothing, and still withholds the marker.
A second shutdown keeps the witnesses, and moves the position only if the replica's own log does not supersede the record, which then has every entry up to the new position.

[The exhaustive model](../internal/core/quorum/restart_model_test.go) now uses the real rules, with markers and trust: 1,604,370 states at 5 replicas, and no loss.

A record that an original writes after its disk was copied needs a shutdown intent: see [K452](k452-reboot-does-not-fence.md).

## Options that failed

| Option | Why not |
|---|---|
| A record at every shutdown | After a stop of the whole cluster, every restart beside a dead node would wait |
| The marker never counts with a record | X, one witness and one returned voter would wait, which they did not before |
| The lineage check on the reply's position, as for markers | An image taken between the flush of the recovery entry and the end of the record has that entry, and would stay valid for ever. The check uses the record's position |
| The operator declares the witnesses powered off | They may have records too |
| Widen `--rebooted` | The documented procedure would then lose writes |
| Peers that are down are dead | A stop of all nodes in turn wrote records on the last three. A shutdown is now announced at once, and such a peer counts only after the recovery timeout |

## Cost and limits

One more flush at a shutdown beside dead voters, and one record of at most 210 bytes per replica. A healthy shard sends and writes nothing new. The record needs protocol version 6, so a downgrade before the raise finds none.

These still wait:

- A crash or power loss, by [the earlier proof](k16-reboot-beside-dead-voters.md#the-waits-that-are-necessary). So does a voter that dies after the shutdown or is not yet down at it: X cannot know which voters to name, and two records with different witnesses would contradict each other as above.
- Several planned reboots at once beside fewer than f dead voters. A record would end that wait, and add one for a mere restart of those processes if one more voter fails, which the margin promises to tolerate.
- A power loss of X after its recovery entry was logged and before it commits.

**New waits:** history 2, also if the witnesses that return have records themselves; and a stalled disk with a record, where a commit would need to observe it.

**Tests.** `engine/shutdown_record_test.go`, `quorum/shutdown_records_test.go`, `TestPlannedRebootBesideDeadVoters`, and `mutants_shutdown_record_test.go`.
The simulator's graceful restarts now write records. On every 40th seed it images and restores them, moves them to second machines, shuts down again and trusts, beside forced tables and upgrades. It catches four of the mutants.
On real processes all 16 shards serve 6 s after the reboot.
