# K43: `TestFinalRefusalsCountAsThroughput` was loosened

**Found** by a model-run review of the history. 6a473d0 replaced a check of behavior, that no write is refused, with one of an internal limit.

**Cause.** The original test checked nothing: its followers answered the writes, so none ended in a refusal. It passes with the mutant `refusal_is_no_throughput`, so restoring it would have been no gain.

**Fix.** The test keeps the check of the limit and regains the original assertion, on a fixture whose followers redirect and whose window does close. The mutant fails both: 75 of 500 writes are refused.
