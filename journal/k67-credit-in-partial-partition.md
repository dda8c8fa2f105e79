# K67: a transfer stayed in transit during a partial partition

**Found by** an independent model-run test of payments.

**Symptom.** The source's leader reached only one member of the destination, which had no quorum. Both shards served, but the debited transfer was still in transit after 30 s.

**Cause.** A credit was relayed only if every member of its destination was unreachable.

**Fix** (`router/core/detour.go`). It is also relayed after 400 ms without a definite answer, and at once while relays keep answering. The relay is a further attempt with its own pacing: in place of the direct one, it would cut credits off from a destination that is only slow.
Relays now include the rest of the source's cell, since rebuilds may have replaced all its intended members.

**Tests.** `TestCreditIsRelayedPastAMemberWithoutQuorum` and `TestRelayedCreditsStillGoToTheirDestination`. The second showed that a relay through the destination's own leader blocks the direct attempt on that connection, so none is sent there.
On real processes the transfer is applied after 0.5 s.

**Cost.** A destination that is down or very slow gets up to five more attempts a second from each source node.
