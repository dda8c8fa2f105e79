# Reusing a removed node's name

**Problem.** A node's ID was the hash of its name, and the tombstone of a removed node kept that name for good. A StatefulSet that scales from 9 to 6 and back creates `wqkv-6` again, and `node add` refused it.
The tombstone cannot simply go: it is what refuses a removed process, which may have a map in which it is active and replicas from before its removal.

| Option | Why not |
|---|---|
| Put a random suffix in each pod's name | The name would have to be stored on the volume, so a lost volume could not be admitted again as the same member |
| Revive the tombstone under its ID | The retained volume would return as an old disk that nobody counts. Several of them exceed the minority that the protocol tolerates |
| A random ID for each data directory | An empty directory that is admitted again must keep its member's ID, and nodes of the previous release derive IDs from names |
| **The first free ID of `name`, `name#2`, ...** | Chosen. A first node keeps its ID, so no existing map, marker file or peer changes. The map always stored IDs, so its format is the same |

**Where a node learns its ID.** The first plan was to store nothing: a node never saves a map whose newest node of its name is another, so its own map says who it is.
That fails when only the map file is lost, since a bound directory fetches its map again without an admission, and the old volume would have become the new node. So the manifest has the ID too.

An empty node cannot know its ID before its first map, while the engine, the mesh and the flush marker take it at their construction. Making it mutable would have touched all three.
The process closes the empty node and opens it again, as an admitted copy already does.
The first version closed the port for that moment, on the guess that `node add` would have made its last call. But a peer's dial can deliver the map first, and the command then failed in 3 of 3 runs on busy CPUs. The socket now stays open, and queues the callers.

**Names are not enough on the wire.** The old volume answers at the same DNS name as its successor. Peers send both IDs if they are not the derived ones, and every other request that names a node has `Wqkv-Node-Id`.
A process of the previous release ignores both, so reuse needs protocol version 5, at which such a process is refused anyway.
