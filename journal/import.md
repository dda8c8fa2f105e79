# An import that cannot store wrong money

## Problem

Commit 2b31e5e exited with 0 on five kinds of input and stored wrong balances:

| Input | Stored |
|---|---|
| `b,1,234.56,` under `account,balance,note` | 100 for 123,456: the extra cell was empty, and so was taken for padding |
| `Total:,198`, `TRAILER,2` | Two more accounts: only five exact words were known |
| Both `value` and `balance` | The first name of the list won |
| A rerun after an account was spent and deleted | The account again, with its opening balance |
| A quoted CRLF with `--verbatim` | LF: encoding/csv drops the CR |

Looking for more of each kind found: a missing cell that moves a later column into the balance, rows above the header,
two stray quotes that swallow the rows between them, and the JSON number `1.234` read as 1234 under `--decimal-separator ,`.

## Rows

Requiring the header's cell count on every row was the first idea. It refuses files that people do write (a trailing comma on
data rows only, an omitted last note), and still passes `b,1,234.56` under three columns. So there are two classes.
A row that is damaged on any reading is refused. A row with two plausible readings is refused unless `--expect-sum` matches,
because the two readings have different sums. That gave the ambiguous cases a way out without a flag that turns checks off.

A list of labels never covers every language, so a first or last row is also tested by arithmetic. "Its value is the sum of the others"
alone refuses `a,1 b,2 c,3`; the key must also differ in style (digits, case) from all the others. A subtotal with an unknown label
in mid-file is still missed, except by `--expect-sum`.

Validating 2 million rows, old and new alternately on a busy machine: 1.40 and 1.51 s before, 2.40 and 2.28 s after.

Three samples in 141 saved forms gave no silent misread. Lone carriage returns were refused and are now read. `1.250E+03` stays refused:
it cannot be told from a rounded amount. The messages for `300-` and full-width digits blamed digit grouping, and now name the cause.

## Reruns

| Option | Why not |
|---|---|
| Request IDs derived from the file | They expire after 10 minutes |
| Progress in a local file or in the system shard | After a crash, the last 16,384 rows in flight are ambiguous: absent means unwritten, or written and deleted |
| Per shard, the set of row numbers applied for a file's digest | Exact for one file, but a corrected or re-sorted file is a new import, and that is the usual rerun |
| The hashes of all imported keys | 8 bytes and more for each of 40 million keys |
| **A flag in the version word, and a tombstone when a flagged key is deleted** | Chosen: no cost for live keys, and independent of the file |

Only the last was built. Its price is that reopening a closed account by import needs `--recreate-deleted`.

## An interrupted restore

The restore's state was a key in the system shard, which no data shard reads, so a partial restore served a part of the money.
A flag in the cluster map would leave a node with an old map serving. The state is now in each shard's own store, behind its log.
That also replaced the scan and comparison on resume, since no client can have written, and it stops a second, slower run of the
same restore from recreating a key after the first run has finished.

## Total rows and signs

Commit 8f30b3f stored `Total Assets` and `Total Liabilities` as accounts: neither was on the list of labels, and neither alone
was the sum of the others. It also ignored a DR/CR column, with a note. Both checks trusted that the file holds only signed accounts.

| Option | Result |
|---|---|
| More labels | Never complete; kept only as one trait among others |
| Refuse every unused column, or every mix of key shapes | Closes the kind, and refuses most real files: a `name` column, hexadecimal keys |
| Let `--expect-sum` settle every doubt | Wrong: assets and liabilities cancel, and a source's total is often that of the unsigned column |
| **Traits of a key, with position and arithmetic; the cardinality of a column** | Chosen |

A key is unlike the others if a minority has one of its traits (no digit, a space, only words, a capitalized word). It is suspect
at the end of the file, or if it states its section's sum. A column is suspect if it splits unsigned amounts into two or three classes,
in any language. The price is a false alarm for a last account `fees`, or for `open`/`closed`; one flag answers each.
Still missed: a total with an unknown label among accounts that are names too, if it is not the sum of three or more rows above it.

Accepting the dash as zero opened two holes, which are closed: the `debit` of a debit and credit pair became readable alone, and a
row of dashes became the account `-`. That row was the one silent misread in 161 saved forms of three samples; 26 forms of a config file gave none.

Validating 2 million rows of four columns, alternately on a busy machine: 2.13 and 2.14 s before, 3.16 and 3.48 s after.

## Totals in JSON Lines

Version 5 [requires control totals](k10-totals-and-truncated-imports.md#version-5-refuse-what-is-ambiguous), and knows an export only by its marks. That replaces this section and the next.

A file with only `key` and `value` was taken for an export, so its total row became an account. Released exports have no marker, and must import as they are.
The check is now skipped only if every row has an export's syntax and the keys ascend by hash. A file of n rows in that syntax has that order by chance once in n! cases,
and is then what an export of those rows would be.

## Totals added to an export

This was reverted with the [speed work](reverted-speed-work.md), and later [restored and extended](k10-totals-and-truncated-imports.md).

That left two silent cases, which `TestTotalAddedToExportIsNeverSilent` reproduces. Two accounts and a total are in hash order once in six files, and an export with an added row once in n.
Any CSV file with the column `escaped` skipped the checks, so an export that gained a row `Total Assets` in a spreadsheet stored it. No value was ever misread: the match only disables checks.

A file in that order has the same bytes as the export of a cluster with those keys, so no reader can be right for both.

| Option | Verdict |
|---|---|
| Check exports like other files | Refuses real exports, such as one with a date among balances |
| A checksum in new exports | Changes a format that other programs read, and released exports still have none |
| Both formats need the hash order, a match lowers a doubt to a note, and a named total at either end is refused | Chosen. A real export is refused only if such a key has exactly the sum of the others and the lowest or highest hash |

## Deletions during a run

A key got its flag only when the run reached its row. So a client could delete an existing key while the run was interrupted, or merely slow, and `--create-absent` gave it the file's balance again.
This was found by reading, and `TestRepeatOfInterruptedImportCreatesNoDeletedKey` reproduces it.

| Option | Verdict |
|---|---|
| An idempotency key for each row, now that those are kept without limit | The row that matters was never sent, so it has no outcome. It would also cost a record for each of 40 million rows |
| Flag all of the file's keys in a first pass | That pass can be interrupted too |
| Record the version of the last deletion without a tombstone, and refuse missing keys if it follows the run's start | Safe, but one deleted session key makes the import impossible to finish safely |
| A tombstone for every deletion, always | Short-lived keys would fill the memory |
| **A tombstone for every deletion while a run is unfinished** | Chosen |

An abandoned run must not cost memory for good, so a shard adds at most 65,536 such tombstones (1.2 MB) after a run begins. It then forgets the run, which gives the third option's refusal.
A row names its run's start version, so forgetting is the safe direction everywhere: a backup need not carry the state, and a delayed row of a replaced run is refused.
