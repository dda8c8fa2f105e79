package shard

// A link keeps its floors for good, and a cluster has one for each pair of shards. The two-phase commit keeps nothing.
// So a leader whose shard has its share of links opens no further one, and collects votes for such transfers instead.
// Each inbox is the end of some outbox, so the limit bounds their total too.

import (
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
)

// linkBytes is the memory of both ends of an idle link, in tables that are half full.
const linkBytes = 260

// SetLinkBudget divides budgetBytes among the node's replicaCount replicas.
func (e *Env) SetLinkBudget(budgetBytes int64, replicaCount int) {
	e.maxOutboxCount = budgetBytes / linkBytes / int64(max(replicaCount, 1))
}

// exceedsLinkLimit reports whether write, a Transfer or a Capture, would add an outbox beyond the limit.
// It judges by the applied state, so the unapplied entries can exceed the limit.
func (s *Shard) exceedsLinkLimit(write *command.Command) bool {
	payments := s.machine.getPayments()
	if int64(payments.CountOutboxes()) < s.env.maxOutboxCount || s.getVersion() < protocol.Version6 || s.env.DataShardCount == 0 {
		return false
	}
	to := write.Transfer.Destination
	if write.Kind == command.Capture {
		to = payments.FindCapturableDestination(write)
	}
	return len(to) > 0 && !payments.HasOutbox(command.FindDataShard(command.HashKey(to), s.env.DataShardCount))
}
