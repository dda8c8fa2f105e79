# K380: a JSON page exceeds 4 MiB, and a JSON `Watch` ignores its headers

**Found by** independent model-run tests of the clients and of users' reports.

**How it shows.** Keys with quotes gave a `Scan` page of 6.3 MB, and control characters a `ListChanges` page of 9.4 MB. A JSON `Watch` refused gzip, and outlived its `Connect-Timeout-Ms`.

**Cause.** The router limits a page by its binary size, and an escaped character takes six bytes. `Watch` as JSON lines bypasses the library that obeys those headers.

| Option | Result |
|---|---|
| A sixth of the page size for everyone | Ordinary scans need six times the calls |
| Shorter escapes | Control characters have none |
| **Measure a JSON page, and shorten it** (chosen) | Both pages have 3.8 MB |

**Fix.** A `Scan` page is cut at a key's hash. Only the shard can make a cursor of `ListChanges`, so that page is read again with the count that fits. The response budget is charged the JSON size.
A response of `Watch` ends at 256 KiB of binary changes, as a page of `ListHolds` does, so neither needs this. `Watch` now decompresses its request within the limit, and parses the timeout.

**Cost.** One pass over the texts of a JSON page, and a second read for an oversized statement.

**Tests.** `json_page_test.go` and `TestWatchLinesObeyTheRequestHeaders` in `frontend/dataapi`.
