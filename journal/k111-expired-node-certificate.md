# K111: a node with an expired certificate kept its leaderships

**Found by** an independent model-run test of the clients.

**Symptom.** The certificate of one node of five expired. Through a new proxy, 17 of 64 writes still failed 30 s later.

**Cause.** Peer connections outlive the certificate, so the node stayed leader, but every new session failed its handshake. Its address check could dial no peer, which counted as isolation, and an isolated node does not hand over.

**Fix.** A node that reaches no peer while its certificate chain has expired counts as unreachable, as it does without file descriptors. It hands over until a check succeeds again.
The expiry alone does not suffice, so that a wrong clock changes nothing while the peers accept the node.

**Test.** `TestNodeWithExpiredCertificateHandsOver`. On real processes, all 64 writes apply.

**Cost.** None. Writes can still fail for the 5 s between two address checks.
