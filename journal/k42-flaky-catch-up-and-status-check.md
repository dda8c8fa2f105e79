# K42: two tests that each failed once

**Found** by CI and by a run of the suite at a load average of 70.

`TestThrottledCatchUpConvergesInBoundedDisk` has the fixture of [K107](k107-flaky-apply-jobs.md), whose goroutines were its only known source of chance. It failed on a commit with a delayed apply, which is reverted.
The failure did not repeat: 0 of 600 runs on two busy CPUs, both before and after that fix. So the cause is inferred.

`TestBackupAndRestore` failed when `status --check` followed a restore. That is in the product.

**Cause.** The check judged one sample. A sound replica is not ready for a round trip after a change of its table or a leader check. [readiness.md](readiness.md) has the wrong first guess, that `restore` should wait.

**Fix,** taken over from the reverted work. The check samples again, for up to `--timeout`, while only the readiness of replicas on healthy nodes is missing. It still succeeds only on a sample that meets the whole rule.

**Test.** `TestStatusCheckWaitsOnlyForReplicasOnHealthyNodes` fails without it.

**Cost.** A check that fails for a lasting lag takes `--timeout` (10 s).
