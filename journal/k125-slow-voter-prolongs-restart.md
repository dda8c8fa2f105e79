# K125: one slow disk prolonged the outage after a restart

**Found by** an independent model-run test of the core.

**Symptom.** One of five voters had flushes of 3 s, and the other four restarted. Keys took their first write after up to 26 s; with that voter dead, after 5.3 s.

**Cause.** Each late reply ends a member's silence, so rule C never applied. Under rule B the vote and the recovery entry waited for the slow disk, and its latency spread the campaigns over seconds.

**Fix** (`replica/slow_flush.go`). For commits and elections, a member is also silent once its reported flush latency has been 500 ms or more for the recovery timeout, if every recovering member that replied is verified and has no lost state.
Timers leave such a member out from the start. Rule C's arithmetic is unchanged, and holds however wrongly members are judged silent. With `--recovery-timeout off`, every voter is still awaited.

**Wrong guesses.**
- That the fix of K65 had covered it: the script then passed its one run. The simulator's outage "restarts beside a slow disk" still failed in about one seed of eight.
- The fix of K65 left a stalled disk out of the timers whatever the others' flags. After a power loss rule B needs that disk, and ballots would have been too short for its votes. This was seen by reading.

**Tests.** `TestSlowDiskDoesNotProlongOutageAfterRestarts`, and `TestRecoveryTimeoutOffWaitsForStalledVoter` with the mutant `slow_voter_is_silent_without_timeout`.

**Cost.** Until the recovery timeout ends, ballots can be too short for the slow member, so such a restart may take that whole timeout. After a reboot, the slow voter is awaited as before.
