# K351: on slow links a tail never becomes a file

**Found by** an independent model-run test of the journal's caveats.

**How it showed.** With 1.5 Mbit/s on every node, a history tail of 8 MiB was built and not added within 130 s. Its shard would refuse writes once the next tail was full.

**Causes.**

- A task ended after at most 32 s, whatever its fetches had received.
- The fetches outlived their task, and kept their file busy. The next builder made the same file and could not save it, so every later task failed at once.

**Options.**

| Option | Verdict |
|---|---|
| No limit on the doubling of the timeout | After a long fault, the next failure would cost as long again |
| Only restart the timeout at each progress | Four members share the builder's link, so the file would need 180 s. A builder with a very slow link would keep its task for hours |
| Only a write quorum fetches at first | Still 90 s, and as much again for the others |
| Every member always builds | Five times the CPU time for every file |
| A local build supplies the remaining bytes of the running fetch | Tried, together with the reports of progress. It passed the scripted tests and **failed on real processes**: the saturated builder was judged slow, which ended the first task, and the second cause stopped all others |
| **A local build cancels a slow fetch, and progress restarts the timeout** | Chosen |

**Fix.**

- Every member has a tail's records, and a build is deterministic. So a member whose fetch has run for half of the first timeout, and would need as long again, builds the file. If the name is the same, it cancels the fetch and saves its build. A merge does the same if the member has its inputs. This needs no new message, so it also works at version 5.
- A builder likewise replaces its own fetch for an earlier task. Another member cancels such a fetch once it stops receiving, so a source with a stalled disk costs one timeout, and not 10 s.
- A member keeps its copy of a tail's file while the next task builds that tail again. At 400 kbit/s the verdicts and the leader changed every few seconds, and each new task made the members delete the copies of the last.
- From version 6 a report has the bytes that a slow fetch has received, sampled every 500 ms. The timeout restarts whenever the members' sum exceeds its maximum, so fetches that fail repeatedly cannot keep a task.

The same tail became a file after 5 to 7 s, and at 400 kbit/s after 5 to 14 s, at version 5 as at version 6.

**Cost.** Nothing for a fetch of under 500 ms, but one goroutine and one channel. On slow links each member spends the CPU time of a build, within the node's limit on builds. A report with a slow fetch has about 20 more bytes.

**Limits.** The first task of a builder that is judged slow still ends, since another is usually faster. Below version 6, a task that needs the fetch of a member that cannot build the same file still has its fixed timeout.
With two of five nodes on `cc1d362a`, which never build in place of a fetch, one of two runs at 400 kbit/s had no file after 44 s.

**Tests.** `files_slow_links_test.go` in package `engine`, `TestCancellationEndsFetchFromStalledPeer`, the simulator's `TestTailsBecomeFilesOnSlowLinks`, and `mutants_tasks_test.go`.
