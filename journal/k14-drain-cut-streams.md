# K14: a drain cut streams whose callers had closed, or read slowly

**Found** by independent model-run tests: a closed stream got 144 of 10,000 results, and a slow grpc-js reader lost the results of 1,199 applied writes.

**Cause.** 0.5 s after `draining`, a timer ended the stream with an error, even in the middle of a message. The notice waits behind unread results, and grpc-js discards those at an error.

**Fix.** An accepted message is always finished. Operations that arrive after the 0.5 s get an `unavailable` result, and the stream stays open until the caller closes it,
or until 4 s after the last result of an executed operation, which is within a node's shutdown timeout. Both callers, and one that ignores `draining`, now lose no result.

**Rejected by reasoning.** Executing for longer keeps callers on a slow node, and a short shutdown timeout would cut writes in progress.

**Tests.** `TestDrainFinishesTheBacklogOfAClosedStream`, `TestLateCloseOfADrainingStreamEndsWithOK`. `TestDrainAnswersEveryStartedWrite` now sets the refusals aside, and so also checks that none of them applied.

**Cost.** A caller that ignores `draining` gets refusals for up to 4 s instead of the stream's end, and delays a shutdown by as much. A grpc-js caller that is over 4 s behind can still lose results.
