# K10: `import` stored totals and truncated files

**Found** in the documents' caveats, and shown by an independent model-run test.

The first section describes the present design. The later ones are the attempts of version 4, which kept every documented command working and so had to guess.

## Version 5: refuse what is ambiguous

**Control totals are mandatory,** unless the file is a complete export. That removed the hash-order statistics, the label rules for exports, three guesses at truncation and four patterns for text that resembles an amount.

| Question | Decision |
|---|---|
| Delete every check that a matching sum overrules, about 600 lines? | No. `--dry-run` and the question on a terminal show totals that come from the file itself, and people copy them. Those checks still refuse such a file, and name the line |
| `--allow-text` only beside integers? | For any text. A column that is all `NULL` has the sum 0 in SQL too |
| Is a file with both marks complete? | Only with the end mark on its last row, an export's syntax in every row, and hash order. Otherwise an appended total, or `12O0` typed into an export, needed no flag. JSON Lines marks its text rows with a space for that |
| Do the totals reveal every cut? | No: `500,cut/25` cut to `500,cut/2` keeps both. So a CSV file that ends in a key or text needs a line ending. `TestFileCutAtAnyByteFailsItsControlTotals` tries every byte |

A wrong digit typed into a complete export still passes. A checksum has no place in syntax that parsers ignore.

**A repeated `--overwrite`.** The proof below holds only while the two intentions share one command; `--new-run` separates them. Each shard records a run's ID and its own version at the start, and a row replaces only a key with at most that version.

| Option | Verdict |
|---|---|
| The ID is a hash of the file's bytes | A file that was saved again or sorted would be a new run. It is the sum of the rows' hashes instead. 64 bits suffice, since a collision only refuses |
| The records are keys of the system shard | No change to the store, but a backup omits that shard |
| `--new-run` resets the version unconditionally | A delayed resend would move it past a client's write. It is a compare-and-set, after an inspection |
| One ID for both flags | The usual order is `--overwrite`, a report of deleted keys, then `--recreate-deleted`. That would be a repeat, and its `--new-run` would undo writes. Each flag has its own ID |
| Drop the oldest record silently at the bound | Its repeat would undo writes. A full list makes every unknown run need `--new-run`. The bound of 4,096 costs 64 KiB per replica, and lasts 11 years of daily runs |
| Presume forgotten runs in every upgraded cluster | Each `--overwrite` would need `--new-run` for good, and scripts that always pass it have no protection. So a run from before version 5 is a stated limit |

The first run is conditional too, so it spares a write that arrives while it runs, and a row whose request ID has expired can be sent again.
A restore gives every key a new version, so it keeps only the IDs, with a start version below all keys.

**Tests.** `TestRepeatedImportUndoesNoLaterWrite`, and the schedule `TestRepeatedImportUndoesNoWriteAfterDelayedBeginAndRestarts` with its mutants. The simulator sends no import, so its seeds cover only the flag that deletions set.

## Totals

**Cause.** Among keys that are all words, a row was compared only with the sum of the rows above it. A file in the form of an export skipped the checks, and for CSV the column `escaped` sufficed.

**Fix.** The first, the last and the largest row are compared with the sum of all others, and the file is also read as sections that start with their sums.
The [check of exports](import.md#totals-added-to-an-export) is restored. It passed `All accounts`, which is on no list, so any label now counts. A row that `export` escaped is never a total.

**Tests.** `TestTotalsAmongNamesAreRefusedInAnyPosition`, `TestTotalAddedToExportIsNeverSilent`.

**That fix refused unedited exports,** as an independent model-run test found: 4 of 12 with keys such as `wallet/frank_total`, whenever the hash put that key first or last.
A path, or a namespace that the first and the last key share, now excludes a label, and a label without a word for a total must differ from the other keys or state the sum of three.
`TestExportWithSumUnderOrdinaryKeyIsAccepted` covers it. A total that is added under such a key, in hash order by chance, gets only a note. A real account `Reserve` with the sum of all others can still need `--accept-keys`.

## Truncated files

The test's report argued that a truncated file equals a shorter one. That holds only in part.

| Cut | Result |
|---|---|
| An export, inside a row | Refused. A cut in the first row, in the header, or before the `escaped` mark used to pass |
| An export, between rows | Refused with a probability that grows with the missing and the remaining rows. Rows ascend by a uniform hash, so n rows end below the fraction f of its range with probability f^n. The limit is 10^-6, and it covers released exports |
| Within the last amount, after ten or more rows with fixed decimals | Refused: only that row lacks decimals and a line ending |
| Another file, within an integer or between rows | No fix. `a,125` is a cut `a,125000` and also a complete file without a final line ending, which RFC 4180 allows and editors write |
| An export that lacks a few rows | Refused by its boundary marks. No fix for a released version's export: it has the bytes of the export of a cluster without those keys |

The first claim, that more than about 14 missing rows are refused, was false: the same test imported 2 rows of 1,000. In 100,000 simulated cuts each, with 1,000 rows left,
19% of those that lack 10 rows were refused, 58% for 14, 95% for 20 and 99.99% for 30. With 10 rows left of 30 it was 20%. The manual now says so; a higher limit would refuse more complete exports.

### Boundary marks

An end mark was first given up. As a row, other programs would read it as an account. As a field, strict readers and released versions of `import` can refuse it. As trailing white space, an editor drops it.
An independent model-run reading showed that this list was incomplete: syntax without a meaning is none of these.

| Format | Start | Last row |
|---|---|---|
| CSV | `key,value,"escaped"` | `a/1,5,""` |
| JSON Lines | `{"key":"a/2","value":"7"  }` | `{"key":"a/1","value":"5" }` |

`import` refuses a file with more start marks than end marks. A text editor keeps both, and so do sorting and appended rows; a spreadsheet or `jq` drops both, and the statistical test then applies.
A file with both marks skips that test, which had refused every export of a cluster that held the first part of an export. A `\u` escape in a field name was rejected as the mark, because `grep '"key"'` would miss that row.
A file that is cut to nothing, or to `key,value`, is a valid empty file, and `import` notes that it has no rows.

An independent model-run test found two costs. The `import` of 6a4e5e2 no longer recognizes a marked JSON Lines file as an export, so it needs `--verbatim` for a key such as `total`; its test leaves no place for a mark but inside a key or a value.
And `awk`, which is no CSV parser, sees the quotes in the last row's third cell. It also showed that `--expect-sum` switched the check off although the missing rows can add up to 0; only `--expect-rows` does now.

The first version of the new test passed without the fix: `expectRefusal` checks nothing if it gets no expected text.

**Tests.** bulk/truncation_test.go, which cuts exports at every byte.

**Cost.** A part of an export without its last row, and one complete export without marks in a million, need `--expect-rows`. A re-sorted CSV export is checked like any other file.

## A repeated `--overwrite`

**No fix for a second command.** A file sets a balance to 1,000, a client debits 400, and the same command runs again. The operator (1) repeats it, unsure that it ended, or (2) resets the balances to the file, which is the flag's purpose.
The file, the flags and the cluster are equal, and the results must be 600 and 1,000. Idempotency keys from the file's digest would make (2) report success and do nothing for a day, at one record per row.
Without the flag a repeat changes nothing. The error of an interrupted run advised the repeat without a caveat, and now names its effect.

**Within one run it was a bug,** found by reading. A row with an unknown outcome got a new request ID after a later refusal or after the ID's expiry, so it could apply twice.
It now keeps the ID, and a run that overwrites or recreates stops if the ID expires. `TestRowWithUnknownOutcomeAppliesAtMostOnce` covers the decision; the double write was not reproduced on a cluster.
