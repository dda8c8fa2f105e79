# The cost of a seed, and the seeds of protocol version 5

## Problem

A seed cost 20 to 25 ms in [the first simulator](simulator.md), and about 200 ms with the archive, history and accounts. A million seeds then need 55 core-hours.
The goal was a third or a quarter of that, with every seed's trace unchanged. It was missed: a seed became 14% cheaper.

## Where the time goes

The profile of seeds 1 to 400 is flat. No function has more than 3.5% by itself.

| Part | Share before |
|---|---|
| The engines' iterations, without the oracle | 44%, of which health evaluation is 8% |
| The oracle after each iteration | 14%, of which the digests of states are 4% |
| Storage on the simulated disk | 12% |
| The polls of a healed cluster, every 10 ms | 11% |
| Routers | 6% |
| Allocation, within all of these | 15% |

## Options

The machine was busy, so the builds ran the same 160 seeds side by side, and rotated over four CPUs. Two measurements of one build differed by 4%.

| Option | CPU per seed | Verdict |
|---|---|---|
| Before | 196 ms | |
| Cheaper polls and fewer copies, below | 169 ms | Kept |
| That, with profile-guided optimization | 163 ms | Within the noise, and a profile to maintain |
| That, with `GOEXPERIMENT=sizespecializedmalloc` as well | 167 ms | No gain |
| `GOGC=500` instead of 1600 | 178 against 175 ms | No gain: the collector has 3% |
| Huge pages for the heap, with or without asynchronous preemption | 176 against 175 ms | No gain |

The kept changes were measured together. Their shares in the profile were:

| Change | Before | After |
|---|---|---|
| A poll reads two counters instead of the engine's whole status | 4.3% | Under 0.9% |
| A copy of an archive file is compared again only after its disk has changed | 3.4% | 0.9% |
| The simulated disk keeps its sorted paths | 1.7% | Under 0.9% |
| Storage joins a clean directory and a name without cleaning them again | 1.8% | 1.0% |
| A state's writer takes its 32 KiB buffer from a pool | 0.8%, and 14% of the allocated bytes | Not measured |

`simulate -hashes` printed the same trace hashes before and after for seeds 1 to 400, 20,000 to 20,399, and 30 outage seeds.

**A wrong guess.** Reading a status seemed free of effects, but 21 of 400 hashes changed without it: it finishes a pending apply job, as an operator's request does. The polls keep that effect.

## What stands in the way

What remains is the product's own work for six virtual seconds of five to nine nodes, in pieces of 1 to 3%. A seed three times cheaper would have to be shorter, or skip the digest after each entry.
Both make it weaker. `simulate -cpuprofile FILE` shows the current profile.

## Running many seeds beside other work

Run one process with `-workers 1` per CPU, on chunks of 250 seeds, so that a crash loses one chunk. With the kernel's autogroups, `nice` and `chrt -i` rank processes only within their session.
Workers that each had a session took 42% of the CPU of a benchmark at normal priority. Start them in one session, and write 19 to its `/proc/self/autogroup`.

## What the seeds found

**Seed 116,012,409 on `999b14b4`: a late `Capture` at protocol version 4.** It was the only failure in 143,000 seeds on the commits of that morning. A new leader had only late readings of the clock's anchor, and so knew that clock within 295 ms.
A timeout starts at the upper bound and ends at the lower one, so a hold of 100 ms stayed open for 395 ms. From version 5, `expires_at` refuses a `Capture` in that time.
Below it, the limit comes from the logged difference between the wall time and the lower bound, which was late by as much. [An earlier fix](independent-check-payments.md) had covered only an uncertainty above 500 ms.

| Option | Verdict |
|---|---|
| Add the clock's uncertainty to that of the logged wall time | It misses a hold that starts at a loose upper bound, once later readings are precise |
| Refuse a `Capture` once the upper bound has passed the deadline | The same, and the raise to version 5 would derive a late `expires_at` |
| **Below version 5, a leader that is uncertain by over 50 ms becomes the anchor** | Chosen. New holds then start exactly, and the open ones get the recorded gap of the earlier fix |

It costs the open holds up to one network delay per such change of leader. Only the leader decides, so replicas of the previous release apply the same entries; as leaders they keep the fault.
`TestSlowLinkFromAnchorAdmitsNoLateCapture` is the schedule, and the seed passes with the fix.

**Seed 200,024,190 on `906fecc6`: another late `Capture` at protocol version 4.** A leader with a stalled quorum logged holds for 300 ms, and no `Advance`, since its last one was not applied. Then all machines lost power.
The next leader continued the clock from that `Advance`, 300 ms before the start of the last hold. The frozen rules of version 4 tell the holds before a gap by their starts, so they moved a new hold's start behind those, and it lasted 300 ms longer.

| Option | Verdict |
|---|---|
| Continue the clock from the latest start | A start is an upper bound, so earlier holds could expire early |
| Log no hold while the last `Advance` is old and unapplied | It adds a commit's latency to most holds on a slow network, and leaders of the previous release would not |
| **A new hold waits until the gap's `Advance` is applied, and the clock is within 50 ms of those starts** | Chosen. It waits only after a change of the anchor, and only below version 5 |

`TestUncommittedHoldsBeforePowerLossLengthenNoLaterHold` is the schedule. Both faults come from deriving a hold's wall time from the shard's clock, which version 5 no longer does.

**Seed 200,066,659 on `30e99320`: writes refused for 32 s beside a write quorum.** Refused saves had failed several tasks of one tail, so the timeout of the next had doubled to 32 s. Then its builder and the only other holder of its file were cut off.
The leader keeps a task once a second member has the file, even if that one is down too. So no member built the file again until the timeout, and the tail exceeded its limit, which was 2 KiB in that seed.
This is K253. If `isTaskLost` ignores holders that are down, the seed makes progress within 10 ms. That change was left out, so that the million seeds describe the final core.

## The million on the final core

Seeds 200,000,000 to 200,999,999 were started on `30e99320`, and 3,000 outage seeds from 201,000,000 on, the same split as for [the released core](seed-run-of-version-4.md#the-released-core).
A first start on `906fecc6` was stopped after 34,250 seeds for the second fix above. All outage seeds passed, and of the first 218,000 others only 200,066,659 failed.

**The million was not finished.** An idle 32-vCPU machine runs about 8,000 seeds a minute, so it needs two hours with nothing else, and it shared that machine with the tests and the independent check.
The two late `Capture`s and K253 were each found by a single seed, so the rest may well have more faults.
