# Idempotency keys

A provider's idempotency key was refused, and 11 minutes after a crash nobody could learn whether a debit had happened. The target was
24 hours of retention at under 56 bytes per key and replica.

## What is stored

The client sends 128 bits of the key's SHA-256 in the request ID's field, so commands, logs and the router's handling do not change.
The hash is cryptographic because a third party may choose the key.

| Field | Bytes | Why |
|---|---|---|
| Identity | 12 | With 8, the 432 million daily keys of a 5,000/s merchant would collide once in 200 days, and refuse a payment |
| Routing hash | 8 | A restore into another shard count needs it |
| Fingerprint | 4 | Other arguments are an error |
| Generation, size, reason | 4 | |
| Version, balance | 2 to 19 | The first outcome |

## The table

| Option | Verdict |
|---|---|
| A Go map | Not built: over 56 bytes with its load factor, and no cheap snapshot |
| One table per generation, dropped whole | A key has no timestamp, so each new write would probe all 64 |
| The outcome table's segments | They grow by a quarter and have 512-byte filters: about 1.3 times the records, or 55 bytes after a restore, by calculation |
| One linear hash table of 2 KiB segments that grow by one size class, with 128-byte filters, swept by generation | Chosen |

Heap per key with 128 shards, by `go test ./internal/kv -run '^$' -bench IdempotencyKeys -benchtime 1x -idempotency-keys N`, one run each:

| Keys | 4-byte versions, balances of 5 million | After a restore: 8-byte versions, balances of 500 billion |
|---|---|---|
| 5 million | 41.1 | 48.1 |
| 100 million | 41.3 | 48.3 |

The price is a copy of the segment on about every sixth insertion. In a profile at 5 million keys, insertion and lookup were two thirds of
the time of applying a write, mostly cache misses. Writes with a request ID never touch the table.

### One table for both

The outcome table is a linear hash table with filters too. Each table was given the other's segment layout, in three alternating runs on a busy machine:

| Change | Before | After |
|---|---|---|
| Idempotency keys in 4 KiB segments that grow by a quarter (`BenchmarkIdempotencyKeys`, 2 million) | 41.3 and 48.1 bytes per key | 46.3 and 53.4, at about the same speed |
| Outcomes in 1 KiB segments with an inline filter that grow by a size class (`BenchmarkNode/add-prefetched`) | 1,086, 908, 1,001 ns | 1,369, 1,461, 1,390 ns |

So they stay apart, and share only addressing and filter bits. A type parameter for each difference (record framing, filter, growth, expiry) would leave little else in common, and was not built.
The inline array of a delivery's first waiter was deleted without a measurement: it saved one small allocation in a transfer of three log entries.

## Time

Expiry *forgets* a key, so an early expiry applies a payment twice, where an early expiry of a request ID only refuses one. Wall clocks were
therefore ruled out. Leaders log their elapsed monotonic time instead, and the store keeps the sum.

- Restarting the leader's measurement whenever its last entry is applied would lose a tick per entry, by calculation up to 20% under steady holds.
  A leader keeps one offset for its whole term.
- Stamping a record with the current clock is wrong, because the clock stands still in an idle shard and then jumps. A record's age starts at
  the *next* entry. The mutant `hold_timeout_starts_at_old_clock` is that shortcut.
- An entry per second would have kept every shard busy for a day after its last key. The interval is a quarter of the time to the next deadline, from 50 ms to a minute.
- Restarting the sweep at each expiry could starve the far end of a large table, so a sweep finishes first. Splits and merges drop expired records too.

`Resolve` must know whether a missing record may have been forgotten. Comparing the first send with the node's clock would misjudge a delayed entry, and would
say `expired` in a cluster that has forgotten nothing. The store instead keeps the wall time up to which it has dropped records.
