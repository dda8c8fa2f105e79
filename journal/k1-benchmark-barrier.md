# K1: one balance was 46 too high on 1,000 machines

**Found** by the benchmark's own verification. [large-runs.md](large-runs.md) has the evidence from the saved results.

**Cause, by inference.** Steps share keys. A generator that skipped a step read its initial balances for the next while another generator's writes were still in flight.
The first remedy, a wait of 25 s, only made that rarer: a write whose generator has stopped resending can apply at any time.

**Fix,** taken over from the reverted work (`largerun/fence.go`). Before a step, each generator declares whether all its earlier writes have a definite outcome, and reads only after its whole group has.
Otherwise the step runs and is inconclusive.

**Shown** with 21 nodes and three generators as processes on one machine. SIGSTOP makes one generator miss the first step's start, and holds another from 0.5 s before its end to 2 s after.

| Harness | Skip | Late writes | Runs | Second step |
|---|---|---|---|---|
| 016ca21, which made the report | Yes | Yes | 1 | 22 wrong answers |
| 016ca21 | Yes | No | 1 | Verified |
| 016ca21 | No: the pause came too late | Yes | 2 | Verified |
| With the barrier | Yes | Yes | 2 | Verified |
| With the barrier | No, likewise | Yes | 1 | Verified |

So the race needs both conditions, gives this false alarm, and ends with the barrier. The run on 1,000 machines was not repeated, and its late write cannot be identified.

**Tests.** `TestInitialBalancesAreReadAfterAnotherGeneratorsResend`, `TestUnresolvedWriteMakesTheNextStepInconclusive`, `TestFenceFailsForAbsentAndRestartedGenerators`.

**Cost.** None in the product. A plan cannot use one key set with two tenant sizes.
