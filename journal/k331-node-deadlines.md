# K331: an overloaded node worked for callers that had left

**Found** by an independent model-run test of the clients: with a timeout of 150 ms, an overload left a fraction of the capacity. This entry has the node's side.

## Cause

A request did not carry its deadline. With [credits first](k330-debits-starve-credits.md), seven nodes on three CPUs completed 28,000 transfers/s, and under 25/s in time:
a full iteration took about 50 ms, and a transfer takes about eight.

## Fix

From protocol version 6, a request carries its caller's remaining time. It is relative, so no clock must agree, and the time in socket buffers is not counted.

- A request waits in the node's queue for at most a quarter of it. Nothing starts or is proposed after the deadline, except begun work.
- `admission.DeadlineWindow` limits the unanswered writes with a timeout of up to 1 s. Once a quarter of their answers take over three quarters of the timeout, it admits what the node completes in half of it.
  It follows only late answers, so a dead shard or one slow node does not shrink it. Longer timeouts are exempt, since only a slow quorum misses them.
- While iterations take over 1/20 of the mean timeout, each starts less, down to a quarter.

## Measurements

Thousand transfers/s in time, of 60 offered by four clients, on a shared host with the old routers, one run each:

| Build | Each second |
|---|---|
| Smaller iterations alone, down to 1/16 | 12, 18, 15, 8, 9, 7 |
| The window alone | 21, 26, 45, 36, 39, 28 |

Smaller iterations alone failed because the latency on shared CPUs is mostly the wait for a CPU. They help at the onset, before the window has seen a late answer.
In the simulator, with the new routers, goodput per second as a share of the capacity:

| Case | The window | With smaller iterations | Down to 1/16 |
|---|---|---|---|
| Transfers, 64 clients, 2.5 times | 83, 113, 115% | 102, 113, 112% | 104, 112, 112% |
| Holds and captures, the same | 43, 80, 79% | 72, 89, 89% | 75, 88, 88% |
| Transfers, 256 clients, 10 times | Not finished | 22, 66% | 16, 61% |

With the old routers and 64 clients, the window alone gave 1,000 to 5,000/s. Probes and 200,000 refusals/s kept the latency above the timeout at any window. The new routers gave 10,000 to 19,000/s.

The script that found the bug requires half of the goodput of clients with the default timeout. It got 44, 55 and 81% in three runs: 22,000 to 28,000/s, against 34,000 to 50,000.
The longer timeout probably gains from larger batches, which a latency below 150 ms rules out on two shared CPUs. Of the offered transfers, 3 to 5% still timed out.
A target of 0.65 of the timeout, with answers late from 0.9, gave 23,000 and 25,000/s and more timeouts, also in the simulator.

## Cost

Two bytes or less in most requests. Where a quarter of a node's writes take over three quarters of a short timeout for another reason than load, such as a slow network, it admits as few as 32 at a time.

## Tests

`admission/deadline_window_test.go`, `engine/iteration_limit_test.go`, and the tests of deadlines in `engine/begun_work_test.go`.
