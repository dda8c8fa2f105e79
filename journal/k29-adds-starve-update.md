# K29: `Add`s starve `Update`

**Found** by the measurements of [turns](update-turns.md), and reproduced by an independent model-run test. At 5,000 `Add`s/s on the key, 5 of 8 `Update`s timed out, in 2,012 attempts.

**Cause.** The leader proposed the key's other writes during a turn, so its base was obsolete before its `Put` arrived.

**Fix.** Once another write has met a turn, the key alternates: its other writes stay queued while a turn is open or due, all of them are proposed at its end, and the next turn starts when they are applied.
This covers every kind of write, credits and overwriting `Put`s included, and lapses 3 s after the last conflict. The same run then had 455 `Update`s in 455 attempts, the slowest in 40 ms, and no failed `Add`.

The memory of a conflict must outlast the queue. With rare `Add`s and a distant caller, the key is free at each request for a turn, and written during each turn.

**Test.** `TestUpdatersCommitBesideAdds`.

**Cost.** On such a key a write waits for one commit and one turn: 10 ms at most by default, and up to 900 ms beside [slow callers](k71-update-starvation.md). The first `Update` may need a second attempt.
A loop of `Get` and `Put` takes no turns, and still loses to `Add`s.
