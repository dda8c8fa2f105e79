# Upgrades under load

## The problem

Commit `2b31e5e` answers a committed command that it does not know as invalid and goes on, so replicas of two releases would diverge
silently. It refuses any `Upgrade` header but `wqkv/1`, and any map whose first byte is not 1.

## Decisions

**Negotiation uses a new header.** `Upgrade: wqkv/2` with a fallback would cost a second connection to every old node. An old node ignores
`Wqkv-Protocol-Version`, and its absence means version 1.

**The cluster has one version, in the map.** A version per shard would let features start earlier, but a replica can move to any node, and a
payment involves two shards. A map is served in the encoding that its reader knows.

**The raise has two phases.** The first plan was to ask all nodes and then commit the map; the old binary would then refuse the new map file. That has two holes.
A node can receive a new command before it has saved the new map, and be downgraded then. And the map file counts as absent when it is damaged.
So each node first raises the format version of its manifest, which lives exactly as long as the log, and stops sending to older peers. The cost: if a node
dies between the phases, the others can no longer go back although the map has the old version.

**A dead node blocks the raise.** Raising without it would be safe, since its old binary would be refused on return. But a node that is only being restarted
would then come back useless, and the operator would lose the rollback without having finished. `status` names the node, and `node remove` ends the wait.

**The raise is automatic.** A command would be a step that gets forgotten, and the fixes that need version 2 would stay off. `--max-protocol-version` defers it for those
who want to watch the last node first.

## The test

`TestUpgradeFromReleasedCommitFailsNoOperation` builds the old commit from git. Its Go client knows every balance in advance and stops at the first error.
The run upgrades four of seven nodes, rolls them back, upgrades them again, wipes one node of each version, finishes, restarts every node once
more, and restores the old binary's backup. It takes 13 s on a shared 22-core machine. A first version compared digests in the middle of the run and timed out,
because replicas under load are never at one index.

## Dropping version 1

Support for running beside version 1 spanned 13 packages. Deleting it left one question: a stopped cluster of version 1 whose nodes all start
with the new binary, which logs commands of version 2 whatever its map says.

| Option | Why not |
|---|---|
| Read a map of version 1 as version 2 | A peer of `8f30b3f` would be accepted while its own map is at 1, and could pass the new commands to a node of `2b31e5e`, which skips them |
| Serve nothing until the raise | The raise needs every node, so one dead node would stop the cluster. It also keeps every `< Version2` branch |
| Bind the directory at the start | An operator who skips a release by mistake could not roll back the first node |

Chosen: the map stays at 1 until the ordinary raise. Meanwhile the node accepts only peers of version 3, and binds its directory at the first of them.
These options were compared by reasoning, not by runs.

The upgrade test had been the only test of a backup of version 1, so that is now a stored file. The released client of the upgrade tests also sends
transfers, holds and captures, which run between old and new replicas.
