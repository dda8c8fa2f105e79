# K460: new connections kept a node saturated

**Found in** [the run on 1,000 machines](k319-transfers-on-1000-machines.md). An observed node stayed saturated for over three minutes after the load had ended. It took about 400 dials per second, and 4,792 of its 9,000 connections were in CLOSE-WAIT.

**Reproduced on one machine.** Five nodes with TLS share one CPU, and 1,000 Go clients each read a key every 2 s. The nodes are paused for 8 s, so every client closes its connections and dials again.

**Cause.** A server computed all handshakes at once, also those whose callers had gone. Once they needed more than a dial's timeout of 4 s, none ended in time and every caller dialed again. The nodes' own dials failed too, so they judged each other down.

**Fix** (`frontend/port/handshake_queue.go`). The work between a ClientHello and its reply takes one of as many slots as there are CPUs. The newest waiter goes first, and one whose caller has closed the connection is dropped. No slot is held while a socket or a disk blocks.

| Three alternating runs on a quiet machine, 30 s after the pause | Before | After |
|---|---|---|
| The keys of `wqkv certs` | Over 400 of 500 reads per second still fail in two runs, and 290 in the third | The last read fails after about 8 s |
| RSA keys of 2,048 bits | No read has succeeded | The last read fails after 21 to 24 s |

What remains of that time is the CPU time of 5,000 handshakes. The fix was not run on 1,000 machines, where the tunnels of the test network also cost much for each new peer.

**Wrong guess.** The first attempt was in the routers: a backoff of up to 19 s after a dial that timed out, in large clusters only. It would have delayed the return of every paused node, and left out small clusters, gRPC callers and earlier clients. It was dropped unmeasured, when five nodes showed the bug.
**Rejected:** first in, first out. It serves the callers that are about to time out, unless it refuses the rest, which then dial sooner.

**Tried later, and dropped:** a backoff for the map fetches of a client without a connection, each of which can cost a handshake on every node. With RSA keys and a pause of 12 s, three pairs of runs on a busy host had 4 to 11% fewer connections, and as many failed reads: 12,100 to 14,600, against 13,200 to 14,000. It would have delayed the discovery of moved nodes by up to 10 s.

**Cost.** Under a lasting flood of handshakes the oldest wait until their callers give up. Outside Linux, an abandoned one is only dropped after 30 s.

**Tests.** `TestBusyServerSignsNoAbandonedHandshake` and `TestNewestWaitingHandshakeGoesFirst`.
