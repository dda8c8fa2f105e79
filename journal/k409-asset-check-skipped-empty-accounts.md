# K409: `import --asset` accepts a row of another currency whose balance is 0

**Found by** an independent model-run test of the operator's commands.

**How it shows.** With `--asset USD`, the row `bob,0,EUR` becomes a USD account, for good. A file whose balances are all 0 is refused, although all its currencies are USD.

**Cause.** The check used the profile of unused columns, which was built for signs and scales, and so leaves out rows with a zero amount.

**Options.** Counting those rows in the same categories would change the detection of signs and of debit and credit columns.

**Fix.** The profile keeps their cells apart, and the check of `--asset` reads both sets.

**Cost.** At most 200 more cells of 64 bytes for each of 256 columns.

**Test.** `TestAccountsAreReadOnlyWhereTheyAreMeant`.
