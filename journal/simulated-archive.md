# The archive in the simulator

## Problem

The archive's protocol was argued and not simulated. Its parts meet in places that no scripted schedule of one part covers: a check, a merge, a deletion and a change of leader within a few milliseconds.

## Decisions

**The production `storage.Archive` on `memfs`, not a model of it.** A power loss then falls between the write, the flush, the rename and the flush of the directory. `memfs` used to sync all directories at once, which would have let the log's flush hide a missing one in the archive.
Bit flips of the log's fault now skip archive files, which have at least 8 KiB each and would have taken most of them.

**A second store as the model of outcomes.** The key model covers `Put`, `Delete` and `Add`, but for payments it knows only phases. The second store gets the committed log without `Freeze`, `AddFile` and checks, and an unlimited retention in each `Advance`, so every field of every result is compared.
It shares the product's code for applying, so it shows only that the archive changes nothing; the key and payment models remain. An entry that the real store refuses without effect is withheld from it, once a separate rule has allowed that refusal from the simulated time and the dropped file's own records.

**A destroyed copy still counts.** The protocol cannot know of silent damage, so "a write quorum has a good copy" is false after any fault. The oracle instead keeps the nodes that saved a file and have not deleted a good copy. That needs no limit on faults, and implies that a file is lost only with the copies of a whole write quorum.
It accepts any table since the `AddFile`, because votes move without files. So the tolerance for files is not that of the newest table while `LacksCopies` is set; `TestWipingEachDiskInTurnLosesNoFile` checks that waiting for it suffices.

**No injected false positives.** A filter that is not in memory takes the same path, a read that finds nothing, and about 80% of the seeds read the disk for a check.

**Few seeds wait for a lease.** An abandoned backup keeps files for 30 s, several times a whole run. Nine runs in ten therefore accept the files of any savepoint, and the tenth waits.

## What the seeds reach

Seeds 100,000 to 111,999, of which a seventh have the production limits:

| Boundary | Events | Seeds |
|---|---|---|
| Freeze | 148,203 | 11,355 |
| Merged file | 58,367 | 7,346 |
| Merge into a run that was merged before | 28,590 | 4,198 |
| Check that read the disk; that asked a peer (reads and requests) | 7,371,496; 806,625 | 9,471; 7,519 |
| `Add` answered from a record of its check | 246,516 | 10,246 |
| `Capture`; `Void` answered so | 25,627; 17,481 | 3,315; 3,128 |
| Record of protocol version 4 found so | 90,944 | 3,630 |
| File expired; dropped | 10,945; 702 | 3,179; 431 |
| Former member deleted a listed file | 6,910 | 2,050 |
| Pinned file superseded | 3,377 | 874 |
| Stale check in the log | 482 | 12 |

A stale check needs a write that reaches a lagging member in the iteration in which it is elected, with a `Freeze` and its `AddFile` both unapplied. The first two faults for it reached that in none of 16 directed seeds.
With the offers withheld, a longer lag and a fast disk, 89 of 160 do.

## What the oracles found

No wrong answer and no lost file.

| Seen | Cause | Result |
|---|---|---|
| A keeper deleted a file of a backup's savepoint, in 4 of 40,000 seeds and 1 of 320 directed ones | An export leased the savepoint first, which ended its pin, and a merge ended before the backup's lease. The backup would have started again | Fixed: a savepoint pins its files for its first 30 s |
| The same, in 1 of each | The keeper was already deleting an orphan that another builder then added under the same name | The oracle was wrong. Files are named by content, so one can return |
| An `AddFile` without a quorum, 2 of 2,000 | A crash interrupted a save after its rename, and the next process listed the file | The oracle was wrong |
| The same, 1 of 20,000 | An injected disk error failed a deletion. The node verified the copy that remained, and reported it for the next task | The oracle was wrong: it counted the attempt as a deletion |
| A lone write quorum completed no write with `first_sent_at`, 1 of 20,000 | Its shard was at protocol version 5 and its map still at 4 | The requirement was wrong. It now needs the new map |
| Files left on a node, or missing from a member, in 1 seed of 25 | Forced tables omit intended members, which keep their files, and add others, which count as substitutes | As designed |
| A slow state copy never ended | The entries of tiny files exceeded that scenario's backlog of 5 KiB | It keeps the production limits |

## Sensitivity

Seeds of the directed test that fail under each mutant of `mutants_simulated_archive_test.go`:

| Mutant | Oracle | Seeds |
|---|---|---|
| A check skips the frozen tail; a missing filter means absent; unreadable means absent | Outcomes | 14, 16 and 11 of 16 |
| Apply accepts a stale check; a drop keeps the horizon; the retention ends at the seal | Outcomes | 5, 16 and 16 of 16 |
| `AddFile` on one report; unlisted files deleted at start; a former member deletes at once | Files | 16, 7 and 16 of 16 |
| `LacksCopies` is never set | Files | 9 of 12 |
| A pinned file is deleted; a view omits the frozen records | Backups | 16 and 14 of 16 |
| Old files are not fetched; superseded files stay | Convergence | 12 and 6 of 16 |

The former member's mutant survived random drains and partitions: the other members nearly always have the files. It needed a fault that lets only a minimal quorum save them.

## Tests that depended on luck

Each change of a schedule moves all seeds. Three pinned seeds caught the mutant of a trusted voter, as about 1 trust seed in 100 did; the pinned seed of K203 had already stopped catching its mutant.

| Mutant | Before | With a directed scenario |
|---|---|---|
| A trusted voter is observed | 3 of 300 | 4 of 24 without other faults; 24 of 24 once the stalled node gets no entries, which had superseded the old machines from its memory |
| A minority is a read quorum | Not measured | 11 of 24; none with six replicas, whose minority is too small |
| A settlement lacks its snapshot number | 6 of 40 | 22 of 40 |
| A transfer is debited on a stalled link | 10 of 30 | 28 of 30 |

Twelve further seeds of each overload at ten times saturation gave a worst second of 90% to 97% on one key, against a limit of 90%, and one takeover among the transfers to one account. That takeover is not explained.
Those two cases briefly took the median of three seeds. A second reader found that weaker, since it forgives one bad seed, so they are back at one seed that must meet every limit.
