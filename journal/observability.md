# Metrics and the status page

## Timing requests on the event loop

One goroutine handles every request of a node, so its cost per request bounds throughput.

| Option | Result |
|---|---|
| Two clock readings and a Prometheus histogram per request | Not built: atomics and clock calls on the one critical goroutine. |
| Time one request in 64 | Not built: at low rates the histogram is nearly empty, and p99.9 needs 64 times the traffic. |
| Reuse the iteration's clock reading; plain counters owned by the loop (chosen) | 4.0, 9.2 and 7.4 ns per request (`BenchmarkRecordRequest`, on a busy machine). The end-to-end cost was not measured. |

The price is that the histogram omits the wait in the inbox and the last iteration's own duration, so it understates latency
under overload. Redirects and overload refusals are left out of it, because their zero durations would lower the quantiles just when the
cluster is in trouble. A scrape copies the counters through the inbox: 176 series on a node with 8 peers, 14 ms with the TLS handshake.

Labels hold no shard. A scrape asks no other node, since 300 nodes each asking 300 would be quadratic. So "shards not serving" is the
map's count minus the sum of the leaders' reports. In a drill, that alert went pending because a replacement node was missing from the
Prometheus targets; the manual now says so.

## The status page

It is rendered on the server by `html/template` and had no script at first, so the policy is `default-src 'none'` and escaping is the library's job.
[status-and-events.md](status-and-events.md) has the later changes.
Bars are `<progress>` elements, because the policy forbids style attributes. At 300 nodes a table is too long to scan, so above 20 nodes
the page shows a tile per node, one row per cell, and lists only the 20 worst.

## What operator drills found

Nine processes in three zones with TLS, at 2,000 operations/s: a rolling restart, a slow node, a wiped disk, a dead node replaced and a
lost zone, one after another. No operation failed, balances verified, and the slowest write took 131 ms.

- A node on probation showed as healthy with no votes and no explanation, and a dead node showed its last round trip. The cluster status now
  notes the probation and drops the stale latencies.
- For a node delayed by 800 ms the recorded reason is "down (no frames received)": votes move at 0.5 s, before the first delayed frame
  arrives. It was true when it was written, so it stays, and the runbook explains it.
- A node restarted below `--min-free-disk` never became ready. The first guess was a lost probe on idle shards, but plain restarts of an idle
  cluster recover. Leaders send no entries to a member at its limit while the others hold a write quorum, so it cannot finish recovery.

## Following the manual from a release archive

Nine TLS nodes in three zones ran as an unprivileged user from the shipped configuration file, scraped by Prometheus 2.42. At 1,000 to 1,500
operations/s, no operation failed and balances verified through a rolling upgrade, certificate renewal, a CA replacement, and the runbook's
slow node, dead node, lost disk and lost zone. Restores into five and seven nodes exported the same rows as their source.

- `node add` never returned while another node was slow or down. A shard counted as moving whenever its members differed from the map's,
  which a substitute makes true for as long as the fault lasts. Now only a move that can proceed counts, and the command also waits for
  the joining nodes to be healthy, so that it cannot report success for a node that is down.
- Replacing a zone without updating the Prometheus targets fired the alert for shards not serving. The runbook now has that step.
- "Shards not serving" reached -5, because nodes are scraped at different times and a moved leadership counts twice. The panel is clamped.
- Ten of the 16 alert rules fired on real faults. Those for write latency, low disk and flapping votes were pending when their faults
  ended; those for a failed disk, high memory and stalled recovery were not provoked.
- Every query of the 21 panels returned data. Grafana was not available, so their rendering is untested. So is the unit's sandboxing:
  `systemd-analyze verify` accepts the unit, but no systemd was running.

## The remaining alert rules

Prometheus 2.34 scraped one local cluster per condition, with the shipped thresholds and durations. All six rules fired.

| Rule | Condition |
|---|---|
| `WqkvDiskFailed` | `prlimit --fsize=1` on a node under load |
| `WqkvWriteLatencyHigh` | Every node's flushes delayed by 150 ms |
| `WqkvDiskLow` | `--min-free-disk` above a quarter of the free space |
| `WqkvMemoryHigh` | 22,500 values of 8,000 bytes with `--memory-limit 256MiB` |
| `WqkvVotesFlapping` | One node delayed for 5 s after each probation: 1,340 reweights in 15 minutes, against a threshold of 516 |
| `WqkvRecoveryStalled` | One of six nodes restarted below `--min-free-disk`. With seven nodes the alert cleared, correctly: the replicas moved to the spare |

On a healthy TLS cluster no rule was even pending in 33 minutes, 17 of them at 2,000 operations/s, and all 30 dashboard queries returned data.

Stopping whole clusters afterward exposed a gap: it raised only the warning for failed scrapes, because the rule for shards not serving
has no series then. `WqkvClusterUnreachable` covers it.
