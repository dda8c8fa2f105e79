# A node that uses its whole machine

**Reverted.** The code that this entry describes is not in the product; see [reverted-speed-work.md](reverted-speed-work.md).

A saturated node used 1.4 cores, however many it had, because one thread ran the event loop. The target was three times the throughput on seven machines
of 8 cores, against nodes confined to 2. **It is missed: the gain is 1.5 to 1.8 times.**

## Options

| Option | Verdict |
|---|---|
| Independent engines, each with its own log and connections | Not built. Witnesses, the flush marker and the clients would need a part per engine, and unequal machines unequal counts. Emulated with more nodes, two engines cost 25% more CPU per operation, also at low load |
| Threads for the sockets only | Not built: they are 29% of the loop, so at most 1.4 times |
| One engine whose iteration forks and joins over groups of shards and over sockets | Chosen. It changes no file and no message, a stall of one thread is a stall of the node, and a node that is not busy runs as before |

With one thread, inputs go straight to their shard. The first version always queued them; five scripted tests then saw a request start one step later, and
seeded tests took other paths. The direct path also saves two copies per request.

## Steps

Seven 8-core VMs with TLS, 16 generators, 700,000 keys, a closed loop of `wallet` for 4 or 5 s, every balance verified. These are single runs on the same machines, and
repeats differ by about 8%. The commits are those marked "(experiment)" before "Run a busy node's shards and sockets on several threads".

| Build | In flight | Million operations/s | Server CPU per operation, µs |
|---|---|---|---|
| One thread, on 2 and on 8 CPUs | 65,536 | 1.49, 1.47 | 6 |
| Spinning workers, used while the loop's thread is 70% busy | 65,536 | 1.79, 1.86 | 7 to 8 |
| The same, spinning for 1 ms instead of 50 µs | 65,536 | 1.57 | 11 |
| Ticks and apply jobs in parallel too, used while the process takes one core; with cheaper outcomes | 65,536 | 2.04, 2.02, 2.05 | 8 |
| One thread on 2 CPUs | 196,608 | 1.83 | 5 |
| Workers that spin for 50 µs; for 1 µs | 196,608 | 2.73; 2.79 | 6 |
| One thread on 2 CPUs; on 8, without groups | 131,072 | 1.76; 1.89 | 5 |
| A goroutine per batch, and no wait for the results' mutex | 131,072 | 3.06, 3.07, 3.32 | 5 |
| The same with 5 threads and 20 groups, instead of 7 and 14 | 131,072 | 3.23, 3.00 | 5 |
| Tickets in rotation, a mutex for results alone, and a limit per group | 131,072 | 3.34, 3.08 | 5 |

The last row's gain is within the noise. Its changes removed a quarter of a second of waiting per second and node from the block profile, and the limit keeps one hot shard from
lengthening an iteration sevenfold.

The rows above add a thread per 400 µs of work in an iteration. On one 32-core machine, in three alternating runs with 49,152 in flight, that gave 2.48 to 2.64 million/s at 4.9 to 5.3 µs,
800 µs gave 2.49 to 2.53 at 4.1 to 4.3 µs, and one thread 2.23 to 2.39 at 4.1 to 4.4 µs. So 800 µs is the setting. At 750,000/s threads gain nothing: write p99.9 was 30 to 75 ms with 400 µs,
17 to 25 with 200 µs and 20 to 24 with one thread. Pacing iterations at 500 instead of 200 µs cut the CPU time there from 9.9 to 7.7 µs, and added 1 ms to the read p50 and 1.3 ms to the write p50; it was not kept.

On the seven machines, 800 µs gave 2.83, 3.14 and 3.16 million/s against 1.86, 1.84 and 1.72 on 2 CPUs. In the runs with 400 µs, `8f30b3f` gave 2.03 and 2.02 on 8 CPUs, with over 20 million refusals.

## Wrong guesses

- **The thread limit could be read at startup.** `--max-procs` sets `GOMAXPROCS` later, so it had no effect until the independent check found that.
- **Spinning would hide the wake-ups.** It only took CPU time from the threads that had work. The pool with its own workers is commit "Tick the groups in parallel, with a spinning pool (experiment)".
- **The loop's own CPU use would show saturation.** It falls once others help, so the thread count oscillated and a fifth of the iterations had a backlog.
- **One 32-core machine would show the gain.** The Go client was the limit there, and 1 to 8 threads all gave 1.4 to 2.1 million/s. With a generator that has no router and
  verifies nothing, one thread gave 3.0 to 3.4 million/s at 3.4 to 3.8 µs, and three spinning threads 3.4 to 3.5 million/s at 4.4 to 4.7 µs.

## The rest of the distance

Per second of a node's loop, before the last row: 120 to 150 ms reading sockets, 60 to 110 ms admitting requests on one thread, 650 to 690 ms in the groups, of which 80 to 130 ms
are serial, and 100 to 130 ms writing. The joins wait 150 to 230 ms for the slowest thread. A node leads 18 shards with Zipf-distributed reads, so its groups are unequal, and
the guest's run queue is 12 long at 37% idle and 7% stolen time. The process uses 2.2 to 2.7 cores, and the VM's network tunnel about 2 more. A pipeline that
reads and writes sockets during the groups' step, instead of before and after it, could remove about a quarter of the iteration. It was not built.
