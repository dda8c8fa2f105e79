# K99: one `unknown` write made other keys' refusals `unknown`

**Found by** two independent model-run tests, of the Go client and of payments. The recipes open every account with the idempotency key `open`, so after one timeout even an invalid request for another account was `unknown`.

**Cause.** The router remembers unknown writes, so that it never calls their resend ineffective. It remembered the request ID without its key.

**Fix.** It remembers the key's hash too, and whether the write closes a hold. A collision of hashes only makes a refusal `unknown`.

**Rejected.** Forgetting a write at a definite result: `pending`, `expired` and a hold's own outcome settle no transfer or capture, and each write would take the set's lock. So a refused resend stays `unknown` even after the outcome was seen.

**Test.** `TestUnknownWriteAffectsOnlyItsOwnResends`.

**Cost.** 16 more bytes for each of at most 131,072 remembered writes.
