package core

// The error classes rest on one invariant: every attempt of a write that left
// this process is in op.attempts, or was answered with a status that means
// "never takes effect", or has set op.isUncertain. All failures pass through
// fail, which reports unknown unless only the second kind remains.

import (
	"cmp"
	"fmt"
	"math/bits"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// immediateRetryCount refusals are retried with no backoff, enough to follow a stale route.
const immediateRetryCount = 2

type attemptRole uint8

const (
	rolePrimary   attemptRole = iota // a read, or a write sent to the presumed leader
	roleDiscovery                    // a write sent to another replica to discover the leader
	roleRelay                        // a write that another replica passes to the leader
	roleDetour                       // a credit that a node near its source passes to the leader
)

func (r attemptRole) isRelayed() bool { return r == roleRelay || r == roleDetour }

type attempt struct {
	conn   *Connection
	sentAt time.Duration
	// windowPosition is that of the lane's window at sentAt.
	windowPosition admission.Position
	laneID         laneID
	role           attemptRole
}

// operation is a reusable slot for one call.
type operation struct {
	slot        uint32
	generation  uint32
	activeIndex int
	body        []byte // the encoded command
	operationState
	attempts [maxAttempts]attempt // valid where attemptMask has a bit
}

// operationState is the part of an operation that is cleared on release.
type operationState struct {
	callback  Callback
	responder *quorum.NodeID
	route     *route
	flow      admission.FlowID
	weight    int
	// queuedUntil is zero unless the operation waits for a permit. isCongested means that it has waited for long.
	queuedUntil time.Duration
	// dequeuedAt is the end of the latest such wait, which says nothing about the shard.
	dequeuedAt time.Duration
	isNewWork  bool
	// isExcess means that a queue has taken the operation beyond its limit, as part of a burst.
	isExcess bool
	nodePermit
	// laneQueueNode has counted the operation in its laneQueuedCount, or is nil.
	laneQueueNode *Session
	isCongested   bool
	laneID        laneID
	// permitExpiresAt is zero without a permit.
	permitExpiresAt     time.Duration
	startedAt, deadline time.Duration
	lastSentAt          time.Duration
	kind                command.Kind
	isRead, canRelay    bool
	// isTurn marks a read that only the leader answers well, and waitsForTurn one that the leader may queue.
	isTurn, waitsForTurn bool
	isUncertain          bool           // an attempt that is no longer in flight may take effect
	creditSource         quorum.ShardID // of a credit, or of the read that probes its destination
	isOverdue            bool           // see Options.IsOverdue
	hasTwoCommits        bool           // the leader answers only after another shard has committed the credit
	mayWaitForFiles      bool           // a read whose duration says nothing about its node's other answers
	isCostly             bool           // a read that may pass over a file, of which only its replica keeps the rest
	startsWithRelay      bool           // attempts[0] is a relay that replaces the attempt on the leader
	hasSpeculativeCopy   bool           // the write was copied while its leader was not silent
	mayHaveStaleRoute    bool           // the first choice of op has answered like a node without a replica
	attemptMask          uint8
	sendCount            int

	refusalCount   int
	refusedBy      *Session      // source of the latest refusal
	redirectTarget *Session      // for a read: the replica that is ahead, or that may have its files
	unreadableAt   []*Session    // for a read: the replicas that lack a file which it needs
	retryAt        time.Duration // end of the backoff
	// isBackingOff means that the latest refusal was for overload, so that no other replica need be asked before retryAt.
	isBackingOff   bool
	slowestRefusal time.Duration // longest time that a node took to refuse
	finalStatus    command.Status
	hasFinalStatus bool            // finalStatus ends the call once no attempt is in flight
	message        string          // the latest explanation from a node
	refusal        command.Refusal // the cause that came with message

	readSharing
}

// findAttempt returns the index of the attempt in flight on conn, or -1.
func (op *operation) findAttempt(conn *Connection) int {
	for mask := op.attemptMask; mask != 0; mask &= mask - 1 {
		if index := bits.TrailingZeros8(mask); op.attempts[index].conn == conn {
			return index
		}
	}
	return -1
}

// iterateAttempts yields the attempts in flight.
func (op *operation) iterateAttempts(yield func(*attempt) bool) {
	for mask := op.attemptMask; mask != 0; mask &= mask - 1 {
		if !yield(&op.attempts[bits.TrailingZeros8(mask)]) {
			return
		}
	}
}

func (op *operation) isAnswerExpected() bool {
	for pending := range op.iterateAttempts {
		if pending.conn.getHealth() != unresponsive {
			return true
		}
	}
	return false
}

func (op *operation) removeAttempt(index int) { op.attemptMask &^= 1 << index }

// noteRefusal starts a jittered exponential backoff from base to limit.
func (p *partition) noteRefusal(op *operation, source *Session, now, base, limit time.Duration) {
	op.refusalCount++
	op.refusedBy = source
	op.isBackingOff = false
	if op.refusalCount > immediateRetryCount {
		backoff := min(base<<min(op.refusalCount-immediateRetryCount, 16), limit)
		op.retryAt = now + drawBackoff(&p.random, backoff)
	}
}

// send starts an attempt on conn and reports whether it could.
func (p *partition) send(op *operation, conn *Connection, role attemptRole, now time.Duration) bool {
	index := bits.TrailingZeros8(^op.attemptMask)
	// Discovery attempts and detours have their own intervals.
	classProgress := op.getProgress()
	isResend := op.sendCount > 0 && role != roleDiscovery && role != roleDetour
	isPaced, isLateWrite := isResend && classProgress.isInOutage(now), isResend && !op.isRead && now-op.startedAt >= permitLifetime
	if index == maxAttempts || isPaced && now < classProgress.nextResendAt || isLateWrite && now < op.route.nextWriteResendAt {
		return false
	}
	request := command.SessionRequest{ID: uint64(p.buildAttemptID(op, index)), Shard: op.route.shard, Body: op.body}
	if role.isRelayed() {
		request.Flags = command.SessionRelay
	}
	if op.route.clusterMap.Supports(protocol.Version6) {
		request.TimeoutMs = command.ToTimeoutMs(max(op.deadline, p.findLatestSharerDeadline(op)) - now)
	}
	if !conn.enqueue(&request) {
		return false
	}
	if isPaced {
		classProgress.nextResendAt = max(classProgress.nextResendAt, now-maxResendCredit) + maxUnavailableBackoff
	}
	if role != rolePrimary && op.sendCount > 0 {
		p.core.extraMessages.spendMessage(op.sendCount > 1, now)
	}
	if isLateWrite {
		op.route.nextWriteResendAt = max(op.route.nextWriteResendAt, now-maxLatePermits*writeResendInterval) + writeResendInterval
	}
	op.attempts[index] = attempt{conn: conn, sentAt: now, windowPosition: op.getLane().window.GetPosition(), laneID: op.laneID, role: role}
	op.attemptMask |= 1 << index
	op.lastSentAt = now
	op.sendCount++
	return true
}

// advance sends what op needs now and sets its next wake time, or ends it.
func (p *partition) advance(op *operation, now time.Duration) {
	if op.hasNoCaller {
		op.deadline = p.findLatestSharerDeadline(op)
	}
	wakeAt := op.deadline
	if now > op.startedAt {
		p.getRoute(p.core.host.GetMap(), op.route.shard) // the dials of op may have caused a refresh
	}
	if op.waitsForNode && op.node != op.route.leader {
		op.leaveNodeQueue(now)
		op.node = nil
	}
	isSearching := op.needsSearch(now)
	if isSearching {
		p.core.advanceSearch(op, now)
	}
	switch {
	case op.hasFinalStatus && (op.attemptMask == 0 || op.isRead):
		p.fail(op, op.finalStatus, op.refusal, op.message)
		return
	case now >= op.deadline:
		op.noteTimeout(now)
		p.expire(op, "deadline exceeded")
		return
	case op.isSharer:
		p.setWakeTime(op, op.deadline)
		return
	case op.hasFinalStatus: // an attempt in flight may still succeed
	case p.core.mustRefuseQueued(op, now):
		p.refuseQueuedOperation(op, now)
		return
	case !p.acquirePermit(op, now) || !p.acquireNodePermit(op, now):
		wakeAt = op.getQueueCheckTime(now)
	case op.isRead:
		wakeAt = p.addDetour(op, now, p.advanceRead(op, now))
	default:
		wakeAt = p.addDetour(op, now, p.advanceReplicaAttempts(op, now))
	}
	// This follows the attempt to send, whose dials find out when a denial has ended.
	if op.attemptMask == 0 {
		if err := op.route.findDenial(now); err != nil {
			p.fail(op, command.StatusDenied, command.RefusalNone, err.Error())
			return
		}
	}
	if isSearching {
		wakeAt = min(wakeAt, now+searchStepInterval)
	}
	p.releaseUnusedPermit(op, now)
	p.setWakeTime(op, min(wakeAt, cmp.Or(op.permitExpiresAt, op.deadline), op.countLateRead(now), op.deadline))
}

// expire ends op for a reason of the caller's side, with the best available explanation.
func (p *partition) expire(op *operation, reason string) {
	hasSharers := !op.hasNoCaller && !p.isClosed && p.findLatestSharerDeadline(op) != 0
	if op.shared != nil && !hasSharers {
		p.leaveSharedRequest(op)
	}
	detail := op.message
	if detail == "" {
		detail = op.route.describeFailure()
	}
	refusal, message := cmp.Or(op.refusal, command.RefusalTimeout), fmt.Sprintf("%s (%s after %d attempts)", detail, reason, op.sendCount)
	if hasSharers {
		p.detachCaller(op, command.Result{Status: command.StatusUnavailable, Refusal: refusal, Message: message})
		return
	}
	p.fail(op, command.StatusUnavailable, refusal, message)
}

func (p *partition) fail(op *operation, status command.Status, refusal command.Refusal, message string) {
	isUncertain := op.isUncertain || op.attemptMask != 0
	result := command.Result{Status: status, Refusal: refusal, Message: message}
	switch {
	case op.isRead || status == command.StatusReused: // an ID that is recorded with other arguments cannot apply these
	case op.kind.IsWrite():
		id := writeIdentity{command.PeekRequestID(op.body), command.HashEncodedKey(op.body), op.kind.IsClosing()}
		result = p.core.classifyFailure(id, isUncertain, result)
	case isUncertain:
		result.Status = command.StatusUnknown // the command has no request ID
	}
	p.failSharers(op, &result)
	p.completions = append(p.completions, completion{callback: p.releaseOperation(op), result: result})
}
