# Transport and event loop

## Problem

A system call on a socket costs tens of microseconds on our VMs and a key update less than one. CPU per
operation is therefore set by frames and wake-ups, and the transport has to batch without adding latency
at low load.

## Design

- **One port.** A framed connection starts as an HTTP Upgrade, so TLS and authentication exist once. After
  the handshake `net/http` is off the path.
- **Batching with no timer.** `Send` appends to a buffer, and a writer goroutine swaps that buffer out and
  writes it whole. The event loop's inbox is the same double buffer. A batch is whatever arrived during the
  previous write or iteration.
- **A length is never trusted.** The read buffer doubles only when received bytes fill it.
- **Separate inbox bounds.** Peer frames are dropped, client requests are refused, and completions are
  bounded by their producers, so client overload cannot shut out replication.
- **Dead connections** are found by three ticks (3 s) with no byte received. Ticks are counted instead of time,
  so a paused process does not drop healthy peers on resuming; bytes instead of frames, so an 8 MiB entry on a
  slow link is not silence.
- **Injected drops.** Peer frames are dropped whole, which leaves a one-way link for the first 3 s. After that
  the other side closes the connection, and the cut is two-way, as with real TCP. On any other stream a gap
  cannot be repaired (TLS), so the stream stays silent and is closed when the fault ends.

## Measurements

A 32-vCPU EPYC VM shared with other work (load average up to 24), so differences under about 15% are noise.

`go test ./internal/transport -bench .`, one run, round trip of a batch of 128-byte frames on loopback:

| Frames per batch | Plain | TLS |
|---|---|---|
| 1 | 60 µs | 71 µs |
| 16 | 67 µs | 89 µs |
| 256 | 162 µs | 276 µs |

A plain round trip allocates nothing; with TLS it allocates twice. An idle connection holds 25 KB for both ends
together, stacks and the server's HTTP buffers included.

The variants below were uncommitted patches of a few lines, driven by a throwaway load generator: seven node
processes, six replicas, real flushes, no TLS, 80% `Get` and 20% `Add` on 100,000 uniform keys, 2.5 s per rate,
three alternating runs. Balances were not verified; no operation failed. At 500,000/s offered, the generator
reached 380,000 to 480,000/s. Cells are server CPU per operation in µs (frames sent per operation), as the range
of the three runs. Compare rows only within a series.

| Series | Variant | 5,000/s | 50,000/s | 500,000/s |
|---|---|---|---|---|
| A | As committed, `GOMAXPROCS=32` | 1,041-1,146 (5.0) | 186-220 (2.5-2.7) | 23-32 (0.25-0.38) |
| A | As committed, `GOMAXPROCS=3` | 824-974 (5.0) | 179-210 (2.7-3.1) | 21-28 (0.29-0.47) |
| A | Write inside `Send`, 3 | 948-1,004 (5.0) | 155-196 (2.1-2.8) | 18-25 (0.21-0.37) |
| B | As committed, 3 | 934-1,000 (5.0) | 166-207 (2.4-3.1) | 21-26 (0.30-0.51) |
| B | As committed, 1 | 686-760 (4.9) | 99-119 (1.5-1.6) | 11-13 (0.11) |
| B | Write inside `Send`, 1 | 639-718 (4.9) | 92-118 (1.2-1.5) | 10-13 (0.10) |
| C | As committed, 3 | 793-991 (5.0) | 176-207 (2.8-3.1) | 22-25 (0.30-0.53) |
| C | Iterations at least 250 µs apart, 3 | 813-948 (4.6) | 158-183 (1.4) | 21-23 (0.17) |
| C | Iterations at least 750 µs apart, 3 | 667-790 (3.8) | 128-141 (0.76) | 17-19 (0.08) |

A profile at 20,000/s has 53% of the samples in system calls (socket writes 33%, reads 13%, flushes 9%), 17% in
`futex`, and about 13% in the engine.

## Wrong guesses

- **The writer goroutine's wake-up was expected to be a large cost.** Writing inside `Send`, blocking and so the
  best case of a non-blocking version, gained nothing outside the noise at low load, and about 15% at high load by
  making the loop slower and the batches larger. The writer goroutine stayed until the loop took over reading too ([event-loop.md](event-loop.md)).
- **Halving the frames was expected to halve the CPU.** A `nanosleep` that keeps iterations 250 µs apart halved them
  at 50,000/s and saved under 10%, while read p50 rose from 0.5 to 1.4 ms; 750 µs saved 30% at 2.5 ms. The
  sleep probably costs a thread hand-off of its own. It did lower read p99 at the highest rate (5 to 8 ms against 19 to
  29 ms), so pacing only a loop that is already busy is worth trying. Not adopted.
- **The largest gain was fewer threads.** With `GOMAXPROCS=1` a node needs half the CPU at high load, at a p50 of
  about 5 ms: readers, loop and writers take turns, so batches are larger and goroutine wake-ups need no `futex`.
- **The first rule for freeing buffers never fired.** It counted consecutive small uses of a large buffer, and the
  small half of the double buffer reset the count each time. A test of retained memory found it.

## Garbage collection

Once a second the node sets `GOGC` so that the heap may grow by 48 MiB or by 20%, whichever is more (at most
800%). Marking pointer-free tables is cheap, so frequent cycles on a large heap should cost little. This has not
been measured. A `GOGC` in the environment turns it off.
