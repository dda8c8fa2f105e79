package replica

import "fmt"

// Halt stops a replica whose log or state cannot be trusted. Until its process restarts it sends and
// answers nothing, so the others treat it as failed. It keeps its data, which may be the only copy of a write.
func (r *Replica) Halt(reason string) {
	if !r.IsHalted() {
		r.haltReason, r.deferred = reason, nil
		r.becomeFollower(0)
	}
}

// IsHalted reports whether Halt was called.
func (r *Replica) IsHalted() bool { return r.haltReason != "" }

// checkCommitted reports whether a current leader's entry agrees with the committed part of the log, and halts
// otherwise. They can differ only after more disk losses than the table tolerates; both histories would then be served.
func (r *Replica) checkCommitted(position Position) bool {
	switch {
	case position.Index > r.log.commitIndex || r.log.contains(position):
	case position.Index < r.log.base.Index && position.Term <= r.log.base.Term: // compacted, and terms never fall
	default:
		r.Halt(fmt.Sprintf("the leader of term %d has an entry of term %d at index %d, where this replica has committed another",
			r.state.Term, position.Term, position.Index))
	}
	return !r.IsHalted()
}
