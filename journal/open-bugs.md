# Open bugs without a row

The [README](../README.md#known-issues) has one row and one expected-failure test for each open bug that a test can show. These are the others, and the scripts that stopped showing their bug without a fix of their own.

## No test

**K319, suspected.** In the run of `016ca21` on 1,000 machines, one balance differed. It was probably a race in the benchmark, which is unproven. Only another run of that size, with `--record-deltas`, can say.

**K393, gaps in the checks.**

- No million simulator seeds have run on one core.
- The independent checker covers no power loss, wrong clocks, TLS, `trust-disks` or salvage, and its long tests skip without `-replicas`.
- The simulator's overload test has no margin on its pinned seed.
- Since a payment waits 3 s for its votes, few seeds reach a timeout with a `Prepare` in flight. `TestLedgerSeeds` needs one `Inquire` that succeeds among its 40 seeds, and one commit had none.
- The simulator checks no rows of a `Scan`, runs no AIO read, and its model of outcomes shares the product's code of apply.
- `TestMain` of `./test` sets a tail size of 4 KiB by a variable that a local cluster does not pass to its nodes. So only the tests that pass the flag, or start their own processes, reach archive files.

## Scripts that pass without a fix of their own

| Bug | State |
|---|---|
| K345, a node that is mostly down is never rebuilt | Fixed by [mostly-down nodes](mostly-down-nodes.md); its script passes |
| K375, false statements of the status | Fixed by [the status in an incident](status-in-an-incident.md), as far as that entry lists them |
| K349 | Its script passed twice on a busy machine. Its cause is unchanged, so the row stays |
| K346 | Its script accepted a warning. The project's copy requires a refusal, and fails |
| K19, overload through several streams | Its row had been removed. One later run on a busy machine had refusals again, and needs a quiet one |

## Promises that no design can keep

K102 and K106 concern transfers from plain keys, which debit first. A destination can fail just after any probe, and hiding the debit needs the isolation that accounts have. Their rows stay, since the promises were made.
