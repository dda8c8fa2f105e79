# K107: `TestLimitedNodeExpiresOutcomesOfRejectedPuts` failed on busy CPUs

**Found** by an independent model-run repetition of the suite under load.

**Cause.** The scripted engine tests have a virtual clock, but ran apply jobs on real goroutines. One that lost its CPU while it held a job stopped that follower's apply for any amount of virtual time.

**Ruled out.** A product that depends on the job being run. The whole package passes if every job runs at once, and also if none is ever run.

**Fix.** The fixture takes four cases in turn: at once, after the next step, on a goroutine that is joined after the next step, and never. So a pending job is covered in every run.
The first version lacked the goroutine, and an independent model-run review judged it weaker for that. `shard/apply_job_test.go` covers a job that still runs at the next tick.

**Measured.** Six processes on two CPUs: 54 of 600 runs failed before, and 0 of 600 after.

**Cost.** None in the product.
