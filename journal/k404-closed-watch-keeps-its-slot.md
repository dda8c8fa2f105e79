# K404: a closed JSON `Watch` keeps its slot

**Found by** an independent model-run test of the clients.

**How it shows.** One consumer opens a `Watch` on HTTP/1.1, reads a line and closes it, in a loop. 84 of 100 calls got `resource_exhausted`.

**Cause.** The fix of [K379](k379-half-closed-requests.md) detaches each JSON call from the end of its connection's input. A closed stream then lasted until the write of a later cursor failed.

| Option | Result |
|---|---|
| End a `Watch` with its input | K379 returns for a consumer that only shuts down its sending side. The server cannot tell the two apart without a write |
| **Such a stream continues, but gives its slot to any new one** (chosen) | No call of 100 is refused |

**Fix.** A full server ends one stream whose input has ended, with `resource_exhausted`. It skips a stream that is in a write, which would keep its memory.

**Cost.** A mutex for each response. A half-closed consumer is the first to lose its stream on a full server.

**Test.** `TestHalfClosedWatchRunsUntilItsSlotIsNeeded` in `frontend/dataapi`.
