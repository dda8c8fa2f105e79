# K301: a truncated archive file counted as a copy

**Found by** an independent model-run review of the design, and then shown on real processes.

**Symptom.** Three of five nodes restarted with four history files of 0 bytes. `wqkv status --check --without` approved the loss of the other two nodes, and statements then failed for good.

**Cause.** A start took each valid name in the directory for an intact file, and the periodic check compared only names. The scrub needs 2.3 days per TB.

**Fix.** A start opens each file and reads its size, in eight concurrent jobs of 4,096 files. The inventory compares that size with the descriptor in one place, whichever of the two arrives first.
A file that differs or cannot be opened is damaged, and so is verified and fetched again. Reading a block of each file was rejected: with direct I/O that is 30 s for 300,000 files, and it proves little.
Wrong content of the right size is still found only by a read or by the scrub.

**The same code took time in proportion to all files.** Every 5 s it sorted all keys under the archive's mutex and listed the directory: 1.2 s and 225 MiB for 300,000 files.
It now opens the next 4,096 files, which also finds a truncation or a change of permissions while the node runs. It opens all only after another program has changed the directory's entries.
The search for files to delete walked all unlisted ones in each step of the event loop, and now examines 256 of a rotating queue.

**Cost.** One `open` and one `stat` for each file at a start, during which the node builds and fetches no file.
These are single runs of five nodes on three CPUs of an overloaded machine, with a warm cache and 300,000 empty files of an unknown shard on one node:

| | Before | After |
|---|---|---|
| Restart until `/startupz`, without those files | 0.2 and 0.3 s | 0.6 s |
| The same with them | 4.2 s | 5.7 s; 9.7 s with one job at a time |
| CPU use of the idle node with them | 31% of a core | 6%, against 4% without them |

**Tests.** `TestTruncatedFileIsNoCopy`, the simulator's `TestTruncatingEachArchiveInTurnLosesNoFile`, and `TestChangedFilesAreFoundInBoundedSteps`.
