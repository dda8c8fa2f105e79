package router

// A key is blocked while its reads wait for an uncommitted write, although its shard answers other reads.
// A BatchGet that waits only for such keys is stalled. It causes no load, so it must not fill the batchQueue's limit.

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// stallCheckCount is the number of outageCheckIntervals without a result after which a round can be stalled.
	stallCheckCount = 2
	// maxSmallBatchKeys is the size up to which a call can be stalled with all of its reads pending.
	maxSmallBatchKeys = 32
	// stalledLimitFactor bounds the results that exempt calls retain, as a multiple of the batchQueue's limit.
	stalledLimitFactor = 4
)

// stallDetector observes one round.
type stallDetector struct {
	pendingCount, idleCheckCount int
}

// detectStall is called once per outageCheckInterval. A large round with most reads pending is not stalled:
// under overload it waits behind other rounds, and an exemption would admit still more of them.
func (d *stallDetector) detectStall(pendingCount, startedCount, callKeyCount int) bool {
	if d.idleCheckCount++; pendingCount != d.pendingCount {
		*d = stallDetector{pendingCount: pendingCount}
	}
	return d.idleCheckCount >= stallCheckCount && (isMostlyAnswered(pendingCount, startedCount) || callKeyCount <= maxSmallBatchKeys)
}

func isMostlyAnswered(pendingCount, startedCount int) bool { return 2*pendingCount <= startedCount }

// batchStall is what beginStall has added to a batchQueue.
type batchStall struct {
	ticket      *batchTicket
	pendingKeys []string
	// Both counts are 0 without an exemption.
	exemptKeyCount, callKeyCount int
}

// beginStall marks pendingKeys as blocked. Within stalledLimitFactor, it exempts the other keys of the active ticket from the limit.
func (q *batchQueue) beginStall(ticket *batchTicket, pendingKeys []string, callKeyCount int) *batchStall {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.blockedKeys == nil {
		q.blockedKeys = map[string]int{}
	}
	for _, key := range pendingKeys {
		q.blockedKeys[key]++
	}
	stall := &batchStall{ticket: ticket, pendingKeys: pendingKeys}
	if q.stalledKeyCount < stalledLimitFactor*q.getEffectiveLimit() {
		stall.exemptKeyCount, stall.callKeyCount = ticket.keyCount-len(pendingKeys), callKeyCount
		q.stalledKeyCount += callKeyCount
		ticket.keyCount -= stall.exemptKeyCount
		q.addActiveKeys(ticket, -stall.exemptKeyCount)
		q.activateTickets()
	}
	return stall
}

// endStall charges the ticket again even beyond the limit, because a second wait could waste the call's reads.
func (q *batchQueue) endStall(stall *batchStall) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, key := range stall.pendingKeys {
		if q.blockedKeys[key]--; q.blockedKeys[key] == 0 {
			delete(q.blockedKeys, key)
		}
	}
	q.stalledKeyCount -= stall.callKeyCount
	if stall.ticket.state == batchActive {
		stall.ticket.keyCount += stall.exemptKeyCount
		q.addActiveKeys(stall.ticket, stall.exemptKeyCount)
	}
}

// findBlockedKey returns the index of a blocked key, or -1. It returns -1 while stalledKeyCount is below half of the limit,
// because a key can seem blocked when the network turns slow, and reading it first would cost a round trip.
func (q *batchQueue) findBlockedKey(keys []string) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.blockedKeys) == 0 || 2*q.stalledKeyCount < q.getEffectiveLimit() {
		return -1
	}
	return slices.IndexFunc(keys, func(key string) bool { return q.blockedKeys[key] > 0 })
}

// listPendingKeys takes one element of isAnswered per read of the round.
func (c *batchCall) listPendingKeys(isAnswered []atomic.Bool) (keys []string) {
	for position := range isAnswered {
		if !isAnswered[position].Load() {
			keys = append(keys, c.keys[c.unread[position]])
		}
	}
	return keys
}

// areReadsOverdue reports whether the reads of keys, started age ago, are all older than the latency of their shards explains.
func (r *Router) areReadsOverdue(keys []string, age time.Duration) bool {
	return !slices.ContainsFunc(keys, func(key string) bool { return age < r.core.GetOverdueReadAge(r.FindShard([]byte(key))) })
}

// countTimedOutKeys returns the amount by which the call's timeout lowers the limit.
func (c *batchCall) countTimedOutKeys() int {
	if c.stall != nil {
		return len(c.stall.pendingKeys)
	}
	return len(c.keys)
}
