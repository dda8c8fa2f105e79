# K4: the list of transfers in doubt existed only in one command's output

**Found by** an independent model-run reproduction of a documented limit.

**How it showed.** After `recover reset-links`, no command, event or log named a written-off transfer of 7,654,321. Repeating the runbook's `> in-doubt.txt` erased the only list.

**Cause.** The write-off kept only the outcome `expired`, without the keys and the amount.

**Fix.** At protocol version 4 the reset carries a flag, with which the shard keeps these transfers. Every later run lists them, until one with `--acknowledge`, which removes exactly those that it has printed.
A file written by the command would be lost with its machine, and a log line can be dropped or rotated. A reset at an earlier protocol version, or by an earlier command, still keeps no list.

**Test.** `TestWrittenOffTransferIsListedUntilAcknowledged`.

**Cost.** One checkpoint section. Until it is acknowledged, a transfer keeps its two keys and 56 bytes, less than it had in transit.
