# The router's core, and the simulator's clients

## Problem

The router decides whether a failed write is "unknown" or "never applied", and no fault test reached that logic with the real protocol behind it.
Its tests used scripted fake nodes, and the simulator had a small client of its own. The router also read the clock, started goroutines and drew global random numbers throughout.

## Options

| Option | Verdict |
|---|---|
| One goroutine owns the core, as with the engine | Not built. One response goroutine was already a busy client's limit ([event-loop.md](event-loop.md)) |
| The core returns its effects as data | Not built. Enqueueing a request must fail under the connection's lock, or a write that was never sent would count as uncertain |
| The core keeps its locks, takes the time as a parameter, and calls a `Host` and a `Link` (chosen, `f5d6575`) | Deterministic when one goroutine drives it, and the hot path is the same code |

Four alternating runs of the commits before and after, on 10 cores of a busy machine, cannot resolve 3%. `BenchmarkSubmit` gave 1.49 to 2.17 million operations/s before and 1.47 to 2.20 after.
A saturated cluster gave 583,000 to 696,000 before and 460,000 to 768,000 after.

## What the simulator checks

One to three clients per seed run the core over ordered links that delay, block and reset. Each shares one node's partitions, and nodes relay through a core of their own.
The older clients remain, because they send to replicas that no router would choose. The first 3,000 seeds had 47,378 writes reported as never applied, 65,519 resends
and 34,085 relays, and found no bug. Five mutants are caught, four of them within 1.1 s of the first seed.

The fifth ignores a node's answer "unknown". It survived 40 seeds and then three versions of a scripted schedule. I blamed the leader for logging the write again, and
added filters against that. The real cause was the simulated router's idle timeout of 300 ms, which closed the connection and made the write uncertain by another path.

The simulator missed one wrong class, which the [independent check](independent-check.md) found: an ID that had ended as unknown stayed unknown after it expired.
It checks that an error class is true, and "unknown" is always true.

## Other changes

- **Slots.** A slot's generation had 32 bits and a request ID carried 31. Masking would have let IDs repeat, so the slot is retired instead. The audit of the other
  counters is in [trust.md](trust.md). It scanned every increment, sum and shift of an integer below 64 bits by type, and found one more: the store's page generation.
- **Leader lookup.** The server polled every replica, and backup ranked nodes by penalties. Both now route one read and use the node that answers or that it names.
- **Throttle.** It follows `RefusalQueueFull`. A node of the first release sends no refusal, so the result decoder infers that one from its frozen text, and the throttle works as before.
