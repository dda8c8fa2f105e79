# A router serves its connections from loops

## The problem

The Go client and the generator cost 7.2 to 8.1 µs per operation at saturation, more than all seven servers, and so limited that figure. The target is 3 µs.
One core needs 2 µs. The rest was the price of a reader and a writer goroutine per connection: an operation started on one core and ended on another ([client-cpu.md](client-cpu.md)).

An earlier attempt added one loop per router as a second mode. It reached 3.0 µs, with prefetching in assembly, but nearly halved the peak of blocking callers, since one core woke all of them. So it served only the generator.

## The design

Every router now has loops, and no goroutine per direction. A loop waits for its sockets, runs the callbacks, and writes the frames. There is one for every four cores, and connections are assigned in turn,
so a client on a large machine keeps its peak, and one on a small machine has a single loop. `LoopCount: 1` keeps an operation on one core if a callback starts it. Above 150,000 operations/s the generator opens such clients, and its pacers submit on their loops.

The loop's epoll instance is a file of the Go runtime's poller, because a library must not raise `GOMAXPROCS` as a node's loop does. A wake-up sets that file's deadline, which needs no system call.

## Measurements

Seven nodes and the client on a quiet 32-vCPU EPYC VM, three alternating runs. `bench/run-local.sh --keys 500000 --duration 5s` gives the first four rows, and `bench/callers`, one default client with blocking calls for 1 to 1.5 s, the others.

| Load | Client µs before | After | Otherwise, before; after |
|---|---|---|---|
| `wallet`, 16,384 in flight | 7.5, 7.2, 8.1 | 4.2, 4.1, 4.3 | 1.52, 1.75, 1.33; 1.88, 1.85, 1.78 million/s |
| `wallet`, 750,000/s, four clients | 8.6, 8.3, 8.5 | 4.9, 4.8, 5.0 | Read p99 8.6, 7.2, 7.1; **21, 8.4, 19 ms** |
| `wallet`, 100,000/s, default client | 26.6, 26.5, 26.0 | 19.5, 19.8, 19.9 | Read p99 2.8, 2.6, 2.6; 2.6, 2.6, 2.6 ms |
| `payments`, 8,192 in flight | 13.9, 13.0, 14.0 | 7.8, 8.4, 8.0 | Server 65, 61, 65; 57, 61, 59 µs |
| 1 caller | 196, 217, 198 | 131, 129, 137 | p50 346, 370, 350; 322, 322, 334 µs |
| 16 callers | 88, 89, 84 | 70, 67, 70 | |
| 512 callers | 11.3, 11.7, 11.5 | **15.0, 14.5, 14.8** | 255, 256, 259; 247, 251, 251 thousand/s |
| 8,192 callers | 11.2, 11.1, 11.3 | 10.8, 11.8, 11.6 | 1,089, 733, 728; 1,075, 876, 699 thousand/s |
| 16 callers on 2 cores | 64, 63, 58 | 49, 47, 47 | |
| 512 callers on 2 cores | 7.2, 7.1, 6.7 | 6.7, 6.3, 6.5 | 248, 248, 261; **224, 233, 230** thousand/s |

Two rows lose. With 256 operations in flight a loop pauses between its rounds, and now reads nothing meanwhile, which lengthens a closed loop of 512 by about 0.2 ms. Why 512 callers cost more on seven loops was not found.
The worse p99 came with four loops that were 90% busy, so the generator now opens five for that rate.

With those five, the archive, history turned off and the slow onset, `e983b27` against `ef65440` at 750,000/s had a write p99 of 17.9, 17.5 and 16.0 ms against 14.1, 13.1 and 13.4, and a read p99 of 10.8, 12.7 and 10.6 against 8.5, 7.9 and 7.5.
The servers took 11.7, 11.2 and 11.2 µs against 10.5, 10.5 and 10.3, and the client 5.8, 5.4 and 5.4 against 8.4, 7.9 and 8.1. **So five clients did not restore the p99.** Their smaller frames may explain the servers' share, which four clients had left at 10.5 to 10.9;
the old generator against the new nodes would separate that from the other changes, and was not run.

## What else was tried

Each line adds to the one above it, unless it says otherwise. Runs of 4 s; the first run at saturation had a busy host.

| Variant | At saturation, µs | At 750,000/s, µs | Kept |
|---|---|---|---|
| One counter and free list of operations per client of the generator | 4.7, 4.4, 4.3 | 4.5, 4.5, 4.7 | Yes |
| The router's ticks run on the loop | 4.7, 4.5, 4.2 | 4.6, 4.6, 4.6 | No gain, and a callback that blocks would stop all deadlines |
| The runtime's poller ignores a busy loop's sockets | 4.5, 4.3, 3.8 | 4.2, 4.3, 4.4 | No: 6% for a second epoll instance and a mode |
| The pause is a raw system call | 4.3, 4.1, 3.8 | 4.3, 4.4, 4.3 | No: it keeps the program's goroutines off that core |
| Instead, the loop is locked to its thread | 3.9, 3.7, 3.7 | 4.3, 4.3, 4.6 | No: each wake-up of an idle client would change threads |

## Prefetching

In three profiles at saturation, system calls took 10 to 12%, and clock reads 3 to 4%. About 30% was in functions whose first load is an operation's slot, body or route, or the generator's operation: 2,048 operations per loop exceed a core's L2 cache.
The router now prefetches the operation of the response after next and keeps its kind beside it, and the generator prefetches its own operation at once. Three alternating runs of 4 s, with history on:

| `wallet`, 16,384 in flight | Client µs before | After | Million/s before | After |
|---|---|---|---|---|
| Request IDs | 5.22 (busy host), 4.80, 4.65 | 4.44, 4.21, 4.31 | 1.19, 1.46, 1.56 | 1.58, 1.64, 1.64 |
| Idempotency keys, under the profiler | 6.05 (busy host), 5.18, 5.29 | 5.24, 5.09, 4.75 | 1.16, 1.49, 1.44 | 1.36, 1.35, 1.52 |

That is a tenth, where the earlier attempt on one loop had gained a fifth. `handleResponse` and the body's first byte fell from 12% to 4%, and prefetching takes 5%.

## The target is missed

The profile is now flat: no function has over 4.6%. `Submit`, `releaseOperation`, `advance` and `allocateOperation` have 14% together, and the generator's `begin` and `handleResult` 9%. Their callback reaches the generator's operation through
a closure, which the router cannot prefetch. The remaining known gain, a loop that is locked to its thread, is a tenth and costs idle clients latency. So 3 µs needs a smaller operation and fewer locks per operation, not one more change.
At the real load it would not matter: the generators of [300 machines](where-the-time-goes.md) spent 13% of their CPU in programs and 47% in the kernel.
