# K166: `clear-lost-state` accepted copies whose log had lost its tail

**Found by** an independent model-run test of recovery.

**Symptom.** Five nodes were killed and moved by copy, and the last blocks of each copy's log were zeroed. `recover clear-lost-state --all` exited with 0, and 30 of 30 acknowledged writes were lost.

**Cause.** After a crash the manifest has the log's end only as of the last new segment, so the zeros passed for unwritten blocks. The flush marker and the witnesses did notice,
but they only set the lost-state mark, which every copy has anyway. [The refusal](k121-damaged-copies.md) covered only damage that the files themselves prove.

**Fix.** Three kinds of evidence now count as damage, so the command refuses without `--accept-damage`.

| Evidence | It does not count |
|---|---|
| The log is behind the flush marker | If the marker has no sequence of the log's own start ([K197](k197-refused-copy-erased-marker.md)). A discarded first copy has advanced it, and the runbook's second copy would be refused |
| A peer has witnessed a later flush. The command [waits](k196-clear-ignored-unheard-witness.md) for the witnesses, since a cleared node ignores them | For the same reason, a node that has only lost replicas stores no new numbers |
| A block after the end of the log is zero. New segments are now filled with `0xff` | In the original directory, where a torn write may leave zeros and a power loss must need no operator. Nor until a start has [replaced](k198-zero-check-off-after-upgrade.md) the zeros of an earlier release |

| Real processes, 30 writes in the tail | Before | After |
|---|---|---|
| Zeros, after SIGTERM | Refused | Refused |
| Zeros or random bytes, same machines | 30 lost | Refused |
| Zeros, no marker | 30 lost | Refused |
| Random bytes, no marker, tails of unequal length | 7 lost | Refused |
| Random bytes, no marker, all logs cut at one idle moment | 30 lost | 30 lost |

After each refusal, a second move from the originals passed and lost nothing.

**Rejected.** Recording the log's end in the manifest every second: two more flushes, for which an append can wait, and it still misses the last second.

**Tests.** `storage/incomplete_copy_test.go` and `TestClearLostStateRefusesCopiesBehindTheirWitnesses`, with the mutants in `mutants_copies_test.go`.
`TestTransfersAfterRollbackOfAllDisks` had relied on the bug to start from old copies. It now requires the refusal, and then passes `--accept-damage`.

**Cost.** One byte in the manifest, which earlier releases ignore and clear, and the field `NodeStatus.awaits_witnesses`. A deliberate start from old copies needs the flag.
A single rolled-back node also reports `disk_damaged` until it has recovered. Beside a silent peer, the command for one node takes 3 s longer.

**Limit.** In the last row nothing on any disk records the lost flushes: the files are those of a power loss that tore one long batch on each node, and that copy must pass.
Zeros in the original directories of a majority, after a reboot, pass for the same reason. Both need a crash and then disks or copies that lose flushed data.

**Overturned in version 5.** That limit holds only if a torn write can leave arbitrary bytes. [Sector checksums](log-sector-checksums.md) remove it, and the rule for zero blocks now applies only to segments of version 1.

## Independent check of the remainder

A model-run reading checked the claim that disks which return exactly their earlier contents cannot be told from a power loss.

**The proof holds.** Take a write that only its W votes have stored, and a reboot of those machines before any other node has witnessed the flush. If their disks return to the moment before it, every byte and message is that of a power loss at that moment.
It extends to a single sector of the last batch: that is a tear which the format must accept. It does not extend to a sector of an earlier batch, since a complete later batch proves the loss.

**The stated assumption differed from it in both directions.**

| Difference | Resolution |
|---|---|
| It covered the earlier content of any flushed sector | It now names the last flush. If that is intact, every earlier loss is reported |
| It did not cover a recycled segment under the name of another, which passed unreported | [Fixed](log-sector-checksums.md#wrong-guesses) |
| It says a minority, and the proof W votes | Kept: a minority is the bound of guarantee 7, and never has W votes by default |

On real processes, five nodes were killed 0 to 1.5 s after the first had bound its directory to version 5, and lost their flush markers. With no or two corrupt tails, in either format, every acknowledged write returned without an operator.
With five, reads were `unavailable`, and `clear-lost-state` refused without `--accept-damage`.
