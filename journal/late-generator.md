# Why the generator was late on CPUs of its own

## The problem

At 750,000 operations/s with `CPUS_PER_NODE=3`, write p99 was 52 to 124 ms in three runs, against 9.1 to 9.6 for `ef65440` in alternating runs. Without pinning it was 12 to 15. The generator itself sent 11 to 31 ms late at p99.
[The earlier entry](speed-targets.md) suspected the way in which the client's loops wait.

## What was tried

Each variant changes only the generator, in three runs of 4 or 6 s on a 32-vCPU machine that ran nothing else.

| Variant | Write p99, ms | Send delay p99, ms |
|---|---|---|
| None | 43, 45, 45 | 22, 19, 18 |
| `GOGC=off` | 122, 36, 49 | 76, 19, 20 |
| `GOMAXPROCS=32` | 28, 47, 38 | 14, 28, 15 |
| The pacers call `nanosleep` instead of reading a `timerfd` | 24, 63, 28 | 6, 37, 12 |
| The loops pause in a raw system call | 31, 48, 86 | 7, 25, 48 |
| Seven clients instead of five | 36, 27, 31 | 0.6 |
| Each loop is locked to its thread | 70, 11, 10; and again 15, 105, 10 | 0.8 to 1.0 |
| A loop is locked only with 256 operations in flight | 135, 99, 94 | Not recorded |
| The generator has CPUs 21 to 30 instead of 21 to 31 | 35, 12, 18, beside 66, 50, 1,401 | 9, 1.4, 3.0, beside 29, 31, 1,360 |

The host withheld CPU time in the first and third runs of the last row.

**The locked loops were a wrong lead.** Two good runs of three looked like a cure, and the conditional lock was built on them: it is the commit "Keep a busy loop of the Go client on one thread (experiment)", which the next one reverts.
Besides its worse p99, 512 blocking callers on two cores completed 203,000 to 206,000 calls/s with it, and 208,000 to 227,000 without.

## The cause

All interrupts of this machine's disk arrive on CPU 31, which `/proc/stat` shows spending about a third of its time on them under this load. That CPU was in the generator's set.
A loop takes 5.8 µs for each of its 150,000 operations/s, so it is 85% busy, and falls behind for as long as the kernel leaves it on that CPU. Locking only changed how often that happens.
The generator of `ef65440` has two short goroutines per connection, which the Go runtime moves away from a slow thread.

So the figure was a property of the benchmark's pinning, and not of the nodes. `run-local.sh` now takes `GENERATOR_CPUS`. The client's loops are unchanged.
