# Simulator seed run of protocol version 4

Seeds 3,000,000 to 3,849,999 ran in batches of 10,000, each on the newest commit of its time, from b4fdedb on. The last 410,000 ran one binary, that of 4dcd430.
That is short of the million that a protocol change should get. None gave a wrong answer or lost a write, and five failed:

| Seeds | Failure |
|---|---|
| 3025600 | No progress after a false lost-state mark during the raise to version 4. Fixed in 0a7a7a4 |
| 3562732; 3760428 and 3797501 have the same message, and were not examined | K141, since fixed; see below |
| 3423676 | No progress under overload; see below |

With `-outages`, 6 of the 3,000 seeds from 500,000 on had no progress within 12 s, all after restarts beside a stalled disk: 500000, 500072, 500716, 501304, 501760 and 502940.
They pass with the [fix of K127](k127-power-loss-with-all-voters-up.md). Three of them now select another outage, and were rerun with their first one.

During the fixes of the outages, seeds 3,850,000 to 4,879,999 and 6,000,000 to 6,249,999 ran in the same way, and none of these 1,280,000 failed.
The 710,000 from 4,420,000 on ran the core of 6a411a8, which is again short of a million. On that core the 3,000 outage seeds pass too.

Seeds 3423676 and 3562732 each fail at 4f22b7e, dcfe995 and 2a7e147. Neither
reports a wrong answer or a loss, but both end before the final linearizability
check. The experiments below ran on a temporary copy of 2a7e147 and are not
committed. To replay a seed:

    go run ./internal/testsupport/sim/cmd/simulate -first SEED -count 1 -trace

## Seed 3562732: a removed leader sends frames to itself

**Symptom.** At 4.212 s: `receive a frame: peer frame of 32 bytes: malformed encoding`.

**Cause.** A product bug. The frame is a heartbeat whose sender and receiver are
the same node, which `Engine.ReceiveFrame` rejects. A temporary panic in
`findOrAddPeer` showed that the node becomes its own peer at 3.561 s. It still
leads a shard whose configurations no longer name it, and the planner lists it
as replaced, so `repeatRemovals` calls `Replica.RepeatRemoval` with the node's
own ID. Unlike `notifyIfRemoved`, that method does not exclude `r.env.Self`.
The release 6a4e5e2 lacks the condition too.

The effect on a real server was not tested. By the code, `Mesh.Send` starts a
dial for the node's own ID, and a rejected frame causes a log entry and a
disconnect from its sender only.

**Proposed fix.** Add `node != r.env.Self` to `RepeatRemoval`, with a scripted
test of a leader that removes itself. With that condition the seed passes; no
other seed or test ran with it apart from 3423676, which still fails.

## Seed 3423676: the liveness check sustains an overload

**Symptom.** At 33.0225 s: `no progress within 30s: the healed cluster does not serve every key`.

**Cause, as far as shown.** Nine nodes share one simulated CPU, and operations
cost 300 times the normal amount. `startLivenessCheck` is open loop: for each of
five keys, it sends a read to every node and a write to the leader every 50 ms,
until one of that kind has a definite answer. That is up to 900 reads and 100
writes per second. At 0.51 ms per request, and 0.69 ms per entry on each of seven
replicas, these probes alone need about one CPU. Thirty routed checks add their
retries.

The data shard has a leader and keeps committing, to index 4605 at 2a7e147. All
10 direct checks succeed in the end. None of the 30 routed checks does; each of
their calls has a timeout of 1 s.

| Diagnostic change | Result |
| --- | --- |
| Direct probes every 200 ms | Passes; the run ends at 24.9 s |
| A second CPU in the convergence phase | Passes; the run ends at 16.3 s |

So the failure depends on the check's own load, and is no deadlock. Either change
also alters the schedule, so this is evidence and not proof. Routed calls do lack
progress for 30 s, and it was not determined whether admission control should
have shed enough load for some to meet their timeout.

At 4f22b7e, n1 also ends as an empty, recovering member of shard 0. That was not
examined: at 2a7e147 n1 is no member of shard 0, and the seed fails all the same.

**Proposed fix, not tried.** Bound the outstanding direct probes per key and node,
and keep the timeouts of 30 s and 1 s. This changes a fault test's workload, so it
needs an independent review. Keep this seed's load as a separate overload test,
to decide whether admission control needs a fix too.

**Later trace.** The seed still fails after the fixes of K125 and K127. In one run all checks succeeded, but the
replicas were not idle at 30 s: the leader was still refusing writes over 5,000 operations old. The check's load is unchanged.

**Cause and fix.** The backlog is finite: with a longer timeout, dedad21 passes at 33.4 s, which is 0.4 s late. The scenario multiplies the cost of an operation by 300 but, unlike `overload.go`,
not the weight of an iteration. So a node admits 2,500 queued and 1,000 pending writes, about 18 s of the one CPU, where a real one would hold 60 ms of work.
The direct probes queued behind the writes of the fault phase, and added 100 writes and 900 reads per second until the first of them was answered. No routed call could meet its 1 s before all that had drained.

The check now sends a node its next probe only after the answer to the last. Its timeouts are unchanged, and it has fewer attempts, so a probe that is never answered now fails it.
With that, dedad21 passes the seed at 19.4 s. `TestLivenessCheckAddsNoBacklog` ran that seed at first. A seed's scenario changes with the simulator, so it now pauses nine nodes and requires exactly one probe for each.

**The old load.** `TestRoutedCallsProgressBesideOpenLoopProbes` keeps it, with nine nodes on one CPU at 300 times the cost, and with the iteration's weight scaled as in `overload.go`. It has no fault phase.
Without that phase's backlog the old load causes no refusal, so the test also runs two and four times that load, and requires refusals there.
All 30 routed calls have a definite answer within 310, 350 and 330 ms. That shows no need to change admission control.

## Review of two relaxed checks

The reviewer, a model, wrote neither change.

- **`TestFixedSeeds` no longer requires a transfer refused on a stalled link.** Accepted. `TestLoggedTransferIsRefusedOnStalledLink` requires the same count from the same oracle,
  and runs the same final checks. It fails if the store debits on a stalled link, which a mutant now shows. The oracle's check of such a debit still runs in every seed.
- **The oracle exempted every `Scan`.** Accepted for a router's search probe: no caller gets its rows, and it changes only a route. The exemption went by the command's kind,
  so a later workload of scans would have passed unchecked. It now needs the probe's wire ID. The simulator still checks no rows of a `Scan`.

## The core of 8d0c555

Seeds 7,100,000 to 7,749,999 and 8,000,000 to 8,099,999 had one failure, [K203](k203-simulated-shard-stays-in-recovery.md), and 3,000 outage seeds from 600,000 on had none. That is again short of a million.
The simulator exercises neither inherited clock readings nor, in the 3,000 seeds examined, a candidate's repair by entries.

## The released core

Seeds 10,000,000 to 10,499,999 and 11,000,000 to 11,499,999 ran on b18aea9, and none of that million failed. They took 92 minutes on 32 CPUs that other tests shared.
The only later change to the product reverts a deferral in the gateway and the router. With it, 400 of those seeds give the same event counts, and 3,000 outage seeds from 700,000 on pass.
