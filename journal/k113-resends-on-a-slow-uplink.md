# K113: resends saturate a client's slow uplink

**Found** by an independent model-run test of the clients. With `Put`s of 30 KB at 48% of 20 Mbit/s, 80 to 92% still failed long after a pause of 1 s. An import of 18 MB at 10 Mbit/s failed after sending 99 MB.

**Cause.** The router copies an overdue write to other replicas, over the same uplink, which makes more writes overdue. A client that was patched to omit the copies had no failures.

An import also kept 16 MiB in flight, which such a link cannot send within a timeout.

**Fix.**

- Copies of writes over 512 bytes share a budget of 1 MiB per router. It gains a tenth of each such write, 32 KiB per second, and twice each copy that found a new leader,
  gave the result or was answered within 40 ms. So a fast link is not limited. A copy is free while the leader has no connection.
- An import or restore starts with 128 KiB in flight, doubles that per round trip, and halves it while writes take a second longer than the fastest.

In one run each, none of the `Put`s of the last 15 s failed, with 54 MB sent for 48 MB, and the import took 24 s and 28 MB.

**Tests.** `TestOnlySlowlyAnsweredCopiesUseUpTheBudget`, `TestLargeWriteFindsANewLeaderWithAnEmptyBudget`, `TestByteWindowFollowsTheUplinkAndNotTheDistance`.

**Cost.** With an empty budget, the largest write waits up to 2 s for each copy. An import needs up to seven round trips to reach its full window.
