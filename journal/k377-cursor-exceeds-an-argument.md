# K377: `wqkv watch` cannot take the cursor of a large cluster

**Found by** an independent model-run test of history.

**How it shows.** During a snapshot of 6,000 shards the cursor has 136,046 characters, and Linux allows 131,072 bytes in one argument.

**Cause.** The command read a cursor only from a flag. By arithmetic, the 1 MiB of a gRPC or JSON request had the same fault from about 45,000 shards.

| Option | Result |
|---|---|
| Omit the snapshot's hash where it is 0 | It moves the limit to 8,200 shards, and needs a second format |
| **`--cursor-file`** (chosen) | Any size, and stored cursors stay as they are |

**Fix.** The file has a cursor, or output of `watch`, whose last cursor counts. It may be a pipe. A request of `Watch` may have 3 MiB, which covers 65,536 shards.

**Cost.** None for other calls.

**Tests.** `TestCursorFileTakesTheLargestCursor` in `tools/cli`, and `TestWatchLinesObeyTheRequestHeaders` in `frontend/dataapi`.
