# Cluster and node identity

## The problem

n3 died and another cluster's n3 started at its address: 30 of 320 reads returned that cluster's balances. Peer connections
already carried cluster ID and names. The Go client compared only the node name, and the embedded router, admin calls and backups compared nothing.
`TestForeignNodeAtMemberAddressIsNeverUsed` reproduces it: with the comparison disabled, the third key read has the foreign value.

## Options

| Option | Result |
|---|---|
| The cluster ID in node certificates | Does nothing without TLS, and the ID does not exist when certificates are issued. Not built |
| The cluster ID in every request frame | 8 bytes per request, for what cannot change during a connection. Not built |
| Headers in the handshake, checked by both ends | Chosen. No cost per operation. The server's check stops a write before its effect; the caller's covers servers that check nothing |

A node of version 1 reports no cluster ID. While its own map is at version 1, a caller fetches that node's map after the response and
reads the ID there. After the raise it refuses such an answer. A foreign node of version 1 can still execute an admin call before its answer is discarded.

## The released Go client

It sends no identity, so a server cannot refuse it. It does compare the `Wqkv-Node` response header with the name in its map, and the
servers write that map. So they serve it names of the form `n3@CLUSTER-ID`.

The difficulty is a client that fetched its map before the raise and has plain names. The node must answer with the form that the client has.

| Option | Result |
|---|---|
| Switch map and answer together at the raise | The client refreshes its map at most every 10 s, and not in its first 10 s. Until then every new dial fails. Rejected by reading its code |
| Switch the answer some time after the map | The same gap, in the other direction |
| Qualify only in clusters created at version 2 | Safe, but leaves out upgraded clusters, which are the ones that have released clients |
| Mark the address in a qualified map, and read the mark from `Host` | Chosen, together with the previous row. `:007400` is the same port to Go's dialer |

A first version of the test passed with the qualification removed. Its load began with a write, which the foreign follower redirected
to a name that exists in both clusters, so no read ever went there; and it ended before a second client had started. The load now reads first and opens a client every ten rounds.

What is left: a released client with a map from before the raise, against a foreign cluster that was also created at version 1.

## Endpoints in two clusters

The first answer used to win, so one list could mean either cluster. A majority vote would guess. Refusing every disagreement would
stop all new clients while a foreign node has a dead member's address, which is the case above. The rule is therefore: take the only cluster
whose map lists every endpoint that answered, or refuse. It costs a starting client up to seven maps instead of one, and 100 ms if an endpoint is slow.

## Empty nodes and lost maps

- A node that lost only its `cluster-map` file kept its log and adopted any cluster's map. The manifest now has the cluster ID.
- An empty node checked a caller's cluster ID before it had a map, and its name afterwards. If two clusters dialed it at once, the loser was admitted. It now checks again.
- A session with an empty node outlived that node's joining another cluster. An empty node now matches no cluster ID and no released client's map.
- An empty node that two clusters list cannot know which is meant: that is exactly the state after a lost disk. So it now waits for an [admission](node-admission.md).
