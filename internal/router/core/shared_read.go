package core

// While a popular key's shard waits for a quorum, its reads would fill the router's window and the replicas' queues.
// So once several of one caller's Gets of a key are late, the next one is delayed a little, and those that arrive
// meanwhile share its request. journal/shared-reads.md has the measurements.
//
// Invariant: a read shares only a request that has no attempt yet. Every attempt therefore follows the
// read's start, and its answer precedes the read's end, which is all that linearizability needs.

import (
	"bytes"
	"time"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
)

// minLateReads keeps the tail of a healthy shard from delaying any read.
const minLateReads = 8

// lateKeyID includes the flow, so that no caller waits in another's part of a queue.
type lateKeyID struct {
	flow    admission.FlowID
	keyHash uint64
}

// lateKey is in its route's lateKeys while lateCount is positive.
type lateKey struct {
	id lateKeyID
	// lateCount counts the unfinished Gets from lateReadAge on, except those that share a request.
	lateCount int
	// newest is the latest Get that was delayed. It may have been sent, or have ended.
	newest attemptID
}

// sharedRequest joins the reads that wait for one answer.
type sharedRequest struct {
	// senderID names the read that has the attempts. The others, in sharerIDs, send nothing. Any of them may have ended.
	senderID  attemptID
	sharerIDs []attemptID
}

// readSharing is the state of a Get.
type readSharing struct {
	// lateKey is nil until the read is counted there.
	lateKey *lateKey
	// shared is nil if the read has its request to itself.
	shared   *sharedRequest
	isSharer bool
	// hasNoCaller marks a sender whose own call has ended. Its request continues until the last sharer's deadline.
	hasNoCaller bool
}

// findLateKey returns nil unless the reads of key should share requests.
func (r *route) findLateKey(flow admission.FlowID, key []byte) *lateKey {
	if found := r.lateKeys[lateKeyID{flow, command.HashKey(key)}]; found != nil && found.lateCount >= minLateReads {
		return found
	}
	return nil
}

// findUnsentRead returns the read whose request can be shared, or nil.
func (p *partition) findUnsentRead(key *lateKey) *operation {
	if op := p.findOperation(key.newest); op != nil && op.sendCount == 0 && !op.hasFinalStatus {
		return op
	}
	return nil
}

// shareRequest makes op, which has no attempt, wait for the unsent read of key, or become that read.
func (p *partition) shareRequest(op *operation, key *lateKey, now time.Duration) {
	switch unsent := p.findUnsentRead(key); {
	// The time that a request may spend in queues and on refusals is a share of its sender's timeout.
	case unsent == nil || unsent.deadline+maxSharingDelay < op.deadline:
		key.newest = p.buildAttemptID(op, 0)
		op.laneID = laneSlow // the reads that queued before sharing began may wait for a small window
		op.retryAt = now + min(time.Duration(key.lateCount)*sharingDelayStep, maxSharingDelay, (op.deadline-now)/4)
	case bytes.Equal(unsent.body, op.body):
		if unsent.shared == nil {
			unsent.shared = &sharedRequest{senderID: key.newest}
		}
		op.shared, op.isSharer = unsent.shared, true
		op.shared.sharerIDs = append(op.shared.sharerIDs, p.buildAttemptID(op, 0))
		op.route.reads.count++ // the shard stays hot
	}
}

// countLateRead returns the time at which to call it again for op, which sends its own request.
func (op *operation) countLateRead(now time.Duration) time.Duration {
	if op.kind != command.Get || op.lateKey != nil {
		return op.deadline
	}
	if now < op.startedAt+lateReadAge {
		return op.startedAt + lateReadAge
	}
	id := lateKeyID{op.flow, command.HashEncodedKey(op.body)}
	if op.lateKey = op.route.lateKeys[id]; op.lateKey == nil {
		if op.route.lateKeys == nil {
			op.route.lateKeys = map[lateKeyID]*lateKey{}
		}
		op.lateKey = &lateKey{id: id}
		op.route.lateKeys[id] = op.lateKey
	}
	op.lateKey.lateCount++
	return op.deadline
}

// uncountLateRead precedes the release of op.
func (op *operation) uncountLateRead() {
	if op.lateKey.lateCount--; op.lateKey.lateCount == 0 {
		delete(op.route.lateKeys, op.lateKey.id)
	}
	if len(op.route.lateKeys) == 0 {
		op.route.lateKeys = nil // a map keeps the memory of its largest size
	}
}

// listSharers returns the reads that wait for the request of op. They may have ended.
func (op *operation) listSharers() []attemptID {
	if op.shared == nil || op.isSharer {
		return nil
	}
	return op.shared.sharerIDs
}

// answerSharers ends the sharers of op with its definite result. It releases operations, so no loop over p.active may call it.
func (p *partition) answerSharers(op *operation, source *Session, result *command.Result) {
	for _, id := range op.listSharers() {
		if sharer := p.findOperation(id); sharer != nil {
			if sharer.responder != nil {
				*sharer.responder = source.id
			}
			own := *result
			own.Value = bytes.Clone(result.Value) // a callback may overwrite its value
			p.completions = append(p.completions, completion{callback: p.releaseOperation(sharer), result: own})
		}
	}
}

// failSharers lets the next tick end the sharers of op with its failure.
func (p *partition) failSharers(op *operation, failure *command.Result) {
	for _, id := range op.listSharers() {
		if sharer := p.findOperation(id); sharer != nil {
			sharer.finalStatus, sharer.hasFinalStatus = failure.Status, true
			sharer.message, sharer.refusal = failure.Message, failure.Refusal
			p.setWakeTime(sharer, 0)
		}
	}
}

// findLatestSharerDeadline returns 0 unless a read waits for the request of op.
func (p *partition) findLatestSharerDeadline(op *operation) (deadline time.Duration) {
	for _, id := range op.listSharers() {
		if sharer := p.findOperation(id); sharer != nil {
			deadline = max(deadline, sharer.deadline)
		}
	}
	return deadline
}

// detachCaller ends the call of op with failure. Its attempts remain, since a new request would double the sharers' latency.
func (p *partition) detachCaller(op *operation, failure command.Result) {
	p.completions = append(p.completions, completion{callback: op.callback, result: failure})
	op.callback, op.responder, op.hasNoCaller = func(*command.Result) {}, nil, true
	p.setWakeTime(op, 0)
}

// leaveSharedRequest precedes the end of op by its own deadline or caller, which must not end the others.
func (p *partition) leaveSharedRequest(op *operation) {
	if sender := p.findOperation(op.shared.senderID); sender != nil && op.isSharer {
		op.copyExplanation(sender)
	}
	op.shared = nil
}

// copyExplanation gives op what its timeout reports of the attempts of sender.
func (op *operation) copyExplanation(sender *operation) {
	op.message, op.refusal, op.sendCount = sender.message, sender.refusal, sender.sendCount
}
