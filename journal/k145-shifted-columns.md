# K145: `import` stored two kinds of shifted columns

**Found by** an independent model-run test of the operator's tools, also on 6a4e5e2.

| File | Stored | Cause | Fix |
|---|---|---|---|
| Rows start with an unnamed row number, as from R's `write.table`, and the last column is empty | The account number, as the balance of key `1` | An empty extra cell in every row passed as a trailing delimiter | Refused if every row starts with a number and is also a valid row without it. A matching sum confirms the other reading |
| `700100;EUR;12,50` with `--no-header` | 50 under `700100;EUR;12` | The comma was the only delimiter that gave two columns | The delimiter is ambiguous if another one leaves the comma inside an amount |

The numbers need not count up, since a filtered table keeps its row numbers.

**Tests.** `TestUnnamedRowNumbersAreRefused`, `TestDecimalCommaIsNoDelimiterWithoutHeader`.

**Cost.** A file with numeric keys, a numeric column after the value, and a trailing delimiter in all rows but the header needs `--expect-sum`.
