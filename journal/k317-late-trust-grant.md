# K317: a grant of `trust-disks` acts after the command has failed

**Found by** an independent model-run test of the leads in [K205's journal](k205-trusted-observed-voter.md).

**How it shows.** A link loses its packets between a node's status reply and its grant. The command exits with 6. TCP delivers the grant when the link returns, and the shard serves.
The operator's declaration covers only the time while the command runs, so a node may have been replaced by then.

**Cause.** `GrantTrust` accepted a grant of any age. An RPC timeout does not help, because it counts from the request's arrival.
The same held for the command's own request to its endpoint, for a call that waited for a stalled event loop, and for `clear-lost-state`.

| Option | Result |
|---|---|
| A deadline on the sender's wall clock | Wrong clocks are likely after the power loss that makes the command necessary |
| Revoke the ID after a failure | The revocation takes the same cut link, and arrives after the grant |
| **A deadline on the receiver's monotonic clock** (chosen) | It assumes only equal rates, and stores nothing |

**Fix.** `NodeInfo` has the process's uptime. The sender reads it, adds what is left of its own deadline once that reply has arrived, and sends the sum with the boot ID.
So the receiver's deadline passes no later than the sender's. The receiver checks it on arrival, and again on the event loop. A sender without an answer waits for its deadline before it reports the failure.
Both commands use this on every hop.

**Cost.** One more round trip for the command, and for each node that `clear-lost-state` reaches. A broken connection is reported only at the timeout.

**Remainder.** A node or command of `cc1d362a` has no such deadline. Refusing it would leave a cluster without recovery in the middle of its upgrade.
A grant that arrives in time and whose answer is lost still counts, although its node is listed as unconfirmed. The declaration covers it.

**Tests.** `declaration_test.go` in `daemon/server` withholds each request until its command has ended. `mutants_declaration_test.go`.
