# K201: a test of the gRPC examples killed a node too early

**Found** when `TestGRPCClients/python/direct` failed once in 14 runs on overloaded CPUs: the first deposit timed out after 3 s and was canceled, which is a true answer.

**Cause,** by an independent model-run test. A shard serves while its followers still recover, and a death at that moment costs the recovery timeout of 5 s.
That happened in 2 of 12 rounds, also before this release's changes of readiness, and in none of 12 after every node passed `/startupz`.

**Fix.** The test waits for `/startupz` before the kill, as the manual requires of an operator. Its assertions and timeouts are unchanged.

**Another failure.** `TestNodeStreamLosesNoResultInADrain` once counted a failed stream, with the right balance, in a run that took four times as long as usual.
That was [K219](k219-drain-refusal-counted-as-failure.md).
