package replica

// IsIdle reports that Tick has no work until the next input or the next change of a verdict, so that
// a driver can skip it. A member that is down is no work: the change of its verdict resumes the retransmissions.
func (r *Replica) IsIdle() bool {
	switch {
	case !r.HasData() || r.IsHalted():
		return true
	case r.recovering || r.IsChanging() || r.NeedsFastTick() || r.HasDeferredReplies() || r.savedCommit < r.commitIndex:
		return false
	case !r.IsLeader():
		return r.env.DiskFailed || r.leader != 0 && r.leaderCheckAt == 0 && !r.state.Tombstone.IsAfter(r.log.last)
	case r.quorumLostAt != 0 || r.selfIndex < 0 || !r.getPolicy().Eligible.Has(r.selfIndex):
		return false
	}
	for index := range r.peers {
		member := &r.peers[index]
		if index == r.selfIndex && (member.matchIndex < r.log.last.Index || member.flags != 0) ||
			index != r.selfIndex && !r.isUpToDate(member) && !r.getPolicy().Down.Has(index) {
			return false
		}
	}
	return true
}
