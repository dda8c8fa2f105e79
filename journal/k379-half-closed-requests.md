# K379: a healthy node answers 503 to a caller that half-closes

**Found by** an independent model-run test of `ef65440`.

**How it shows.** A probe such as BusyBox `nc` shuts down its sending side after the request. `/readyz`, `/startupz`, `/metrics` and a JSON `BatchGet` then failed.

**Cause.** `net/http` cancels an HTTP/1 request at the end of its connection's input, and the handlers waited on that context.

**Fix.** `surviveHalfClose` detaches the monitoring requests and the data calls in plain JSON from their connections. None of 1,200 such requests fails.
Detaching every request was no option, because a long admin call must end with its caller. The first form of the fix caused [K404](k404-closed-watch-keeps-its-slot.md).

**Cost.** An abandoned call runs until its timeout, which is 30 s for monitoring.

**Test.** `TestOnlyShortRequestsSurviveTheEndOfTheInput` in `frontend/port`.
