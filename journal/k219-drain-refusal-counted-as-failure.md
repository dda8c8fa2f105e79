# K219: the stream example counted an orderly drain as a failure

**Found** when `TestNodeStreamLosesNoResultInADrain` [failed once](k201-flaky-example-test.md) under load. Beside 12 busy loops on three CPUs it passed 8 of 8 runs. Beside 30, two of four runs had the failure.

**Cause.** No result was lost. The busy caller read earlier results, and sent more operations, over 0.5 s after the drain had begun. The server refused those without effect, as the manual says, and ended the stream with OK.
The example resent them, but reported a failed stream and backed off.

**Fix.** The example takes `unavailable` with no more specific reason, after `draining`, as part of the drain. It still counts a failure if that stream had no outcome, so that its limit on consecutive failures holds.

**Test.** `TestNodeStreamResendsTheRefusalsOfADrain`, against a scripted server. The flaky test is unchanged, and still fails for any status other than OK, which is how grpc-js loses results.

**Cost.** None. Beside 30 busy loops, one run also missed the test's 20 s for the first deposit; that limit stays.
