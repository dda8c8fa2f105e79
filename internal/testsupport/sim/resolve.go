package sim

import (
	"slices"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
)

// otherDelta is that of an Add which reuses the identity of a write. No client sends it, except in a Resolve.
const otherDelta = 1 << 40

// buildResolve returns the Resolve of write in any form that the shard of target accepts.
func (c *cluster) buildResolve(target *key, write command.Command) command.Command {
	bare := command.Command{Kind: command.Resolve, RequestID: write.RequestID, Flags: write.Flags & command.FlagIdempotencyKey}
	bare.FirstSentMs = write.FirstSentMs
	switch {
	case !target.resolvesWrites() || c.drawPercent(15):
		return bare
	case c.drawPercent(20):
		other := bare
		other.Kind = command.Add
		other.Add = command.AddArguments{Delta: otherDelta, MaxBalance: command.NoMaxBalance}
		return other.BuildResolve()
	}
	return write.BuildResolve()
}

func (k *key) resolvesWrites() bool { return k.shard.store.GetVersion() >= protocol.Version5 }

// hasOtherArguments reports whether request is a Resolve that must never get the outcome of its identity's write.
func hasOtherArguments(request *command.Command) bool {
	return request.HasResolvedWrite() && request.Add.Delta == otherDelta
}

// checkReuse checks that a committed Resolve is refused only for other arguments, and that these get no outcome.
// isExecuted says whether the identity's write is committed. It reports whether the Resolve was refused.
func (o *shardOracle) checkReuse(resolve *command.Command, result *command.Result, isExecuted bool) bool {
	isRefused := result.Status == command.StatusReused
	hasOutcome := !isRefused && result.Reason != command.ReasonCanceled && result.Reason != command.ReasonExpired
	if isRefused && (!isExecuted || !hasOtherArguments(resolve)) || hasOutcome && hasOtherArguments(resolve) {
		failf("shard %d: the Resolve %+v gave %+v; the write of its identity is executed: %t", o.id, resolve, result, isExecuted)
	}
	if isRefused {
		o.cluster.count("resolved with other arguments")
	}
	return isRefused
}

// sendResolve settles a Put, Delete or Add. It races with the attempts that are still on their way.
func (c *cluster) sendResolve(write *operation) {
	if !c.areClientsStopped {
		c.sendOperation(c.buildResolveOperation(write))
	}
}

func (c *cluster) buildResolveOperation(write *operation) *operation {
	return c.newCheckedOperation(write.key, c.buildResolve(write.key, write.command), func(result *command.Result) {
		if !slices.Contains(write.resolvedOutcomes, result.GetResolveOutcome()) {
			failf("a Resolve of request %v was answered with %s, and its entries gave %v", write.command.RequestID, result.GetResolveOutcome(), write.resolvedOutcomes)
		}
	})
}

// applyResolve checks the store's result of a committed Resolve of write.
func (o *shardOracle) applyResolve(write *operation, result *command.Result) {
	actual, expected := result.GetResolveOutcome(), "canceled"
	switch first := write.committedOutcome; {
	case actual == "expired" && o.isExpired(&write.command):
		expected = actual
	case write.committedAt == 0 && (write.isCanceled || !o.isExpired(&write.command)):
		write.isCanceled = true
	case write.committedAt == 0 || result.Version != first.version || write.command.Kind == command.Add && result.Balance != first.balance:
		failf("shard %d: a Resolve of request %v gave %+v, expected %+v", o.id, write.command.RequestID, result, first)
	case first.status == command.StatusOK:
		expected = "applied"
	default:
		expected = "rejected"
	}
	if actual != expected {
		failf("shard %d: a Resolve of request %v gave %s, expected %s", o.id, write.command.RequestID, actual, expected)
	}
	o.cluster.count("resolved as " + actual)
	write.resolvedOutcomes = append(write.resolvedOutcomes, actual)
}

// predictReplayedRejection returns the outcome of an entry of a canceled write, or of a later entry of a rejected Put.
func (o *operation) predictReplayedRejection() outcome {
	_, predicted := predictOutcome(o.key.getState(), &command.Command{Kind: command.Get}, 0)
	if predicted.status = command.StatusRejected; o.command.Kind == command.Delete {
		predicted.balance = 0
	}
	o.replayedOutcomes = append(o.replayedOutcomes, predicted)
	return predicted
}
