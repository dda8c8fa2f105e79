package shard

// IsIdle reports that neither Tick nor BeginApplyJob has work until the next input or the next change of a verdict.
// Work with a deadline must make it false; an idle shard is still ticked, but only every few seconds.
func (s *Shard) IsIdle() bool {
	return len(s.proposals) == 0 && len(s.queuedWrites) == 0 && len(s.readBatches) == 0 && len(s.waitingReads) == 0 && len(s.turnQueues) == 0 &&
		!s.machine.hasJob && (s.GetAppliedIndex() == s.replica.GetLog().GetCommitIndex() || s.IsHalted()) && s.replica.IsIdle() && !s.hasPaymentWork() &&
		s.files.IsIdle()
}
