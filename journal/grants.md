# Grants by key prefix

**Problem.** Every service that moves money had the `write` role, with which one `Add` created 1,000,000 and left no log line.

| Where the rules are | Why not |
|---|---|
| In the certificate | A change needs a new certificate, and the old one stays valid |
| In the cluster map | One source for all nodes, but taking a right away would need a quorum of the system shard, and every client downloads the map |
| **In a file on each node** | Chosen, like the deny list. Files can differ, so a checksum is a metric and a difference is an alert |

**Where the check is.** A node's gRPC and JSON callers reach the shards through its embedded router, which has the node's own access. A check in the router, by its caller ID, looked like the one place for all of them.
But the zero ID is the router's owner, and `Scan` passes none, so an omission would have allowed the request. The check is instead on the `Command` that every single-key method and every frame becomes, with a table by kind in which no entry is a denial.
A method of several keys cannot be defined without naming its operation and its keys. A test takes the methods from the service's descriptor, and calls each through every path with four certificates.

**What the first list of operations missed.**

- `transfer` alone could still create spendable money: `min_balance: -1000000` from an empty key. That needs `overdraw`.
- The Go client finds a lost shard with a `Scan` of one key and no prefix. Denying it made a limited client unable to follow a rebuild, allowing it leaked a key of each shard, and answering it with nothing would have been a wrong answer to a real `Scan`.
  The probe now has a prefix that no key can have.
- A `Resolve` cancels a write that has not arrived, so it needs that write's operations.

**Exports are all or nothing.** The rows honour a prefix, but the command joins the transfers in transit of all shards, and checks a proof over each destination's hash and amount.
Blanking foreign keys would need a second form of that join, and a snapshot defers the writes of the whole cluster anyway. So `export` is granted only with the prefix `""`, and the file refuses another. `Scan` and `Watch` with a snapshot serve a prefix.

**A wider `Scan` is denied, not filtered,** because a reconciliation would take the filtered sum for the total.

## What a new operator found

An independent, model-run review tried the grants from the docs, on seven real processes, through the command, JSON and the proxy. A certificate with `read` and `transfer` on `account/` read and changed no other key.

- **The proxy exited at its start with any certificate that has a prefix.** Its readiness check read `wqkv/probe/...`, and took the denial for a refusal of the certificate. The test of every path had no proxy. It now sends the Go client's probe.
- Only the first error of a file was logged, so after a partial correction the log named a mistake that was gone. An unknown field was not named.
- `capture` and `void` closed any hold of a granted first key, also one that another certificate had opened with legs outside the prefix. That was first only documented. The next section has the fix.

## The legs of a closing

A closing names only the hold's first key, and the node that has the caller's certificate does not have the hold.

| Option | Why not |
|---|---|
| The node reads the hold first | A hold that arrives between the read and the closing is closed unchecked. Canceling it first costs a second commit, and both the session and the gateway would need a chain of requests |
| The hold stores the certificate that opened it | A settlement service could no longer close a checkout's holds, and the state grows |
| The closing carries the certificate's name, and the leader looks it up | The nodes' files can differ, and apply cannot read one. The leader alone misses a hold that is in its log and not yet applied |
| **The node attaches the granted prefixes, and the shard compares them with the legs** | Chosen |

The leader checks an open hold before it asks any other shard to reserve money, and then removes the prefixes, so the log seldom has them. Otherwise apply checks. They are outside the fingerprint, so a repeat through another certificate gets the first outcome.

A payee passes with `transfer_to`, so the grants that open a hold need only `capture` and `void` on its payers to close it. The price: the shard's denials are not in `wqkv_grant_denials_total`,
and at protocol version 4 such a closing is refused, since no entry can carry the prefixes. A closing that finds no hold still cancels that identity, whatever its legs would have been. That moves no money.

## An import outside its grant

Each row is checked when it arrives, so a file with one foreign key was written in part, although the command promises that a bad row writes nothing. The command now asks a node for the prefixes that its certificate may import to,
and reads the file once more unless they cover all keys. Sending every key for a check would have doubled the traffic. A grant that is removed during the run still stops it halfway.
