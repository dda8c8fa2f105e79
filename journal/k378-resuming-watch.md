# K378: `wqkv watch` does not resume after a kill, an outage or a restore

**Found by** an independent model-run test that followed the manual.

| How it shows | Cause | Fix |
|---|---|---|
| After a kill, the help's example damages its file, and stays at one cursor for good | The output ended inside a line. The next run appended to it, and `jq` stops there | If `--cursor-file` is also the output, the command removes everything after its last cursor. With `--cursor` it removes an incomplete last line, so the old example works too |
| `watch --cursor` exits if it starts during an outage | The client was opened before the retry loop | It is opened inside the loop |
| A running `watch` never learns of a restore | A client stays with its cluster | Each retry opens a new client, which refuses the old cursor. If that cannot be opened the old one continues, since it may know other nodes |

Writing whole lines is no fix: a signal, a full disk or a power loss can shorten any write.

Truncating under a running `watch` could leave a gap. So each one holds a shared lock on its output file, and truncation needs the exclusive one.

**Cost.** A resume reads up to the last 64 MiB of its file, and all of it only if those have no cursor. A retry during an outage first waits for up to one `--timeout`.

**Tests.** `TestWatchRepairsTheFileThatItContinues` cuts the file at every byte. `TestWatchWithACursorWaitsOutAnOutageAndLearnsOfARestore`. Both are in `tools/cli`.
