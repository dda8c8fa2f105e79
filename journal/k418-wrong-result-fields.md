# K418: wrong fields in the results of accounts and payments

**Found** by two independent model-run tests, one of payments and one of the clients. No balance was wrong.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A canceled `UpdateAccount` had the key's version in `rules_version` | Every canceled write reported its key's version | It reports 0, as its `Resolve` does | `TestCanceledUpdateReportsNoRulesVersion` |
| A `Capture`'s `failed_leg_index` skipped a payee's legs with the amount 0 | It came from the set of legs for the history, which omits those | The plan keeps each key's first leg | `TestRejectedCaptureNamesFirstLegOfKeyAlsoWithAmountZero` |
| The Go client's `WriteResult.Value` was one byte after a rejected payment | The node encodes the failed leg in that field | Only a `Put` has a `Value` | `TestRejectedPaymentHasNoValue` |
| A deferred credit of a payment with several legs had an empty counterparty | Such a `Finish` has legs in place of a counterparty | It names that of the key's first leg, as the deferred refund of a hold does | `TestDeferredCreditWithSeveralLegsNamesItsPayer` |
| A stream's denial for a missing role had no `reason` | It was built without the store's error details | It is built like the denial for a grant | `TestStreamDenialForRoleHasReason` |

The manual was wrong in three places, and now describes what the store does: a `Void` can overtake a `Capture` that collects its votes; a frozen account stops only a capture that takes its money;
and `UpdateAccount` answers `invalid_argument` for a bound that conflicts with the stored one.

**Cost.** None.
