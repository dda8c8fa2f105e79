package replica

// IsIdle reports that Tick has no work until the next input or the next change of a verdict, so that
// a driver can skip it. A member that is down is no work: the change of its verdict resumes the retransmissions.
func (r *Replica) IsIdle() bool {
	switch {
	case r.ownCatchUp.isActive() && !r.IsHalted():
		return false
	case !r.HasData() || r.IsHalted():
		return true
	case r.recovery.recovering || r.IsChanging() || r.NeedsFastTick() || r.HasDeferredReplies() || r.disk.savedCommit < r.log.commitIndex:
		return false
	case !r.IsLeader():
		return r.env.DiskFailed || r.leader != 0 && r.election.leaderCheckAt == 0 && !r.state.Tombstone.IsAfter(r.log.last)
	case r.leadership.quorumLostAt != 0 || r.members.selfIndex < 0 || !r.getPolicy().Eligible.Has(r.members.selfIndex):
		return false
	}
	for index := range r.members.peers {
		member := &r.members.peers[index]
		if index == r.members.selfIndex && (member.matchIndex < r.log.last.Index || member.flags != 0) ||
			index != r.members.selfIndex && !member.isUpToDate(&r.log) && !r.getPolicy().Down.Has(index) {
			return false
		}
	}
	return true
}
