# One key model, and a check without a search

## The problem

The simulator, the fault tests and the benchmark each had their own model of a key, and each had its own way to keep Porcupine's
search small. The search is exponential in the number of concurrent operations, and it had timed out on a legal history:
2,164 operations on one key, 35 of them writes that stayed open until a resend answered them (see independent-check-first-release.md).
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

## Review

A model that wrote none of this change compared it with the three models of `2b31e5e`, after it had written its own checker
([independent-check.md](independent-check.md)). It read both versions and ran old against new on histories from a generator of its own.
**Verdict: as strict, except in one case in the simulator, which hid a fault.**

| Part | Verdict | Basis |
|---|---|---|
| The fault tests' model | Stricter | Of 300,000 histories of 3 to 10 operations, with unresolved writes, merged Updates and up to two corruptions, both accepted 177,933 and both rejected 112,304. Only the new one rejected 9,763. None was accepted only by the new one, or by its version order |
| The benchmark, with the order alone | Stricter | Of 300,000 histories with clock errors, and old segments of 4 entries, both accepted 153,576 and both rejected 145,922. Only the new one rejected 502, and only the old one none. The old model allowed one order too, so its search added nothing |
| The simulator's model | Looser in one case | By reading: the transitions are the same, `Create` and a rejected Put's value are now checked, and `checkDefiniteAnswer` still compares the exact status. But `extractOutcome` took a found key with an empty value for the balance 0, where the old one failed. With the old strictness, seed 325 failed: a turn of `Update` returned an empty value that the key had never had. `f8e60da` fixed both |
| 1 s for Porcupine where the order accepts | As strict | An accepted order has been replayed on the model and against real time, so it is a proof. Porcupine uses the same model and can only expose an error in that replay |
| A timeout per key | As strict for the store | The total time can now be longer, but it measures the checker. A history that stays undecided still fails |
| `TestCheckerTimeoutFails` | As strict | Its old history is now decided without a search. The new one needs the search, and still must fail. As before, a timeout of 0 returns before Porcupine starts, so neither version tests a real expiry |

A later change checks a repeated rejected `Put` as a read, since it now returns the current value. That follows the API. It also covers the first answer
to a create-only `Put` that reports a missing key beside a concurrent `Delete`, and there nothing checks that the key ever existed.
The independent check does require a state that justifies each rejection.
