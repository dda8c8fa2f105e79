# K164: started copies of the data directories stopped the running cluster

A copy now waits for its [admission](node-admission.md), which ends the limit below. The checks here guard an admitted copy and a block-level clone.

**Found by** an independent model-run test of the operator's tools. Copies of five running nodes' directories were started at other ports. They exited as duplicates, but 3 to 15 of 16 shards stayed stopped.

**Cause.** A process dialed its peers at once, and checked its address in parallel. A leader heard the copy's boot ID and logged it, which [fences](k3-second-process.md) the live process as lost state. With three of five fenced, nothing recovers.

**Fix.** A process dials no frame connection until one address check has found no other process at its registered address. It still accepts connections, since a peer that reaches it has dialed that address.
Until then each dial asks its own peer to connect to that address, and fails without an answer. If the peer reaches no process, the others get 2 s to contradict it, and a duplicate reported in the last 20 s overrules it. The fencing is unchanged.

**The first fix was incomplete.** Its one shared check passed after 2 s even if no peer had answered. An independent model-run test delayed the running nodes by 800 ms: the copies stopped 7 to 12 of 16 shards in three runs. Now they stop none, in two runs.

**Rejected.** A check only if the listen address differs from `local-address`. An empty directory has no such record, and behind a wildcard the host is unknown until a peer has answered.
Also a shared check with a timeout of 20 s: in a full restart the other peers refuse it at once, and one paused peer would then block all dials for that long.

**Tests.** `TestStartedCopiesSupersedeNoRunningNode`, `TestPeerDialRequiresDialBackResponse`.

**Cost.** One more request per dialed peer, until the check has passed. A moved node whose old address accepts connections and never answers looks like a copy of a slow node, so it joins as a replica 10 s later than with the first fix.
Seconds from the start of a node, with the first fix and now. These are single runs with five nodes, beside other clusters on three CPUs.

| Start | It has routed writes to all shards | It is ready |
|---|---|---|
| All nodes | 1.5, 1.6 | 1.5, 1.6 |
| All but a dead node | 0.9, 0.9 | 0.8, 0.9 |
| All but a paused node | 0.9, 1.0 | 3.3, 3.3 |
| All but a cut-off node | 1.5, 1.7 | 4.4, 1.7 |
| One, beside a paused node | 0.4, 0.3 | 1.3, 1.2 |
| One, beside a cut-off node | 0.3, 0.3 | 0.2, 0.2 |
| New address | 0.3, 0.3 | 2.5, 2.5 |
| New address, beside a paused node | 0.5, 0.5 | 6.1, 5.6 |
| New address, the old one silent (first peer connection: 2.5, 12.3) | 0.7, 0.5 | 14.9, 14.8 |

## A copy from before a move

**Cause.** A copy checked the address in its own map. If the node had moved since, the copy found no process there, or itself, and superseded the running original.

**Fix.** The peer's answer includes the caller's address in the peer's map, and that map's version. If it is newer and the address differs, the copy checks that one.
Test: `TestCopyFromBeforeMoveSupersedesNoRunningNode`. It costs one more request in that case, and earlier releases omit the two fields.

## Limit: an original that no peer reaches

A copy still supersedes it. The same holds if one peer's connection to the original fails over 2 s before any other peer reports it.

**No check can prevent that.** In history 1 the machine of n1 has died, and its directory is started elsewhere from a copy. In history 2 the first process is paused, or cut off from all peers, and the same copy is started.
Until it resumes, every other process receives the same messages in both. History 1 must end with n1 recovered, or no dead node could be moved; a pause has no bound, so no timeout separates them.

**It loses nothing.** A copy by files has lost state and recovers before it counts, and [the entry that ends its recovery](k3-second-process.md) fences the original. A block-level copy is an old disk, which is safe for a minority.
Five real processes, with deposits and then reads through all originals and copies, before, during and after a pause of over 18 s:

| Copied by files | During the pause | After it | Stale reads or lost deposits |
|---|---|---|---|
| 2 of 5, one run | All shards served | All served | 0 |
| 3 of 5, two runs | None served | Some stayed stopped, since three replicas had lost state | 0 |

In one of the two runs `clear-lost-state --all` restarted those shards. In the other it named n2 as damaged, and [refused](k166-zeroed-log-tail.md); probably its old copy had taken over the address, since the other run's logs show the copies trying to.

A later script paused three of five originals for 35 s beside their copies, and 9 to 19 of 32 shards stayed stopped in each of 8 runs. If the originals resumed after 18 s and the copies were ended at most 8 s later, no shard stopped in 8 runs.
With the longer pause the copies can register their own addresses, and the originals then exit. In one run the copies had exited, and `clear-lost-state --all` restarted every shard.
In another they had taken over; stopping them and restarting the originals was not enough, since the map kept the copies' addresses and the command could not reach them.
