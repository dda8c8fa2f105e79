# K458: replaced request IDs caused a second outage after a jump of the nodes' clocks

**Found by** an independent model-run test of [the replacement of expired request IDs](k17-long-clock-jump.md#request-ids-that-the-go-client-generates). No release has the bug.

**How it showed.** Only the nodes' clocks were ahead, and a Go client kept writing. After their correction, 10 of 10 new request IDs that were dated 9 minutes after those writes were refused as expired.

**Cause.** The client also replaced an ID that a node had refused as too old by its own clock. The fast nodes dropped the outcomes of the replacements before the true time had reached their timestamps, which raised the horizon above those.
At the default retention that takes a jump of 10 to 19 minutes.

**Fix.** The client replaces only an ID that is below the shard's horizon. The two refusals have one status and one reason, which callers rely on, so it compares the message, which is the same in cc1d362a. Any other text leaves the refusal as it is.

**Cost.** A client whose clock is behind the cluster's by more than `request_retention` is refused, as in the last release.

**Test.** `TestRequestIDIsNotReplacedWhileNodeClocksAreAhead`.
