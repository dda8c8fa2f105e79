package sim

// Runs without payments have a tiny idempotency_retention, and some of their writes have an idempotency key with
// first_sent_at. Their late resends cross the end of the retention, under the run's wrong clocks and changes of leader.

import (
	"time"

	"bunting.example/wqkv/internal/core/command"
)

const (
	datedWriteRetention = time.Second
	// datedWriteInterval is the number of operations from one candidate for a dated write to the next.
	datedWriteInterval = 4
	// lateResendDelay outlasts the retention even while the clocks disagree.
	lateResendDelay = 5 * datedWriteRetention / 2
)

// datedWrite is what the oracle knows of an operation with first_sent_at.
type datedWrite struct {
	// recordedAt is when the entry that gave the write a record was appended, or 0.
	recordedAt  time.Duration
	isForgotten bool
}

// maybeDateWrite replaces the request ID of some writes by an idempotency key with first_sent_at.
func (c *cluster) maybeDateWrite(write *operation) {
	if c.settings.IdempotencyRetention != datedWriteRetention || c.protocolVersion != 0 || len(c.operations)%datedWriteInterval != 0 {
		return
	}
	write.command.FirstSentMs = c.readClientClockMs()
	requireNoError("set an idempotency key", write.command.SetIdempotencyKey(write.command.RequestID.String()))
	write.dated = &datedWrite{}
	c.schedule(c.drawDuration(lateResendDelay), func() {
		if !c.areClientsStopped && write.attemptCount > 0 {
			c.sendWithRetries(write, pick(c.random, c.nodes...))
		}
	})
}

// followDatedWrite reports whether an entry of write, or of its Resolve, was refused as expired, and checks that
// against the retention. After any other result the caller requires the first outcome.
func (o *shardOracle) followDatedWrite(write *operation, entry *logEntry, result *command.Result) bool {
	dated := write.dated
	if result.Status != command.StatusExpired && result.Reason != command.ReasonExpired {
		if dated.isForgotten {
			failf("shard %d: request %v gave %+v after it was refused as expired", o.id, write.command.RequestID, result)
		}
		if dated.recordedAt == 0 {
			dated.recordedAt = entry.appendedAt
		}
		return false
	}
	if dated.recordedAt != 0 && entry.appendedAt-dated.recordedAt < datedWriteRetention {
		failf("shard %d: request %v was forgotten after %v", o.id, write.command.RequestID, entry.appendedAt-dated.recordedAt)
	}
	if dated.recordedAt != 0 {
		o.cluster.count("forgotten idempotency key refused")
	}
	dated.isForgotten = true
	if command.PeekKind(entry.payload) == command.Resolve {
		write.resolvedOutcomes = append(write.resolvedOutcomes, result.GetResolveOutcome())
	}
	return true
}
