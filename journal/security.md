# Security: client certificates that carry the role

## Problem

Three interfaces (gRPC, JSON, framed) and the peer protocol need authentication and three client roles. A node
must authenticate callers while the system shard is down, and the result has to work with curl and grpcurl.

## Options

| Option | Outcome |
|---|---|
| Tokens stored in the system shard | Not built. Revocable, but authentication would depend on the system shard, and peers need certificates anyway. |
| A token file per node | Not built. A second secret to distribute and reload, with no gain over a certificate. |
| The role in the certificate's OU | Chosen. One mechanism for clients and peers, no state, one map lookup per HTTP request. Its price is that revocation needs a separate list; see below. |

Framed connections start as an HTTP Upgrade on the API port, so one route table (`internal/server/routes.go`)
holds every path and its role. A service's prefix carries its highest role and single methods are lowered, so a
method added later is closed by default. The OU is `wqkv-admin`, not `admin`, because a company CA may well have
issued `OU=admin` for something else.

## Reloading the CA

`tls.Config.RootCAs` cannot change once a configuration is in use, so the dialer verifies in `VerifyConnection`.
That callback does not know an IP address that was dialed, because it is not sent as SNI. Nodes trust each other
equally, so the dialer asks only whether the server is a node of this CA: every node certificate has the fixed name
`node.wqkv.internal`. As a side effect a node can change its address without a new certificate.

Files are reread during a handshake, at most once a second, instead of by a watcher or SIGHUP: no goroutine, and
the same code serves clients. A certificate and its key are not replaced atomically, so a mismatched pair keeps
the previous one. Session tickets are off, so that every connection is verified against the current CA.

## Revocation

At first a certificate could be withdrawn only by replacing the CA and restarting every node.

| Option | Outcome |
|---|---|
| A CRL (`x509.ParseRevocationList`) | Not built. It needs `ca.key` during the incident and the serial number of the leaked certificate, which `--renew` has overwritten. Existing CAs lack the `cRLSign` usage, and a CRL expires. |
| A list in the system shard | Not built. One write would reach all nodes, but authentication would depend on that shard. |
| A text file of common names | Chosen. One `echo` covers every renewal of the name. The replacement needs a new name, and the files can diverge, so an alert compares their sizes. |

A check per request is not enough: a framed session makes one HTTP request in its life, and the HTTP/2 server caches a connection's
handlers. So the node closes the sockets, and polls the file instead of reading it during a handshake. With all three interfaces
under load on nine nodes, the last success of a listed name came within a second of the change. A Go client that is already running then
times out instead of reporting `permission_denied`, because it treats any failed dial as an unreachable node.

## Connection limit

`netutil.LimitListener` blocks `Accept` at the limit. Peers share the port, so clients could keep a restarted node from its
cluster. A second port for peers would change every address. A refusal in the TLS handshake reaches the caller as "bad certificate".
So a connection is counted at its first authenticated request, and until then sits in a bounded list that evicts its oldest entry.
With a limit of 20, 30 client connections and 2,000 idle sockets, a node refused 10 clients and held 1,073 descriptors. A
restarted peer reconnected, `wqkv status` answered, and a Go client read through the other nodes. That run also refused
Prometheus, which hid the cause and fired the alert for shards not serving, so `/metrics` is now exempt. A flood that opens the whole
list's worth of sockets within one handshake can still evict a peer's; that needs a firewall.

## Browsers

`http.CrossOriginProtection` looks like the answer, but it lets every GET through, and both an Upgrade and a CPU
profile are GETs, so `security.CheckOrigin` applies the `Origin` and `Sec-Fetch-Site` checks to all methods. DNS
rebinding makes a page same-origin, so a plaintext loopback listener also checks `Host`. Applying that check
to every loopback connection was rejected: with `--insecure`, a machine's own host name often resolves to 127.0.1.1,
and nodes that share the machine would refuse each other.

## Switches that are off

- `--insecure` saves certificates and the CPU below, and gives every caller full access. It is for isolated test networks.
- `--enable-fault-injection` lets an admin degrade a node until the fault is cleared. It is for tests and drills.
  Admin calls do not use the peer connections, and the response to `SetFault` is exempt from the delay that it
  sets. Otherwise the caller would learn of an 800 ms fault 800 ms after its onset.

## What TLS costs

`GOMAXPROCS=8 go test -run '^$' -bench Interfaces -benchtime 2s ./internal/server`: five nodes with five replicas
and 256 closed-loop callers in one process, 80% reads, 20% writes, real flushes. CPU is for the whole process, callers
included. Three alternating runs on a 32-core AMD EPYC that was busy with other work (load average 19 to 23).

| Interface | Plaintext, CPU µs/op | TLS, CPU µs/op | Plaintext, ops/s | TLS, ops/s |
|---|---|---|---|---|
| Framed | 37.3, 37.2, 37.7 | 42.9, 45.2, 43.4 | 157k, 154k, 149k | 135k, 122k, 129k |
| gRPC | 320, 347, 347 | 312, 341, 334 | 21k, 19k, 20k | 22k, 18k, 23k |

On the framed path TLS adds 15 to 21% CPU at this low concurrency, where frames are small. On gRPC it is lost in
the noise. In a profile of the plaintext gRPC run, everything under the server's `ServeHTTP` (role check, connect, routing)
is 19% of the samples, so tuning the handlers alone cannot make plain gRPC much faster.

## Two defaults that extended a credential

**A connection outlived its certificate,** since TLS checks one only in the handshake, and sessions last for months. A node now closes each accepted connection when the caller's chain or its own expires. That covers both ends, since only nodes accept connections.
A check per request would have missed upgraded sessions, and cost time on the hot path; a timer per connection costs none. It runs on the monotonic clock, so a later step of the wall clock shifts the close by that step.
A connection from before a renewal is closed at the old expiry too, and its client dials again.

**Every local user could act with a proxy's certificate,** through its default loopback port. With a certificate the default is now a socket of mode 600 in the working directory. In `/tmp` another user could create it first, and a service often has no `XDG_RUNTIME_DIR`.
Without a certificate the port stays the default, since the nodes are then as open as the proxy.
