# K144: `import` stored keys such as `1.2345678E7` and `22.345.678`

**Found by** an independent model-run test of the operator's tools, also on 6a4e5e2.

**Cause.** The pattern for reformatted keys knew only a signed exponent, and commas or spaces between groups. Java omits the sign, and German and Swiss spreadsheets group with dots and apostrophes.

**Fix.** Those forms are refused too. `12e34`, `1.100` and IP addresses are usual keys, and still pass; so a key below a million that was grouped with a dot leaves no trace.
`100.200.300` can be a real account code, and `--verbatim` excludes decimal amounts, so `--accept-keys` now also confirms such keys.

**Test.** `TestKeysInOtherNumberFormatsAreRefused`.

**Cost.** A file with real keys of these forms needs that flag.
