package core

import (
	"cmp"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/prefetch"
	"bunting.example/wqkv/internal/core/command"
)

// latencySample contains the shortest read and write round trips of one frame, or
// zero. The minimum excludes operations that waited for their key or shard.
type latencySample struct {
	read, write  time.Duration
	longestWrite time.Duration
}

func (s *latencySample) add(isRead bool, elapsed time.Duration) {
	shortest := &s.write
	if isRead {
		shortest = &s.read
	} else {
		s.longestWrite = max(s.longestWrite, elapsed)
	}
	if *shortest == 0 || elapsed < *shortest {
		*shortest = max(elapsed, 1)
	}
}

// isCongested reports whether result asks the router to send less.
func isCongested(result *command.Result) bool {
	return result.IsCongested || isOverloadRefusal(result)
}

func isOverloadRefusal(result *command.Result) bool {
	return result.Refusal == command.RefusalQueueFull || result.Refusal == command.RefusalOverload
}

// CountAnswers returns how many attempts the nodes have answered with a result or with their overload.
func (r *Core) CountAnswers() (answerCount uint64) {
	for index := range r.partitions {
		p := &r.partitions[index]
		p.mutex.Lock()
		answerCount += p.answerCount
		p.mutex.Unlock()
	}
	return answerCount
}

// handleResponse applies the answer to one attempt on conn.
func (r *Core) handleResponse(conn *Connection, id attemptID, result *command.Result, now time.Duration, sample *latencySample) {
	p := &r.partitions[id.getPartition()]
	p.mutex.Lock()
	op := p.findOperation(id)
	if op == nil || op.findAttempt(conn) != int(id.getIndex()) {
		p.mutex.Unlock()
		conn.session.admission.noteLateResult(result, now)
		return
	}
	prefetch.Slice(op.body[:min(len(op.body), 1)]) // the callback's next operation overwrites it
	result.AssignNumber(op.kind)
	answered := op.attempts[id.getIndex()]
	op.removeAttempt(int(id.getIndex()))
	shardRoute := op.route
	previousLeader := shardRoute.leader
	hasNewLeader := r.applyHints(op, &answered, result, now)
	if hasNewLeader {
		previousLeader.discoveries.refill(now)
		previousLeader.needlessCopiesUntil.Store(0)
	} else {
		op.noteConfirmedLeader(&answered, result, now)
	}
	if !op.isRead && result.Status == command.StatusRedirect && result.Leader == shardRoute.leader.id {
		shardRoute.leaderConfirmedBy = conn.session
	}
	r.noteAnsweredCopy(op, &answered, hasNewLeader || result.Status.IsDefinite(), now)
	r.noteSuccessor(op, &answered, result)
	if answered.role != roleDiscovery {
		shardRoute.lanes[answered.laneID].window.NoteResult(isCongested(result), answered.windowPosition, now)
	}
	// A redirect or a relay says nothing about the leader's queue.
	node := op.node
	if answered.role == rolePrimary && op.weight == 1 {
		cmp.Or(node, conn.session).noteResult(op, result, answered.sentAt, now)
	}
	op.noteSignOfLife(&answered, result, now)

	if result.Status.IsDefinite() || result.Status == command.StatusExhausted {
		p.answerCount++
	}
	var callback Callback
	if !result.Status.IsDefinite() {
		if p.recordFailure(op, &answered, result, now); op.hasFinalStatus {
			op.getLane().throughput.AddCompletion(op.weight, now) // a final refusal drains the queue too
		}
		p.advance(op, now)
	} else {
		if answered.role == rolePrimary && op.hasTwoCommits {
			sample.add(false, (now-answered.sentAt)/2)
		} else if answered.role == rolePrimary && !op.isTurn && !op.mayWaitForFiles {
			sample.add(op.isRead, now-answered.sentAt)
		}
		for earlier := range op.iterateAttempts {
			// Its response will find no operation, so take the lower bound now. If the node
			// has answered other reads meanwhile, this one waited for its key, as it would anywhere.
			if op.isRead && !op.waitsForTurn && !op.mayWaitForFiles && earlier.sentAt < answered.sentAt && earlier.conn.readAnsweredAt.Load() < answered.sentAt {
				earlier.conn.readLatency.add(now - earlier.sentAt)
			}
		}
		switch answered.role {
		case rolePrimary:
			if op.hasSpeculativeCopy && conn.session == shardRoute.leader && shardRoute.leaderChangedAt < op.startedAt {
				conn.session.discoveries.noteNeedlessCopy(now-answered.sentAt, now)
			}
		case roleRelay:
			shardRoute.nextRelayAt = 0
			if !op.isTurn { // it has no flush, and may have waited for other callers
				shardRoute.leader.relayPath.addSample(conn.session, now-answered.sentAt)
			}
		case roleDetour:
			shardRoute.detour.answeredAt = now
		}
		if op.responder != nil {
			*op.responder = conn.session.id
		}
		op.getProgress().waitingSince, shardRoute.search.answeredAt = now, now
		op.getLane().throughput.AddCompletion(op.weight, now)
		result.IsCongested = result.IsCongested || op.isCongested
		p.answerSharers(op, conn.session, result)
		callback = p.releaseOperation(op)
	}
	if hasNewLeader {
		p.redirectWaitingWrites(shardRoute, now)
	}
	p.startQueuedOperations(shardRoute, now)
	p.unlockAndComplete()
	if node != nil {
		node.startQueuedOperations(now)
	}
	if callback != nil {
		callback(result)
	}
}

