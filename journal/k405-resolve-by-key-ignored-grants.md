# K405: a `Resolve` without its write needs only any write grant

**Found by** an independent model-run test of the clients' interfaces.

**How it shows.** At `api_version` 4, a certificate with only `update_account` reads a transfer's outcome with the payer's balance, and cancels a transfer that has not arrived.

**Cause.** Such a request does not say which kind of write it names, so the check accepted any write operation on the key.

**Options.** [K303](k303-commands-of-ef65440.md) removed that form from gRPC and JSON. That was not enough: the Go client sends it for an `UpdateRequest`, whose text can hold any request ID.

**Fix.** It needs `put` and `read`, as `Update` does. Those give no new power: `Lookup` shows the same outcome, and a `Put` uses up the same identity.

**Cost.** A process that only resolves the updates of others needs both grants.

**Test.** `TestResolveWithoutItsWriteNeedsTheGrantsOfAnUpdate`. Two cases of `TestExampleFileLimitsCheckout` stated the old rule.
