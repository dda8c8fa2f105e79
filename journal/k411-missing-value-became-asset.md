# K411: `NULL` and `nan` in the asset column become assets

**Found by** an independent model-run test of the operator's commands.

**How it shows.** The import succeeds with accounts of the assets `NULL` and `nan`, which cannot be deleted and can pay no other account. The JSON value `false` gives the asset `false`.

**Cause.** An asset was checked only for its characters.

**Options.** Refusing those names everywhere would keep an export of such accounts from being imported again.

**Fix.** The import refuses a word that marks a missing value, with its line. As for keys, a complete export and `--verbatim` skip that check. A JSON Boolean is always refused.

**Cost.** One match for each distinct asset.

**Test.** `TestAccountsAreReadOnlyWhereTheyAreMeant`.
