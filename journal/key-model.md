# One key model, and a check without a search

## The problem

The simulator, the fault tests and the benchmark each had their own model of a key, and each had its own way to keep Porcupine's
search small. The search is exponential in the number of concurrent operations, and it had timed out on a legal history:
2,164 operations on one key, 35 of them writes that stayed open until a resend answered them (see independent-check.md).
A timeout must count as a failure, so a correct build could fail.

## Options

| Option | Result |
|---|---|
| A longer timeout | 60 s did not decide that history either. |
| Narrow each write to its commit, as the simulator does | Needs the log, which a client's history lacks. |
| Make Porcupine's model accept one order only, as the benchmark did | Linear, but its memory is quadratic, so histories were cut into segments. It had no Delete, so no missing key. |
| Build the order from the versions, then verify it (chosen) | O(n log n). Porcupine still runs on the same model. |

The one hard case is an observation of a missing key: it carries no version, and may follow any Delete. The greedy rule, with
its argument, opens `internal/keymodel/version_order.go`. An acceptance never rests on that argument, because the constructed order is replayed on the model.

A write that was never resolved has no version. If the history is legal without such writes, it is accepted. Otherwise choosing
which of them took effect is a subset sum for Adds, so Porcupine decides, and its timeout still fails. In the fault tests only an
`Update` can stay unresolved.

## Evidence

Generated histories of 2,164 operations, one run each on a busy machine:

| Each interval extends up to this many operations either way | Version order | Porcupine |
|---|---|---|
| 5 | 1.5 ms | 15 ms |
| 20 | 0.5 ms | undecided after 10 s |
| 40 | 0.5 ms | undecided after 10 s |

- **Against Porcupine**, on 1,000,000 seeded histories of 4 to 15 operations with up to two corruptions (`-seeds 1000000`): no disagreement. The order rejected 367,572,
  accepted 200,184 that were corrupted and still legal, and left 119,542 with unresolved writes to the search.
- **Against the fault tests' previous model** under Porcupine, on the same generator: the new check accepted nothing that the old one rejected (418,714 histories).
  It rejected 31,548 that the old one accepted, all of them corrupted. In 23,378 the only cause was a value in a response that has none. The rest were not
  classified; the old model also ignored whether an `Update` reported success.
- **The comparison finds errors in the checker.** Six deliberate ones (two off-by-one comparisons, no suffix minimum, unsorted observations,
  dropped observations, unresolved writes ignored) each failed within 400 seeds.

## What changed for the callers

- The fault tests' timeout is now per key instead of for the whole history, and where the order is accepted Porcupine gets 1 s to contradict it.
  `TestCheckerTimeoutFails` therefore uses a history that needs the search.
- The simulator now also compares the value in a rejected Put's response.
- The benchmark uses the order alone. Its old model was the same order.
