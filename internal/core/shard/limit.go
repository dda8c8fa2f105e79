package shard

import (
	"fmt"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// SetOversizedMembers tells the shard which members have no more room for it, although they have for their other
// shards. It refuses new data while they keep the rest from being a write quorum.
func (s *Shard) SetOversizedMembers(isOversized func(quorum.NodeID) bool) {
	if !s.HasData() {
		s.isOversized = false
		return
	}
	table, _, _ := s.replica.GetTable()
	receivers := s.replica.GetPolicy().Receivers
	votesWithRoom := 0
	hasOversizedReceiver := false
	for index, node := range s.ListMembers() {
		switch {
		case !receivers.Has(index):
		case isOversized(node):
			hasOversizedReceiver = true
		default:
			votesWithRoom += table.GetVotes(node)
		}
	}
	s.isOversized = hasOversizedReceiver && votesWithRoom < table.WriteThreshold
}

// hasRoom reports whether the leader accepts new data. The system shard must accept the new nodes that end a shortage.
func (s *Shard) hasRoom() bool {
	return s.HasCapacity() && !s.isOversized && !s.isTailFull() || s.GetShard() == quorum.SystemShard
}

func (s *Shard) isTailFull() bool {
	store := s.machine.getStore()
	return max(store.GetOutcomes().GetTailBytes(), store.GetHistory().GetTailBytes()) > s.env.MaxTailBytes
}

// buildLimitRefusal returns the answer to a new write while hasRoom is false.
func (s *Shard) buildLimitRefusal() command.Result {
	return command.Result{Status: command.StatusExhausted, Refusal: command.RefusalResourceLimit, Message: s.describeLimit()}
}

// describeLimit returns "" unless the replica leads, and refuses new data.
func (s *Shard) describeLimit() string {
	switch {
	case !s.IsLeader() || s.hasRoom():
		return ""
	case !s.HasCapacity():
		return s.env.Host.DescribeResourceLimit()
	case s.isTailFull():
		return fmt.Sprintf("over %d KiB of outcomes or history of shard %d wait for an archive file", s.env.MaxTailBytes>>10, s.GetShard())
	}
	return fmt.Sprintf("shard %d is much larger than the others, and its nodes keep their last memory or disk space for those", s.GetShard())
}
