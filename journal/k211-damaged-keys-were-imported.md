# K211: `import` stored balances under damaged keys

**Found by** a model-run follow-up to [K55](k55-misread-input.md). An earlier test's generator was lost, so a new one saved seeded ledgers with ten styles of key in 57 forms, as CSV and JSON Lines, and compared the parsed rows with the ledger.

**How it showed.** Of 3,420 files, 516 passed without a message although a row differed. The forms are mostly damage on purpose, so that is no rate for real files. In each the key was wrong, never the amount, so no control total would reveal it.

| Kind | Cause | Now |
|---|---|---|
| JSON keys that are padded with spaces, `700100.0`, grouped, decomposed, `'007` or `#N/A` | Only CSV keys had these checks | Both formats have them, unless the JSON key has an escape |
| `JosÃ©`: UTF-8 read as Windows-1252, by another program or by a wrong `--encoding` | No check | Refused if the whole key converts back to UTF-8 |
| `?ukasz`: saved in an encoding that lacks the letter | No check | Refused, except for a final question mark or beside `=` |
| `NULL`, `\N` or `nan` for a missing key | No check | Refused |
| Full-width digits or letters | Checked only in amounts | Refused if the key is otherwise ASCII |
| A key that was quoted twice | No check | Refused |
| `1-2` saved as `2-Jan` | Taken for a change without a trace | Refused |

`--accept-keys` confirms each, and in a file with the form of an export they get only a note. `export` writes the same bytes as before.

**Result.** 416 of the 516 are refused, and all 1,484 files that were read correctly still are. Of 488 saved forms of ten other samples, three are newly refused: two with a full-width key, and one with decomposed JSON keys.

**Remains.**

| Files | Kind | Why |
|---|---|---|
| 22 | A spreadsheet dropped a key's leading zeros, plus sign, trailing zero or 16th digit | The file equals the correct file of other keys. The manual says so |
| 18 | An en dash for a hyphen; full-width letters beside other non-ASCII ones | Real names have both |
| 60 | JSON keys `="007"`, or with a leading `\t` | These forms protect a cell from a spreadsheet, so they occur in CSV, which refuses them. An escape counts as intended |

Another 149 files store formatted amounts under the name `value` as text, with a note, as documented.

**A rule that was narrowed before it ran.** `MATÚŠ` and `LÍŠKA` also convert to valid UTF-8, so a key must have one of the usual lead bytes too.

**Tests.** bulk/damaged_key_test.go.

**Cost.** A file with real keys of these forms needs `--accept-keys`. Validating a million JSON rows took 1.9, 1.7 and 1.8 s of CPU before, and 2.0, 2.2 and 2.1 s with all checks but the last.
