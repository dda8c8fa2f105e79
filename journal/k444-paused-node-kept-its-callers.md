# K444: a paused node kept its gRPC callers

**Found** by an independent model-run test of the connectors.

**How it showed.** From 20 s after a node's SIGSTOP, every grpcio call through `examples/haproxy.cfg` still failed, and one in seven with the library's own health checks.

**Cause.** Both relied on the node to close its connections, or to report on the health stream. HAProxy ended no session, and the Python example sent no PINGs. The Node example did.

**Fix.** Either part suffices behind HAProxy.

- The Python example turns on keepalive, and the docs ask for it in every language.
- HAProxy closes the connections of a node that has failed `/healthz` four times, 2 s apart. A stopping node has 5 s for its requests.
  A server has only one check, so readiness moved to a backend of its own, which `use-server` rules consult.

Afterwards none of 290 calls failed on either path, nor through HAProxy without keepalive.

## What failed

- **`leastconn` for retries.** Two stopped nodes still counted as live and had the fewest connections, so retries alternated between them. `TestNodeShutdownFailsNoCallBehindABalancer` caught it. Retries now go round robin.
- **On paper: `shutdown-sessions` on `/readyz`** would fail the calls of a node that is slow or drains.
- **On paper: a short `grpc_read_timeout` in nginx** would repeat the calls of a busy node on all others.

**Cost.** A third line per node in `haproxy.cfg`, and a PING per idle connection every 4 s.

**Remains.** nginx answers PINGs itself and polls nothing, so it avoids neither a slow nor a paused node.

**Tests.** `examples/paused_node_test.go`.
