# K55: `import` and the JSON API stored misread input

**Found** by independent model-run tests of backups and of malformed input: nine files and two requests succeeded with a wrong key or amount. Each differed from a refused one in a cell or in column order.

| Kind | Cause | Fix |
|---|---|---|
| 700 JPY as 70,000, beside VES or BTC | One code that x/text lacks ended the check. Its digits are also those of CLDR, not of ISO 4217 | The ISO table of bojanz/currency. Recognized cells or the name make a currency column, and an unknown currency beside another one is a conflict |
| Debits as positive, beside one `n/a` | Every cell had to be a code | Both sides of one notation, or two dominant values, decide. Placeholders no longer hide a credit column either |
| Rows swallowed by two stray quotes | Only the inside of the cell was compared with a row | Its first and last lines are joined with the cells around it |
| `1,234` as the amount 1, or as the key `234` | The key column was exempt, and a suffix ended the match | `splitFinder` covers the key, earlier columns, sign and currency suffixes, and Indian grouping |
| "in EUR thousand" | A list of plurals | Scale words, abbreviations next to a currency, and notations; in the title, the value column's name or a unit column |
| A soft hyphen in a key | Three characters were listed | Unicode's format and default-ignorable classes, also in JSON Lines. Joiners stay valid in scripts that need them |
| `jos\xe9` with `--encoding utf-8` | The decoder wrote U+FFFD, which only CSV refused, and not with `--verbatim` | Both readers refuse it |
| `"value": "1e10"` | The pattern lacked exponents, and line breaks before the end | Added |
| `"delta": 12e` | protojson accepts it | The codec validates the syntax of every JSON request |

The sum row added to an export is in [K10](k10-totals-and-truncated-imports.md).

**A first version refused ordinary files.** Of 1,500 generated files with 3 to 100 rows, and columns such as country, tier and note, it refused 59 that the release imports.
It took any debit code with any credit code for a sign (the countries AF and CR), and counted placeholders as empty cells. With codes paired by notation, 2 remain:
a status with two values and one outlier, and a first balance that happens to be the sum of the other four. Both versions refuse another 219 of them.

Four samples in 210 saved forms gave one more kind: under `value`, `Infinity` and a number after a word were stored as text among integers, with only a note. After a currency, a sign or a word such as "approx." it is now refused.

**The fix stored files that the release refuses.** Each exception for ordinary files had been checked only for false refusals. An independent model-run test found the first two kinds, and a comparison with the release the others.

| Kind | Cause | Fix |
|---|---|---|
| "(Thousands) December" | Any capitalized word after a scale made a proper name | Only a singular, one space and such a word do |
| Signs D, C, S and H in one column | Codes had to be of one notation | Several codes of any notation decide, with few other cells |
| Signs in a column `cur` | The name excluded a sign | Only the cells do |
| ITL beside DEM | The ISO table lacks withdrawn codes | x/text recognizes the column |
| `1234,5678` with a decimal comma | Excess decimals excluded a split | Any count of them matches |

Of 1,050 generated misreads of seven kinds, none now passes that the release refuses; 43 pass both, and the release passes 92. Of 150 ordinary files, 3 are newly refused, for a column with two dominant values.
Both versions also stored `Saldo (TEUR)`, because names were compared in lower case, and any scaled JSON field name. `listNameDoubts` now serves both formats (bulk/scale_test.go).

**Tests.** bulk/misread_test.go, with every order of three columns, and `TestMalformedNumbersAreRefused`.

**Cost.** One more dependency, and a second pass over each JSON request. The checks remain heuristics: a scale in an unlisted language passes, and only `--expect-sum` is exact.
