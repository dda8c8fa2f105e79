# K512: `settings set` failed on an endpoint that was cut off

**Found by** an independent model-run test of the command line.

**How it showed.** Two of seven nodes were cut off, and `--endpoints` had those two and a third. `settings set read_only=true` and `shard show` failed in two of three runs. The latter said that a serving shard had no leader.

**Cause.** These commands ask the first endpoint that serves a map, which a node without a quorum does too.

**Fix.** After `unavailable`, `settings`, `settings set` and `shard show` check `/readyz` on all endpoints. If the asked node fails it and another passes, they repeat the call there once. The error of a search for a leader now names the node that searched.

**Rejected on paper.** The failover of the `node` commands asks five nodes in turn, so a real outage would take five timeouts to report.

**Cost.** A failure takes up to 2 s longer if an endpoint is silent.

**Later.** `status` got the same fallback as [K514](k514-status-shows-cut-off-view.md).

**Test.** `TestSettingsSetLeavesAnUnreadyEndpointWithoutQuorum`.
