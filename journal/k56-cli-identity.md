# K56: the printed identity applied a write twice, and a failed output hid a write

**Found** by independent model-run tests of the command line. `--idempotency-key "tip-$5"`, pasted from an error, became `tip-` and added again.
With a full standard output, a hold debited its amount, exited with 1 and printed no request ID. A `scan --json` that failed after a page printed invalid JSON.

**Cause.** Go's `%q` is no shell quoting. `runWrite` returned the print error bare. `scanPrinter` never closed its object.

**Fix.**

- The flag is quoted for a POSIX shell, joined with `=` so that a key such as `--json` works, and ends its line so that no comma is copied with it.
- A key with unprintable characters is not printed; the caller supplied it. `$'…'` was rejected because dash reads it as another key, and a literal newline would let a key forge log lines.
- A result that cannot be printed exits with 5 and the identity, like a lost response. Exit code 1 invites a retry under a new request ID.
- A failed scan closes its object with the cursor and the error.

**The same mistake elsewhere.** A closed pipe killed a write command by SIGPIPE, with no message. JSON replaced the invalid UTF-8 of an idempotency key, which is another identity.
`wqkv certs` printed unquoted paths. The advice to `resolve` a caller's own identity had the fault of [K57](k57-examples-and-recipes.md), so it now says only to repeat.

**Tests.** `TestRepeatWithPrintedIdentityAppliesOnce` passes the advice through a real shell. `TestPrintedCertificateFlagsSurviveTheShell`, `TestScanThatFailsAfterAPagePrintsOneJSONObject`.

**Cost.** One small dependency, `shellescape`. A failed output exits with 5 instead of 1.
