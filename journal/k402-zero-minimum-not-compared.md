# K402: `min_balance: 0` is in no fingerprint

**Found by** an independent model-run test of the clients' interfaces, and by one of payments.

**How it shows.** A payment without `min_balance` takes an account to -5. Another with the same identity and `min_balance: 0` is answered `applied`, and so is its `Resolve`. In the other order, the unbounded payment gets the first one's rejection. Both should get `failed_precondition`.

**Cause.** Protocol version 5 encodes 0 like none, since they are equal for a plain key. Accounts made them differ. The flag that tells them apart was left out of the fingerprint, so that stored ones stayed valid.

| Option | Result |
|---|---|
| Hash the flag from version 6 | Refuses a true resend of a version 5 payment, and any resend that moves between an old client and a new one |
| Hash it if the first key is an account now | The key may have become an account since the first attempt |
| Try both fingerprints | Accepts everything, as before |
| **Mark the stored fingerprint, only for an account** (chosen) | |

**Fix.** The digest is unchanged. If the first key is an account when the payment is executed, the stored fingerprint is XORed with 1 for no minimum, or with 2 for 0.
A request matches a record without a mark, or with its own. So the records of version 5 and of plain keys match both forms, and only version 6 has accounts.

A client or proxy of `cc1d362a` cannot say which form its caller used. The node already gives its payments the bound 0, and now also sets `FlagPresumedMinimum`, in a `Resolve` too. Such a request leaves no mark and matches both.

**Cost.** A few comparisons for each payment, and no further hash or stored byte. Other arguments go unnoticed with probability 3/2^64 at worst, instead of 1/2^64.

**Remainder.** Through an old client, the two forms still count as one payment. A node that has not yet learned of the raise to version 6 takes such a request for an explicit 0, so at worst a resend gets `failed_precondition`.

**Tests.** `TestZeroMinimumIsAnArgumentOnlyForAnAccount` has all pairs of forms, also across a conversion and a reload. `TestZeroMinimumIsPresumedOnlyForASenderOfVersion5` and `mutants_zero_minimum_test.go`.
