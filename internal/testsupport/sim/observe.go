package sim

import "bunting.example/wqkv/internal/core/shard"

// observedReplica is a replica's state at the end of the last iteration.
type observedReplica struct {
	shard.Inspection
	// last is nil for a replica without data.
	last *logEntry
}

// sampledReplicaCount is the number of replicas without a message that observeActiveReplicas visits.
const sampledReplicaCount = 32

func (p *process) observeReplicas() {
	if p.cluster.samplesReplicas && p.isIterating {
		p.observeActiveReplicas()
		return
	}
	for _, oracle := range p.cluster.shards {
		p.observeIfChanged(oracle)
	}
}

// observeActiveReplicas visits the replicas that have received a message, and a few others in turn. Visiting thousands
// would take most of a run's time. The CPU cost of an entry is then charged in full, but some of it later.
func (p *process) observeActiveReplicas() {
	shards := p.cluster.shards
	for _, id := range p.activeShards {
		if int(id) < len(shards) {
			p.observeIfChanged(shards[id])
		}
	}
	p.activeShards = p.activeShards[:0]
	for range sampledReplicaCount {
		p.sampledShardIndex = (p.sampledShardIndex + 1) % len(shards)
		p.observeIfChanged(shards[p.sampledShardIndex])
	}
}

func (p *process) observeIfChanged(oracle *shardOracle) {
	source := p.engine.InspectReplica(oracle.id)
	if source == nil {
		return
	}
	state := source.Inspect()
	if state != p.replicas[oracle.id].Inspection {
		p.observeReplica(oracle, source, &state)
	}
}

func (p *process) observeReplica(oracle *shardOracle, source *shard.Shard, state *shard.Inspection) {
	c, previous := p.cluster, p.replicas[oracle.id]
	if c.trace != nil {
		c.tracef("shard %d %s %+v", oracle.id, p.name, *state)
	}
	p.replicas[oracle.id] = observedReplica{Inspection: *state}
	if p.isIterating { // a start is free, and a state copy costs as much as its entries
		p.chargeCPU(c.costs.appendedEntry, max(int(state.Last.Index)-int(previous.Last.Index), 0))
		p.chargeCPU(c.costs.appliedEntry, max(int(state.AppliedIndex)-int(previous.AppliedIndex), 0))
	}
	if c.isOracleOff {
		return
	}
	if state.Term < previous.Term {
		failf("shard %d: the term of %s fell from %d to %d", oracle.id, p.name, previous.Term, state.Term)
	}
	if state.Last.Index == 0 {
		if previous.last != nil {
			c.count("replica removed")
			oracle.removePins(func(held pin) bool { return held.keeper == p })
		}
		return
	}
	isNewLeader := state.IsLeader && (!previous.IsLeader || previous.Term != state.Term)
	if isNewLeader {
		oracle.recordLeader(state.Term, p)
		p.countElection(state)
	}
	if state.Last != previous.Last {
		// The entries up to the previous commit index cannot have changed.
		for index := max(state.Base.Index, previous.Committed.Index) + 1; index <= state.Last.Index; index++ {
			oracle.recordEntry(p, index, source.InspectEntry(index))
		}
	}
	last := oracle.findEntry(state.Last)
	p.replicas[oracle.id].last = last
	if isNewLeader {
		p.checkVotes(oracle.id, last)
	}
	if previous.last != nil && !isAncestor(previous.last, last) {
		c.count("uncommitted entries truncated")
		if previous.last.config != last.config && !isAncestor(oracle.findEntry(previous.last.config.position), last) {
			c.count("uncommitted configuration truncated")
		}
	}
	if state.Committed != previous.Committed {
		oracle.recordCommit(p, state)
	}
	oracle.chargeAppendedWrites()
	// OpenView would finish a pending job, and so hide it from the inputs that follow.
	if state.HasPendingJob {
		if previous.HasPendingJob && state.Last != previous.Last {
			c.count("append while an apply job is pending")
		}
	} else if state.AppliedIndex != previous.AppliedIndex || previous.HasPendingJob {
		view := source.OpenView()
		if digest, expected := computeDigest(view), oracle.committed[state.AppliedIndex-1].digest; digest != expected {
			failf("shard %d: the digest of %s at index %d is %x, expected %x", oracle.id, p.name, state.AppliedIndex, digest, expected)
		}
	}
	// The entry at index commitIndexesAtBoot+1 has that offset in oracle.committed.
	if offset := p.commitIndexesAtBoot[oracle.id]; !state.Recovering && (state.Committed.Index <= offset || !oracle.committed[offset].flushedOn.has(p.node)) {
		failf("shard %d: %s ended its recovery before it flushed a committed entry after index %d", oracle.id, p.name, offset)
	}
	if previous.Lost && !state.Lost {
		c.count("recovery from lost state")
	}
}

// finishApplyJobs has the effect of an operator's status request, at a fraction of its cost.
func (p *process) finishApplyJobs() {
	for _, oracle := range p.cluster.shards {
		local := p.engine.InspectReplica(oracle.id)
		if local != nil && local.HasData() {
			local.GetStatus()
		}
	}
}

func (p *process) countElection(newLeader *shard.Inspection) {
	if newLeader.Recovering {
		p.cluster.count("leader elected while recovering")
	}
	if newLeader.Lost {
		p.cluster.count("leader elected with lost state")
	}
}

func isAncestor(ancestor, entry *logEntry) bool {
	for entry.position.Index > ancestor.position.Index {
		entry = entry.parent
	}
	return entry == ancestor
}

// listSavedEntries returns each replica's last entry that is in a batch.
func (p *process) listSavedEntries() []*logEntry {
	saved := make([]*logEntry, 0, len(p.replicas))
	for id := range p.replicas {
		if state := &p.replicas[id]; state.last != nil {
			saved = append(saved, p.cluster.shards[id].findEntry(state.Saved))
		}
	}
	return saved
}

func (p *process) markFlushed(saved []*logEntry) {
	for _, entry := range saved {
		for ; entry != nil && !entry.flushedOn.has(p.node); entry = entry.parent {
			entry.flushedOn |= p.bit
		}
	}
}
