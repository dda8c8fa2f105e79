# K105: errors lacked their identity or their reason

**Found** by independent model-run tests of the command line and the gateway.

**Symptom and cause.** A `--json` error copied only the client error's request ID, which is zero for an idempotency key, a `capture`, a `void` and a failed connection.
Two `BatchGet` errors were built without `ErrorInfo`, and before `init`, `BatchGet` and `Scan` said `UNAVAILABLE` where other methods say `NOT_INITIALIZED`.

**Fix.** Every error of a write command carries the command's identity. The two errors pass through `ConvertRouterError`, and `LoadMap` sets the refusal.

**Tests.** `TestJSONErrorOfEveryWriteHasItsIdentity` and `TestMultiKeyErrorsHaveTheirReason`.

**Cost.** None.
