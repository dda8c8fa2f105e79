# K401: `leg_amounts: []` captures the whole hold

**Found by** an independent model-run test of the clients' interfaces.

**How it shows.** At `api_version` 4, a program whose list of amounts comes out empty pays all legs in full.

**Cause.** Protobuf cannot tell an empty list from none, so the request was taken for the old form of `Capture`, which had no amount and meant everything.

**Options.** Refusing that form for a hold with several legs would have left the mistake for a hold with one.

**Fix.** [K303](k303-commands-of-ef65440.md) removed the old forms, and this bug with them. A `Capture` without an amount, a nonempty list or `capture_all` is `invalid_argument`. There is no further cost.

**Test.** `TestEmptyLegAmountsCaptureNothing`.
