# Nodes that change their address

## The problem

A node restarted on another port still dialed its peers, so it looked healthy and regained 18 leaderships. Clients and embedded routers dial
the address in the map, and their writes to those shards failed for good.

## Who can tell

| Option | Result |
|---|---|
| Compare `--listen` with the map | Wrong behind a wildcard, a DNS name or a port mapping |
| The node dials itself | Fails behind NAT without hairpinning, and passes behind a firewall |
| Peers dial back before they accept a connection | Adds a round trip to every reconnect, and cuts off a node whose votes are still useful |
| The node asks a peer to dial it, and compares the boot ID | Chosen. Two short connections per node every 5 s |

The same answer shows three more states: a peer's refusal (the node was removed while it was down), no answer (it is isolated, or all its
peers' addresses now belong to another cluster), and another boot ID (a second process under its name, which exits).

An unreachable node sets the flag of a shutdown. Nodes of version 1 understand it, and it already means "keep the votes, hand over the leadership".
The node is eligible until the check says otherwise: starting as ineligible would move every leader after `init` and after a full restart. It is not ready until the check passes.

## When to move

Moving whenever the registered address fails would replace the address of a proxy or port mapping that is briefly down by one that clients may not reach, for good.
So the node records where it listened when its address last worked, and moves only if that has changed. It keeps a DNS name, and tries only the new port with it.

The new address goes through the system shard like any change of the map, so clients of version 1 follow too. That needs a quorum of the system
shard that can still connect. Gossiping addresses outside the map would cover a majority that moves at once; it is not built, since DNS names cover that case.
