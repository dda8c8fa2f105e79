# K24: a state copy stops all writes, and a distant replica never catches up

**Found** in the first [fault runs](fault-runs.md) and documented as limits; reproduced by an independent model-run test.
A shard refused every write for seconds while one wiped member got its copy. A member 150 ms away from a shard with 9 MB/s was ready in 0 of 11 samples, and got one copy after another.

**Causes.** The leader kept the entries after a copy only in memory, 32 MiB of them, and [refused writes](resource-limits.md#catch-up) to stay below that. It sent a member 1 MiB per round trip, and counted it as ready only within half of that.

## The backlog

No write is refused for a lagging member any more. Entries that leave the memory and that it still needs go to files of 1 MiB on the leader's disk, and are later sent as ordinary appends, also to old releases.
They are stored like checkpoints that no base record names, so every start deletes them.

If a member can keep up at all, the shard writes less than its own size during a copy. So the backlog is bounded by four times the state, or 80 MiB. A member that merely lags gets one of twice the state, beyond which a copy is cheaper.

| Rejected on paper | Why |
|---|---|
| More memory | It only moves the threshold |
| Reading the node's log | It interleaves all shards, has no index, and would have to outlive their checkpoints |
| Entries inside the copy's stream | The receiver must then save a second checkpoint, during which the next backlog grows |
| Throttling writes to the member's speed | One slow replica would set the shard's throughput |

**Regression.** An independent model-run test saw a healthy node fail its disk for a "deleted" file. Every successful read marked a checkpoint as required, which was right while only a start read them.
A change of leader deleted a backlog file during its read, and the read then required it again. Only a file that the store found at its start, and has not deleted, now becomes required so
(`TestReadCheckpointIsRequiredUnlessDeletedDuringRead`). That covers the load of a state copy too.

## Changes of leader

That passed the scripts, and still failed a harder run: 240 MB, a copy of about 25 s, 4.8 MB/s of writes, and CPUs so busy that a takeover came every 5 s. After 80 s the replica had installed nothing.
It refused each copy for its old term, and each new leader began another. Three rules end that:

- A deposed leader's copy is installed if it is ahead of the whole log. Its state is committed, so it replaces nothing that could still commit.
- The receiver tells all members, in a `CatchUpNotice` every 200 ms, which entries it will need. All keep a backlog, until it has caught up or has been silent for 15 s.
- A leader that has those entries starts no copy, unless the receiver finds the sender down.

The first version withdrew the third request at the installation, before the new leader knew of that, and so caused a second copy. With that fixed, the replica caught up in 52 s, across a takeover.
The simulator (seed 735) then found notices without end on an idle shard; the replica now asks its leader for an append. It also found backlog files that outlived the catch-up by 15 s, which a last notice now ends.
Its other failures (outage seed 107660) came from its model: a real empty node fetches the map before it reads a copy's header, and the simulated one did not.

**Regression.** An independent model-run test throttled the leader to 2 Mbit/s during a copy. Its successor waited for that copy for over 40 s, where a new one took 0.6 s.
The receiver now also asks for a second copy once a deposed sender has been suspect for 2 s (`TestStateCopyOfSlowDeposedLeaderIsNotAwaited`). It asks for no third while both run, so that a busy cell still finishes one.

## The window

The leader times one append per round trip, and doubles a member's window while more data in flight does not delay the acknowledgement. Scaling by the measured round trip alone would feed on its own queue on a saturated link.
All extensions of a node share 32 MiB, or a 32nd of its memory limit. Entries in flight stay in memory, and count as caught up.

`TestSlowCatchUpConvergesInBoundedSpace` again requires readiness of the delayed node under unpaced writes.

**Tests.** `backlog_test.go` of the engine, two mutants, the simulator's outage "slow state copy" and the fault `slow-state-copy`.
`TestCatchUpConvergesUnderLargeWrites` expected refusals and two copies; it now expects none and one.

**Cost.** Every member writes those entries twice. Members of an earlier release keep none, so a copy is repeated if one of them takes over. A member that is slower than its shard's writes stays behind until they slow down, as does one whose leader has no disk space for the backlog.

## The slow, deposed sender

An independent model-run retest of the rule above failed in 6 of 7 runs. A throttled sender is suspect for only 0.25 s, since its round trip then recovers, and the Go test used a slow disk.

**Fix.** The receiver asks for another copy 2 s after the sender has ceased to lead, whatever its verdict. The timeout grows 16 times with each copy in flight, so a second slow sender is replaced too, and a busy cell still finishes one.
After an installation only a suspect sender is replaced. Otherwise each finished copy would make room for another while leaders change faster than copies finish.
With the leader throttled to 2 Mbit/s, the replica caught up in 2.6 to 2.8 s in three runs; dedad21 took 18 s in one.

The first version made the new leader wait for its own copy, so a healthy first one that was nearly done no longer counted (outage seed 10095).
Now whichever ends first counts: the members keep the entries after the older copy, and the leader continues from it once it is installed (`TestReplacedStateCopyCountsIfItEndsFirst`).

An independent model-run test then put the receiver behind a link of 2 MB/s. One change of leader raised its catch-up from 11 s to 20 s, since both copies shared that link.
The receiver now aborts a replacement that after 2 s is behind the earlier copy and not twice as fast, and waits 16 times longer before the next (`TestReplacementIsAbortedUnlessFaster`). That run then took 14 s, and one with four changes 12 s.

**Rejected on paper.** A minimum rate is a threshold that a sender just above it defeats, and the copy's own earlier rate misses a sender that was slow from the start.

**Tests.** `TestStateCopyOfHealthyDeposedLeaderIsReplaced`, and `TestCatchUpEndsUnderFrequentChangesOfLeader` for the busy cell.

**Cost.** A healthy copy that outlasts a change of leader by 2 s shares the receiver's link and disk with a second one for about 2 s.
