package replica

// Inspection is the part of a replica's state that the simulator checks after every iteration.
type Inspection struct {
	Term                                    uint64
	IsLeader, IsCandidate, Recovering, Lost bool
	// The entries in (Base, Last] are in memory, and those up to Saved are in a batch.
	Base, Saved, Committed, Last Position
	AppliedIndex                 uint64
}

// Inspect is a cheap subset of GetStatus with the positions of the log. It changes nothing.
func (r *Replica) Inspect() Inspection {
	return Inspection{
		Term: r.state.Term, IsLeader: r.IsLeader(), IsCandidate: r.role == candidate, Recovering: r.recovery.recovering, Lost: r.state.Lost,
		Base: r.log.base, Saved: r.log.getPosition(r.disk.savedIndex), Committed: r.log.getPosition(r.log.commitIndex), Last: r.log.last,
		AppliedIndex: r.log.appliedIndex,
	}
}

// InspectedEntry is a log entry. Payload is borrowed: a command, an encoded Config, or empty for any other entry.
type InspectedEntry struct {
	Term, PreviousTerm uint64
	Payload            []byte
	IsConfig           bool
}

// InspectEntry requires Base.Index < index <= Last.Index.
func (l *Log) InspectEntry(index uint64) InspectedEntry {
	found := l.getEntry(index)
	if found.kind == incarnationEntry {
		found.payload = nil
	}
	return InspectedEntry{Term: found.term, PreviousTerm: l.getTerm(index - 1), Payload: found.payload, IsConfig: found.kind == configEntry}
}

// DecodeConfig requires IsConfig.
func (e InspectedEntry) DecodeConfig() (Config, error) { return decodeConfig(e.Payload) }
