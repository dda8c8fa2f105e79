# K68: a DNS fault made every serving node unready

**Found by** an independent model-run test that replayed other systems' incident reports.

**How it showed.** With SERVFAIL from DNS, all five nodes failed `/readyz` within 4 s, and 140 of 178 `Add`s through HAProxy failed. With one silent DNS server of two, a restarted node never passed `/startupz`.

**Cause.** The address check dials new connections, and each dial looked its name up again within the 2 s of the connect timeout. The resolver turns to its second server after 5 s, and a canceled lookup starts at the first again.

**Fix.** All of a node's and a client's dials resolve through one cache (transport/resolve.go). A lookup runs to its end even if its dial gives up. A dial waits 100 ms for a fresh answer, and otherwise uses the last one.

The first version missed the command line, as an independent model-run test showed: `node add` timed out at every endpoint. It uses the cache now, and `init`, `node add`, `node remove` and a salvage took 5 to 43 s beside a silent server. `TestAdminCallUsesLastAddressDuringDNSOutage` fails without that.

**Rejected.** Keeping a confirmed address after an inconclusive check: it helps no restarted node, no status query and no reconnect. Longer timeouts: each is a limit for a slow node too.
Dropping the last answer at NXDOMAIN: a lost zone would again make all nodes unready.

**Tests.** transport/resolve_test.go. They test the new cache, so they cannot run against the earlier code; both scripts failed before and pass now.

**Cost.** A deleted record goes unnoticed until a restart. While DNS is slow, the first dial after a changed record goes to the old address. A process that starts during a complete DNS outage still reaches nobody.
