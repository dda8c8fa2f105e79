package replica

// A node that lacks the memory for two states of a shard installs a state copy as soon as its checkpoint is durable,
// frees the old state, and only then loads the new one. The disk is complete throughout, so the replica keeps voting
// and acknowledging. It must not lead, and it reports no commit index, so that its leader does not count it as ready.

// BeginStateLoad follows a ReceiveStateCopy whose state the application has yet to load.
func (r *Replica) BeginStateLoad() { r.isLoading = true }

// IsLoading is true from BeginStateLoad until the load ends or the state is replaced again.
func (r *Replica) IsLoading() bool { return r.isLoading }

// FinishStateLoad reports that the application has the state.
func (r *Replica) FinishStateLoad() { r.isLoading = false }

// AbandonStateLoad treats the state as lost, as a start does with an unreadable checkpoint.
func (r *Replica) AbandonStateLoad() {
	r.beginRecovery()
	r.state.Lost = true
	r.application.DiscardState()
	r.replaceState(Base{}, 0)
	if r.leader != 0 {
		r.send(r.leader, Message{Kind: LeaderCheck})
	}
}

func (r *Replica) getReportedCommit() uint64 {
	if r.isLoading {
		return 0
	}
	return r.log.commitIndex
}

// isLoadBehind bounds the entries that wait in memory for the end of a load.
func (r *Replica) isLoadBehind() bool {
	return r.isLoading && len(r.log.data) > stateCopyRetentionFactor*r.env.RetainedLogBytes
}
