# The records of history: where they come from, their tail and their expiry

Package `historyfile` has the files, and [history-statements.md](history-statements.md) the reads. This entry has what every replica applies: package `history`, `keys/change.go`, `payment/origin.go` and `shard/history.go`.

## One record for each change

A wallet needed a second database for its statements, and that could disagree with the balances. So the rule is that a statement adds up by construction.

- **The record is made in `applyChange`,** the one function that changes a key, and its delta is the difference of the two values. Taking the delta from the command would need a rule for each kind, and has no answer for a `Put` over a balance or a `Delete`.
- A value that is no balance counts as 0. A `Put` from the lowest balance to the highest wraps. Two records would avoid that, but then one change has two records, for a case that no ledger has.
- **A step of a payment that leaves the key as it is has a record too:** the capture of a whole hold, a write-off, and a return that must wait because the key is no balance. It has its entry's version, not the key's, since a consumer that drops repeats by version would otherwise drop it. The retries of a deferred refund have none: they come every 10 s for as long as the key stays text.
- Records are numbered by a position, not by their version. One entry can have several, and a restore brings versions of other shards.
- `ParseBalance` used `strconv.ParseInt`, which allocates its error. With history every `Put` parses two values, so a short text would have cost two errors. It is now a loop, and a property test compares it with `strconv`.

## What both sides need

The log had only the digest of an idempotency key, and a `Credit` had neither its source nor an identity.

| Option | Result |
|---|---|
| Send the text and the origin only while history is on | Free while off. But a client's map, the source and the destination learn of the setting at different times, and a hold can be open for a year. Each window gives records without a counterparty |
| **Always send and store them, from protocol version 5** | A keyed write carries its key's text, and a `Credit` the source key and the identity, whatever the setting |
| Send the text instead of the digest | 16 bytes less, but six replicas would each compute a SHA-256, and the check of the archive would too |

The router adds the text, since it knows the protocol version. It is outside the fingerprint, so an old client can resend a new one's write. An old client's record has the digest.

The first 2,000 simulator seeds had five failures: a `Credit` with an origin, logged by a shard of version 4. A real node refuses a command that its map is too old for, and the simulated one did not. No earlier command had needed that in a simulated run. It does now.

## Is metadata part of the fingerprint?

| Choice | If the caller is wrong |
|---|---|
| No: the first wins | Two orders with one key and one amount: the second is answered `applied`, and nobody is paid |
| **Yes** | A retry that puts its attempt's number in the metadata gets `failed_precondition`, with the cause |

The second failure is loud and moves no money, and the docs already said that a resend with other arguments is refused. A write without metadata keeps the fingerprint of version 4.
A `Capture` and a `Void` are exempt: a hold closes once whatever its closing says, so a repeat cannot hide a second payment.

## The time

The leader appends six bytes to each entry that can get a record, and only while history is on. An entry of its own for the time, like `Stamp`, would be shared by nothing: with 2,400 shards, a shard seldom has two writes in one millisecond.
The time is the leader's clock, limited to the range that the other nodes' clocks allow. It is not forced to rise, because one fast clock would then date every later record.

## The tail

The tail is a log of 16 KiB chunks with 4 bytes of index per record: 18 bits of the key's hash, and the offset. The tail of outcomes has a hash table, whose cache miss is its largest cost ([archive-state.md](archive-state.md)).
History is written on six replicas for each read on one, so a statement scans the index instead, off the event loop. A snapshot is a copy of one struct, since everything in it only grows.

`BenchmarkHistory` applies `Add`s with 16 bytes of metadata to 128 shards, in alternating batches with history off and on. The machine had seven runnable threads for each core, so only the ratios are reliable. Three alternating runs:

| A record is hashed | ns per `Add`, off | Added by history |
|---|---|---|
| In the chunk, after it is written there | 2,265; 2,135; 2,353 | 826, 780, 850: 36% to 37% |
| **In a buffer on the stack, and then copied** | 2,129; 1,934; 1,724 | 684, 637, 568: 32% to 33% |

The wrong guess was that an append has no cache miss. The store does miss, which costs nothing until the hash loads the same bytes.
The target was 150 ns per record, and these runs do not show it. A profile has 415 ns in `recordChange`, with no part above a fifth; the rest is the entry's time, and probably the cache lines that the tail evicts. An idle machine and a whole cluster are not measured yet.
The first version also allocated once per write: a helper that set a record's value through a pointer made every caller's `Cause` escape.

## Expiry

| Option | Fault |
|---|---|
| By the records' times and the wall clock | A jump of all clocks deletes history for good, and a record from the future stays |
| **By the shard's clock, with 64 seals per retention** | Late by a 64th and by outages. A shard with history logs an `Advance` each minute |

A seal takes the upper bound of the clock's reading, and expires by the lower one. A small tail expires in memory, so an idle shard needs no file.

## The setting

The leader logs `SetHistory` before the first write that follows a new map, so a new cluster records its first write. `off` deletes everything, which makes a leader with an old map dangerous: the entry has the map's version, and apply ignores one that is not higher than the last.
The price is that if every copy of the map were rolled back and a shard were not, that shard would ignore changes until the map passed the lost version.

Turning history on or off, and the start of a restore, skip one position. Every earlier cursor is then before the start, also one that was at the very end, which would otherwise continue across the unrecorded writes.
