# Open bugs without a row

The [README](../README.md#known-issues) has one row and one expected-failure test for each open bug that a test can show. These are the others, and the bugs that have no entry of their own.

## No test

**K319, suspected.** In the run of `016ca21` on 1,000 machines, one balance differed. It was probably a race in the benchmark, which is unproven. Only another run of that size, with `--record-deltas`, can say.

**K437.** The failures of transfers in a slow onset show only [on 300 machines](overload-on-300-machines.md#the-onset-under-transfers-is-not-fixed-k437). A simulation of three cells reproduced failures, but their fix did not end the real ones.

**K335, in part.** A fault near saturation no longer starts a collapse, but it still causes refusals, and latency is [not normal within 2 s](limit-cases.md). Once the filters exceed their memory, each new keyed write reads the disk, and the excess is refused or times out. `bench/archive/run.py cold` measures it, and no change was tried.

**Seed 318643, not explained.** A shard's tails of outcomes reach 24,585 bytes, where the oracle of K341 allows 24,576 for a limit of 2 KiB. The leader counts only applied outcomes, and the oracle allows 8 KiB for each tail's unapplied ones, which is an estimate.
Whether that allowance or the admission is wrong has not been traced. The oracle is unchanged.

**K393, gaps in the checks.**

- No million simulator seeds have run on one core.
- The independent checker covers no power loss, wrong clocks, TLS, `trust-disks` or salvage, and its long tests skip without `-replicas`.
- The simulator's overload test has no margin on its pinned seed.
- Since a payment waits 3 s for its votes, few seeds reach a timeout with a `Prepare` in flight. `TestLedgerSeeds` therefore runs further seeds until one `Inquire` has succeeded.
- The simulator checks no rows of a `Scan`, runs no AIO read, and its model of outcomes shares the product's code of apply.
- `TestMain` of `./test` sets a tail size of 4 KiB by a variable that a local cluster does not pass to its nodes. So only the tests that pass the flag, or start their own processes, reach archive files.

## Bugs without an entry of their own

| Bug | State |
|---|---|
| K345, a node that is mostly down is never rebuilt | Fixed by [mostly-down nodes](mostly-down-nodes.md); its script passes |
| K355, a periodic pass over all archive files | Fixed [with K301](k301-truncated-archive-files.md), and measured on an idle node. A loaded node with 300,000 files has not been measured |
| K375, false statements of the status | Fixed by [the status in an incident](status-in-an-incident.md), as far as that entry lists them |
| K349 | Its script passed twice on a busy machine. Its cause is unchanged, so the row stays |
| K346 | Its script accepted a warning. The project's copy requires a refusal, and fails |
| K439, a burst of payments is refused | Found by an independent model-run test of the overload fixes: 30 to 39% of 50,000 payments with two legs, against 0 to 26% before those fixes, and 23% of holds against 4%. The probable cause is that the limits of a router's queue for a node ignore a long timeout. Not attempted |

## Promises that no design can keep

K102 and K106 concern transfers from plain keys, which debit first. A destination can fail just after any probe, and hiding the debit needs the isolation that accounts have. Their rows stay, since the promises were made.
