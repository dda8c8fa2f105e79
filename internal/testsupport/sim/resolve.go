package sim

import (
	"slices"

	"bunting.example/wqkv/internal/core/command"
)

// sendResolve settles a Put, Delete or Add by its identity. It races with the attempts that are still on their way.
func (c *cluster) sendResolve(write *operation) {
	if c.areClientsStopped {
		return
	}
	resolve := command.Command{Kind: command.Resolve, RequestID: write.command.RequestID, Flags: write.command.Flags}
	resolve.FirstSentMs = write.command.FirstSentMs
	c.sendOperation(c.newCheckedOperation(write.key, resolve, func(result *command.Result) {
		if !slices.Contains(write.resolvedOutcomes, result.GetResolveOutcome()) {
			failf("a Resolve of request %v was answered with %s, and its entries gave %v", write.command.RequestID, result.GetResolveOutcome(), write.resolvedOutcomes)
		}
	}))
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