// recordFailure updates the retry state of op from an attempt that gave no answer.
func (p *partition) recordFailure(op *operation, answered *attempt, result *command.Result, now time.Duration) {
	source, status, previousRefusal := answered.conn.session, result.Status, op.refusal
	if status == command.StatusUnknown {
		op.isUncertain = true
	}
	if result.Message != "" && !op.hasFinalStatus && (status != command.StatusRedirect || op.message == "") {
		op.message, op.refusal = result.Message, result.Refusal
	}
	// The time for which the node was paused or cut off does not predict its next refusal.
	op.slowestRefusal = max(op.slowestRefusal, now-max(answered.sentAt, answered.conn.unresponsiveAt.Load()), 1)

	base, limit := minUnavailableBackoff, maxUnavailableBackoff
	switch status {
	case command.StatusRedirect:
		base, limit = minRedirectBackoff, maxRedirectBackoff
		if answered.role == rolePrimary && result.Leader == 0 {
			op.mayHaveStaleRoute = true
		}
		if op.isRead && result.Leader != 0 {
			op.redirectTarget = p.core.GetSession(result.Leader)
			op.route.noteReadRedirect(source, now)
		} else if result.Leader == 0 && (op.isRead || len(result.Members) > 0 && !slices.Contains(result.Members, source.id)) {
			op.route.noteNonMember(source, now)
		}
	case command.StatusUnknown:
	case command.StatusUnavailable:
		if op.mayWaitForFiles && result.Refusal == command.RefusalArchiveUnreadable {
			op.noteUnreadableFile(source, now)
			break
		}
		// A restore, read_only, a stopped destination or an unreadable file outlasts a call. Retries would only hold a permit, and risk
		// being in flight at the deadline, which makes a write unknown. One covers a return that the leader has yet to notice.
		isLasting := (result.Refusal == command.RefusalDestinationUnavailable || result.Refusal == command.RefusalArchiveUnreadable) && !op.isUncertain
		isClosed := result.Refusal == command.RefusalRestoring || result.Refusal == command.RefusalReadOnly
		if isLasting && op.awaitsDestination(result, now) {
			op.refusalCount, base, limit = max(op.refusalCount, immediateRetryCount), destinationRetryDelay, destinationRetryDelay
		} else if isClosed || isLasting && previousRefusal == result.Refusal {
			op.finalStatus, op.hasFinalStatus = status, true
		} else if isLasting {
			op.refusalCount, base = max(op.refusalCount, immediateRetryCount), limit
		}
	case command.StatusExhausted:
		// An overloaded follower or hedge target says nothing about the attempt that matters. The operation returns to
		// the queue if that alone should decide on a refusal, or if the alternative is to report unknown.
		if answered.role != roleDiscovery && op.attemptMask == 0 {
			p.releasePermit(op)
			canWait := result.Refusal == command.RefusalQueueFull && now-op.startedAt < op.deadline-now &&
				(!op.isNewWork || now < op.computeQueueDeadline(now) && op.route.leader.admission.takeRetry(now))
			if !canWait && (op.isRead || !op.isUncertain) {
				op.finalStatus, op.hasFinalStatus = status, true
			}
		}
	default:
		op.finalStatus, op.hasFinalStatus = status, true
	}
	if answered.role != roleDiscovery {
		p.noteRefusal(op, source, now, base, limit)
	}
	if answered.role != roleDiscovery && isOverloadRefusal(result) && (op.attemptMask == 0 || !op.isRead && answered.role == rolePrimary) {
		op.isBackingOff = true
		op.retryAt = now + drawBackoff(&p.random, min(minOverloadBackoff<<min(op.refusalCount-1, 16), maxUnavailableBackoff, (op.deadline-now)/4+1))
	}
	if result.Refusal == command.RefusalBalanceReserved {
		op.retryAt = max(op.retryAt, now+p.drawReservationBackoff(op, now))
	}
}

// drawReservationBackoff separates payments that have each reserved what the other needs. They are refused together, and again
// unless one retries a whole attempt before the other. So the range starts at 0, and grows with the duration of an attempt.
func (p *partition) drawReservationBackoff(op *operation, now time.Duration) time.Duration {
	const attemptsPerRange = 4
	limit := max(min(attemptsPerRange*op.slowestRefusal, (op.deadline-now)/2), 1)
	return time.Duration(p.random.Uint64() % uint64(limit))
}
