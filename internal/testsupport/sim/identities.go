package sim

// Some writes have an idempotency key, with or without first_sent_at. Clients resend those and the holds long after
// their answers, resolve them, and repeat their closings: when their records are in files, merged, dropped or expired.

import (
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
)

const (
	// shortRetention ends within a run, under its wrong clocks and changes of leader.
	shortRetention = time.Second
	// lateResendDelay outlasts it even while the clocks disagree.
	lateResendDelay = 5 * shortRetention / 2
	// callerClockLead is within what the API allows for the clock that has timed an undated write.
	callerClockLead = 5 * time.Minute
)

type identityWorkload struct {
	retainedWrites map[command.RequestID]*retainedWrite
	// minRetention is the shortest idempotency_retention that any map has had.
	minRetention time.Duration
}

// drawIdentity replaces the request ID of some writes by an idempotency key.
func (c *cluster) drawIdentity(write *command.Command, target *key) {
	if !c.drawPercent(c.keyedPercent) {
		return
	}
	isDated := target.shard.store.GetVersion() >= protocol.Version5 && !c.drawPercent(c.undatedPercent)
	// Version 4 applies a forgotten write again.
	if target.shard.store.GetVersion() < protocol.Version5 && c.minRetention < idempotencyRetention {
		return
	}
	c.setIdempotencyKey(write, isDated)
}

func (c *cluster) setIdempotencyKey(write *command.Command, isDated bool) {
	requireNoError("set an idempotency key", write.SetIdempotencyKey(write.RequestID.String()))
	if isDated {
		write.FirstSentMs = max(write.FirstSentMs, c.readClientClockMs())
	}
}

// trackIdentity follows the creation of any write with its own identity.
func (c *cluster) trackIdentity(write *operation) {
	tracked := c.registerIdentity(write)
	if tracked == nil {
		return
	}
	c.schedule(c.drawDuration(pick(c.random, lateResendDelay/10, lateResendDelay)), func() {
		// A router may still report that its write never takes effect.
		if !c.areClientsStopped && (tracked.recordedAt != 0 || write.attemptCount > 0) {
			c.sendOperationDirectly(c.drawRepeat(tracked))
		}
	})
}

// registerIdentity makes the oracle follow the records of write, unless it needs no check. It then returns nil.
func (c *cluster) registerIdentity(write *operation) *retainedWrite {
	if !write.command.NeedsCheck() {
		return nil
	}
	tracked := &retainedWrite{first: write, createdAt: c.now}
	c.retainedWrites[write.command.RequestID] = tracked
	write.key.shard.retained = append(write.key.shard.retained, tracked)
	return tracked
}

// drawRepeat returns a resend of write, its Resolve, or a closing of its hold.
func (c *cluster) drawRepeat(write *retainedWrite) *operation {
	first := write.first
	subject := c.paymentsByID[first.command.RequestID]
	withLegs := c.ledgerPayments[first.command.RequestID]
	switch {
	case withLegs != nil && withLegs.isHold() && c.drawPercent(60):
		return c.buildLedgerClosing(withLegs, pick(c.random, command.Capture, command.Void))
	case subject != nil && subject.isHold() && c.drawPercent(60):
		return c.buildFollowUp(subject, pick(c.random, command.Capture, command.Void))
	case c.drawPercent(75):
		first.resentBody = c.drawResentBody(write)
		return first
	case withLegs != nil:
		return c.buildLedgerResolve(withLegs)
	case subject != nil:
		return c.buildFollowUp(subject, command.Resolve)
	}
	return c.buildResolveOperation(first)
}

// drawResentBody sometimes adds the first_sent_at that the write lacks, or omits the one that it has. It returns nil otherwise.
func (c *cluster) drawResentBody(write *retainedWrite) []byte {
	resent := write.first.command
	if !resent.HasIdempotencyKey() || !write.first.key.resolvesWrites() || !c.drawPercent(c.undatedPercent) {
		return nil
	}
	// The model translates a digest into a version, in the command but not in its encoding.
	requireNoError("decode a write", resent.Decode(write.first.body))
	if resent.FirstSentMs == 0 {
		resent.FirstSentMs = startUnixMs + write.createdAt.Milliseconds()
		// A finite retention allows for a lower lead, so only a dropped write gets this one.
		if write.isDropped && write.isRecordUndated && write.first.key.shard.store.GetVersion() >= protocol.Version6 {
			resent.FirstSentMs += callerClockLead.Milliseconds()
		}
	} else {
		resent.FirstSentMs = 0
	}
	return resent.AppendTo(nil)
}

// sendOperationDirectly prefers the leader, and starts a new series of retries.
func (c *cluster) sendOperationDirectly(sent *operation) {
	receiver := pick(c.random, c.nodes...)
	if leader := c.findLeader(sent.key.shard); leader != nil && c.drawPercent(70) {
		receiver = leader.node
	}
	sent.attemptCount = min(sent.attemptCount, maxAttemptCount/2)
	c.sendWithRetries(sent, receiver)
}
