# Injecting faults that show only in the tail

## Problem

`wqkv fault` had constant delays and drops. Real nodes stall in bursts and lose packets, and 2b31e5e called a node healthy that was paused 60% of the time.
A fix measured against one fixed period (80 ms twice a second) could have been tuned to it.

## Decisions

**One set of random draws** (`internal/fault/pattern.go`) serves the nodes, the simulator and the scenarios. Gaps between stalls are exponential and lengths uniform.

**A stall stops the process.** Parking the event loop would leave the HTTP server, the flusher and the garbage collector running, which no suspended VM does.
The node sends itself SIGSTOP, after setting a kernel timer to send SIGCONT. The first version used one repeating timer and hung for good in its first test: with a
short stall the timer expires before the process stops, and Linux restarts a timer only when its signal is handled. Go installs no handler for SIGCONT unless
asked. Now it asks, and a second timer covers a SIGCONT that SIGSTOP discards. The scenarios send both signals from outside, so they work on any build.

**CPU starvation is short stalls** of 3 to 15 ms. Spinning threads would starve every node of the machine alike.

**Loss is a delay.** The injector sits above TCP, since `tc` needs root and affects every node on loopback. A lost segment is 2 ms late, 6 ms if the retransmission is
lost too, and waits for the 200 ms timeout after a third loss or if nothing follows it. Charging the timeout at the second loss would, at 1,000 segments a second and 3% loss, block a link
about a sixth of the time; on separate machines 3% moved write p99 only from 46 to 52 ms. The model was not compared with `netem`, and has no congestion window.

**Bandwidth is shared in turns** of one segment, as TCP flows share a link. One queue for all connections would make a heartbeat wait behind a snapshot.

**The first release with the new injector** (`bench/build-first-release.sh`) is the baseline for loss, late events and bandwidth: it has the injector's files and nothing else new.

A node of the first release ignores fields that it does not know, and would have reported success for a fault that it did not inject. The response now says whether it knows them.
