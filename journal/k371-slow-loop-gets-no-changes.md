# K371: a `Watch` with a slow loop gets cursors and no changes

**Found by** an independent model-run test of the clients.

**How it shows.** The body of a loop over the Go client's `Watch` takes 1.1 s. It received 0 of 20 changes in 55 responses, and no error.

**Cause.** After such a delivery a cursor is due again, and a due cursor left after one event. Each poll added more results than that, so the pages waited behind up to 1,024 results of probes.

| Option | Result |
|---|---|
| Count the cursor's second from the end of the delivery | It ends the starvation. But the consumer still spends a delivery on the first result that arrives, and every second one on a cursor alone |
| **Handle all results that have arrived, and gather after a slow delivery** (chosen) | 20 of 20 changes in 13 responses |

**Fix.** After a delivery of 50 ms or more, the next one waits for half that time, and at most 500 ms, unless it is full. That leaves time for a poll and its reads.

**The shared window.** A stalled `Watch` of many shards also kept the 32 MiB that a router's calls share. A page in that pool is now discarded after 1 s, and read again later.
Each discarded page lowers what the call may borrow, and each page that it takes promptly raises that, so a slow consumer does not repeat the waste.

**Cost.** The delay above, for slow consumers only, and one timer for each borrowed page.

**Tests.** `TestDueCursorWaitsForTheResultsThatHaveArrived` and `TestStalledWatchReturnsThePool` in `router`. The mutant `due_cursor_overtakes_results`.
