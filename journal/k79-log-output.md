# K79: a closed or blocked log output stopped nodes

**Found by** independent model-run tests of storage and of operators' reports.

**Symptom.** After the reader of their stderr had exited, five of five nodes died of SIGPIPE when one was stopped: a quiet node logs nothing, so the fault waited for an event that reaches all.
With stderr on a stalled disk or a full pipe, `/readyz`, `/startupz` and `/metrics` did not answer.

**Cause.** Go ends a process whose write to descriptor 2 gets `EPIPE`, even if its parent ignored the signal. Every log call wrote synchronously, some under a mutex (`Health.SetFault`) or before a state change (`watchResources`, `runFlusher`).

**Fix.** `server` and `proxy` ignore SIGPIPE, and write stderr through `logqueue.Writer`: 4 MiB, in order, never blocking. Lines beyond it and failed writes count in `wqkv_dropped_log_lines_total`.
The final error message takes the same queue, and the exit waits for it for at most 2 s, so a supervisor sees a failed node exit. The proxy's certificate reload logged through `slog.Default`, which now is that logger.

Moving each log call out of its lock was rejected: a blocked call still stops its goroutine, and every later call site would have to follow the rule.

**Tests.** `TestUnusableLogOutputStopsNeitherNodeNorProxy`, `TestBlockedOutputKeepsTheOldestLinesAndCountsTheRest`.

**Cost.** A SIGKILL or a panic can lose the lines of the last microseconds. The runtime prints a panic itself, so that still waits for a blocked stderr.
