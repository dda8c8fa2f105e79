# K370: a slow consumer is disconnected before its first cursor

**Found by** an independent model-run test of history.

**How it shows.** A JSON consumer reads a backlog at 100 changes/s. The server closed its stream after 11,000 to 17,000 changes and no cursor, so it never advanced. gRPC consumers got `internal`, which the manual does not list.

**Cause.** Cursors followed the server's clock, and its first second fills megabytes of buffers. One response had up to 2 MB, and 30 s for all of it.

| Option | Result |
|---|---|
| Only time out on a lack of progress | Not enough. A kernel opens its window in steps of 64 KiB, and grpcio in larger ones, so a slow reader looks like a stalled one for minutes |
| Never close a stream of a live peer | An unread stream keeps its slot and its memory for good |
| A cursor after each page | A page has 4,000 changes, which is an hour at one a second |
| Small pages at first | A page from a file costs a pass over that file, however small it is |
| A fixed small spacing | It limits a consumer that has a cost for each response |
| **Cursors inside a page, at a growing spacing** (chosen) | A broken stream costs at most about half of what was read on it |

**Fix.** From version 6 a page has the point after each change. Within a snapshot the router computes the next hash itself. The spacing doubles from 4 to 1,024 changes, and is later a sixteenth of the stream so far, within 256 KiB.
The cursor's format is the same. The timeout applies to each 64 KiB, and `TCP_NOTSENT_LOWAT` makes the kernel report that progress. An aborted `Watch` is reset with `ENHANCE_YOUR_CALM`, which gRPC libraries report as `resource_exhausted`.
Trailers cannot end it, because the stream may be inside a message.

One run of 100 s on a backlog of 200,000, in which each consumer kept only the changes before its last cursor:

| Changes/s | grpcio 1.51: read, kept, broken streams | JSON: the same |
|---|---|---|
| 1 | 93, 88, 1 | 99, 60, 0 |
| 10 | 956, 564, 2 | 980, 568, 1 |
| 100 | 9,815, 7,156, 2 | 9,212, 9,212, 0 |
| 1,000 | 96,751, 96,751, 1 | 93,274, 93,274, 0 |

**Cost.** About 11 bytes for each change between a node and the router. The catch-up on 1.5 million changes of 16 shards, in five alternating runs on three cores of a busy machine, in thousands of changes/s:

| | Before: median (range) | After |
|---|---|---|
| Go client | 1,528 (1,409 to 1,723) | 1,505 (1,115 to 2,141) |
| gRPC, through a proxy | 674 (510 to 825) | 747 (528 to 886) |
| JSON, through a proxy | 969 (863 to 1,117) | 839 (536 to 1,099) |

JSON was slower in all five pairs, probably because of the smaller writes. A first version decoded each page into a buffer of its own, and the Go client then reached 51 to 93% of its old speed in three pairs.

**Remainder.** A steady consumer can still lose its stream, as the table shows, and must reconnect. Below version 6 a cursor follows only a whole page.

**Tests.** `watch_batch_test.go` in `router`, `points_test.go` in `core/feed`, `watch_stream_linux_test.go` in `frontend/port`, and `mutants_feed_consumer_test.go`. The simulator's consumer checks each point.
