# K143: a matching `--expect-sum` silenced the refusal of scaled amounts

**Found by** an independent model-run test of the operator's tools, also on 6a4e5e2.

**How it showed.** A balanced ledger with the title "in thousands", or with `balance_cents` and `--decimal-places 2`, was stored 1,000 or 100 times wrong with `--expect-sum 0`.

**Cause.** A matching sum overruled every doubt whose other reading has another sum. The sum 0 is the same at any scale.

**Fix.** No sum overrules a scale, as was already so for a unit column. An exception for 0 alone would have missed the likelier case: the total that the operator copies from a report is in thousands too.

**The first search for the same mistake was too narrow.** The same test then showed that a trial balance's debit total confirmed a file without its credit column, and that stray quotes can swallow rows whose balance is 0.
No sum overrules a debit and a credit column now, and only `--expect-rows` confirms such quotes.

**Tests.** `TestMatchingSumConfirmsNoScale`, `TestMatchingSumHidesNoCreditColumnOrRow`.

**Cost.** A title or column name that is wrongly taken for a scale must be edited.
