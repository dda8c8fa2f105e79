# A process joined with any directory

## The problem

Three known issues had one cause: a process acted as a member as soon as it had the member's name, whatever its directory was.

| Issue | Directory | Effect on commit `ef65440` |
|---|---|---|
| [K9](k9-foreign-cluster.md) | Empty, of a new cluster, at a dead member's address | It joined the old cluster, and a test write turned a balance of 1,000 into 5 |
| [K189](k189-start-before-mount.md) | An empty mount point | Its flushes were witnessed, so three intact disks counted as rolled back |
| [K164](k164-started-copies-stopped-cluster.md) | A copy, beside a paused original | It fenced the original and took its address; 14 of 32 shards stayed stopped |

Each entry proves that the process cannot tell its case from a legitimate recovery. All three proofs assume that the recovery needs no input. The fix asks for one.

## Options

| Option | Result |
|---|---|
| A `format` command, as in TigerBeetle, and a cluster ID on every call | Not built. Every deployment and client changes, and a container that formats at each start has the old bugs |
| Refuse a directory from another machine too | Not built. A pod's volume moves routinely, and it is not a copy: no original remains |
| Record the admission in the cluster map | Not built. It needs the system shard's quorum, which the returning nodes may be needed for |
| `node add` admits the process, in its memory | Chosen. It changes no format and no peer message, so it works beside `ef65440` and survives a rollback |

## Design

**An empty node** saves a first map only if a command has admitted it to that cluster, `rejoin-cluster-id` names the cluster, or the map has its boot ID. The last rule keeps `init` as it was: its map still spreads by gossip.
A directory that has lost only its map is still bound to its cluster, and needs nothing.

**A copy** is not replayed. Replaying it and only withholding the map looked simpler, but fails either way. With the flush marker attached, a copy on the original's machine overwrites the original's marker.
Without it, an old copy is no longer recognized as behind its own flushes, which `clear-lost-state` relies on. Replay also erases the sign of the copy, so a restart would admit it.
So a small server holds the port until the admission, and the node opens afterwards. Nothing is stored, and a restart between two steps returns to waiting.

**`rejoin-cluster-id` admits a copy only at its registered address.** A copy usually comes with a copied configuration, so a setting that admitted it anywhere would have kept K164. An empty node never could join elsewhere.

**A repeated `init`** must finish after a node's restart, so it admits empty members. A deployment script that runs `init` each time would then bring K189 back, so it refuses if the cluster may have a key.
The first check counted the keys in the nodes' reports, and an independent model-run test passed it in two ways, each of which left intact disks marked as rolled back and their shards stopped.
An empty coordinator has no map, so all its requests failed, and errors counted as no keys. And a restarted replica has not applied its last entries until a leader commits them.
It now asks the initialized nodes directly, fails if one does not answer, and takes a shard with entries and no leader for one with keys.

**The command admits directly** if no endpoint serves a map, as when all nodes are copies, and below protocol version 5, where the node that is asked may be of `ef65440` and admit nobody.

**A wrong guess.** `node add` first stopped waiting for the shards only if that call had admitted every listed node. A repeat after an interruption then waited forever for shards that needed `clear-lost-state`, the next step of the runbook. It now also reads that state from the status.

## The client

A majority of endpoints used to confirm a cluster, so a client with two reused addresses and one paused or restarting node of its own followed the foreign cluster. Now the map must account for every endpoint: it serves the map, is listed in it, or is empty.
Excusing an endpoint that refuses the connection would keep more clients starting, but a node that replays its log refuses too. A removed node's address counts beside a majority, since it stays in configurations after every `node replace`.

**Cost.** Without a cluster ID, a client no longer starts while one endpoint is down and not in the map, such as a node's former address. The commands' default endpoints are now five, which every local cluster has.

## What remains

- Endpoints that all belong to another cluster, or that its map lists, address that cluster.
- A block-level clone keeps its inodes, and a copy without its manifest looks like a damaged original. Both join as before, as an old or damaged disk.
- `rejoin-cluster-id` brings K189 back for the nodes that have it, and an operator can admit a copy whose original is only paused.

## Tests

`server/admission_test.go` has the three issues and the interrupted commands, `test/admission_test.go` the commands on real processes and beside `ef65440`, and `identity/discovery_test.go` the client.
