package router

// Concurrent BatchGet calls share the reads equally, so too many of them would all reach their deadline half done.
// Only a bounded number of keys is therefore read at a time. The other calls wait, for at most half of their timeout.

import (
	"cmp"
	"context"
	"math/bits"
	"sync"
	"time"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// The keys of the active calls are limited to between these counts. A call that times out lowers the limit.
	minActiveBatchKeys = 1 << 10
	maxActiveBatchKeys = 1 << 16
	// While calls take slowCallDuration, the limit rises in proportion to MaxInFlight, of which it leaves 1/otherRequestsDivisor.
	// Otherwise a slow network would limit an idle cluster to maxActiveBatchKeys in each round trip.
	slowCallDuration     = 400 * time.Millisecond
	otherRequestsDivisor = 8
	// A queued call waits for between these parts of its timeout.
	minWaitDivisor = 8
	maxWaitDivisor = 2
	// A completed call raises the limit by 1/limitIncreaseDivisor of its keys.
	limitIncreaseDivisor = 32
	// batchClassCount is the number of size classes, each for 8 times the keys of the previous one.
	batchClassCount = 5
	// Each size class may use 1/classReserveDivisor of the limit even if the others exceed it.
	classReserveDivisor = 4
	// outageCheckInterval is how often a call that waits looks for a stopped shard among its own.
	outageCheckInterval = 100 * time.Millisecond
)

type batchState uint8

const (
	batchIdle batchState = iota
	batchQueued
	batchActive
)

// batchTicket is one wait in a batchQueue, and the permission to read that follows it.
type batchTicket struct {
	keyCount  int
	class     *batchClass
	state     batchState
	activated chan struct{}
}

// batchClass has the calls of similar size, so that small ones do not wait for large ones.
type batchClass struct {
	queue          admission.Queue[*batchTicket]
	activeKeyCount int
	// callDuration is the smoothed time for which its successful calls were active.
	callDuration time.Duration
}

type batchQueue struct {
	window *batchWindow
	// maxQueuedCalls is the router's MaxInFlight.
	maxQueuedCalls int

	mutex                    sync.Mutex
	classes                  [batchClassCount]batchClass
	activeKeyCount, keyLimit int
	// stalledKeyCount is the number of keys, read or not, of the calls that have an exemption.
	stalledKeyCount int
	// blockedKeys counts the stalled reads of each key.
	blockedKeys map[string]int
}

// takeTicket returns nil if the queue is full.
func (q *batchQueue) takeTicket(caller CallerID, keyCount int) *batchTicket {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	flow, class := admission.FlowID(caller), &q.classes[min(bits.Len(uint(keyCount))/3, batchClassCount-1)]
	if !class.queue.HasShare(flow, q.maxQueuedCalls) {
		return nil
	}
	ticket := &batchTicket{keyCount: keyCount, class: class, state: batchQueued, activated: make(chan struct{})}
	class.queue.Push(flow, ticket, 1, 0)
	q.activateTickets()
	return ticket
}

// activateTickets requires the mutex.
func (q *batchQueue) activateTickets() {
	limit := q.getEffectiveLimit()
	for index := range q.classes {
		class := &q.classes[index]
		for !class.queue.IsEmpty() && (q.activeKeyCount < q.getClassLimit(class) || class.activeKeyCount < limit/classReserveDivisor) {
			if ticket, _ := class.queue.Pop(0); ticket.state == batchQueued {
				ticket.state = batchActive
				q.addActiveKeys(ticket, ticket.keyCount)
				close(ticket.activated)
			}
		}
	}
}

// getEffectiveLimit requires the mutex.
func (q *batchQueue) getEffectiveLimit() int {
	return min(q.keyLimit, int(maxBatchWindowBytes/q.window.resultBytes.Load()))
}

// getClassLimit is getEffectiveLimit for the activation of a call of class. It requires the mutex.
func (q *batchQueue) getClassLimit(class *batchClass) int {
	if class.callDuration < slowCallDuration {
		return q.getEffectiveLimit()
	}
	maxKeyCount := max(q.maxQueuedCalls-q.maxQueuedCalls/otherRequestsDivisor, maxActiveBatchKeys)
	return int(min(int64(q.keyLimit)*int64(maxKeyCount)/maxActiveBatchKeys, maxBatchWindowBytes/q.window.resultBytes.Load()))
}

func (q *batchQueue) recordDuration(class *batchClass, duration time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	class.callDuration = (cmp.Or(class.callDuration, duration) + duration) / 2
}

// computeMaxWait leaves a call of class the time that it is expected to need. One that starts later would time out, and lower the limit.
func (q *batchQueue) computeMaxWait(class *batchClass, remaining time.Duration) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return min(max(remaining-class.callDuration*5/4, remaining/minWaitDivisor), remaining/maxWaitDivisor)
}

// addActiveKeys requires the mutex.
func (q *batchQueue) addActiveKeys(ticket *batchTicket, delta int) {
	q.activeKeyCount += delta
	ticket.class.activeKeyCount += delta
}

// resizeTicket sets the unread keys of ticket. With none, the ticket ends.
func (q *batchQueue) resizeTicket(ticket *batchTicket, keyCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if ticket.state == batchActive {
		q.addActiveKeys(ticket, keyCount-ticket.keyCount)
	}
	if ticket.keyCount = keyCount; keyCount == 0 {
		ticket.state = batchIdle
	}
	q.activateTickets()
}

func (q *batchQueue) isActive(ticket *batchTicket) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return ticket.state == batchActive
}

func (q *batchQueue) adjustKeyLimit(delta int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.keyLimit = min(max(q.keyLimit+delta, minActiveBatchKeys), maxActiveBatchKeys)
}

// waitForTicket returns nil once the call has an active ticket. A call that needs a stopped shard or a blocked key
// leaves the queue, where it would delay others, and waits for one read of it.
func (c *batchCall) waitForTicket(ctx context.Context) error {
	for c.ticket == nil {
		if c.ticket = c.router.batchQueue.takeTicket(GetCaller(ctx), c.countUnreadKeys()); c.ticket == nil {
			return buildBatchRefusal(ctx)
		}
		stoppedIndex, err := c.waitInQueue(ctx)
		if stoppedIndex < 0 && err == nil && !c.hasReadBlockedKey {
			stoppedIndex = c.router.batchQueue.findBlockedKey(c.keys)
			// Only a call that may end before its first periodic check looks for a stopped shard here.
			// Others would lose a round trip on a slow network, where a healthy shard seems stopped between its answers.
			if deadline, _ := ctx.Deadline(); time.Until(deadline) < 2*outageCheckInterval {
				stoppedIndex = max(stoppedIndex, c.findStoppedKey())
			}
			c.hasReadBlockedKey = stoppedIndex >= 0
		}
		if stoppedIndex < 0 {
			return err
		}
		c.releaseTicket()
		if result, err := c.router.Do(ctx, &command.Command{Kind: command.Get, Key: []byte(c.keys[stoppedIndex])}); err != nil {
			return buildKeyError(ctx, stoppedIndex, &result)
		}
	}
	return nil
}

// waitInQueue returns the result of findStoppedKey if that ends the wait, and otherwise -1.
func (c *batchCall) waitInQueue(ctx context.Context) (stoppedIndex int, err error) {
	deadline, _ := ctx.Deadline()
	expired := time.After(c.router.batchQueue.computeMaxWait(c.ticket.class, time.Until(deadline)))
	for checks := time.Tick(outageCheckInterval); ; {
		select {
		case <-c.ticket.activated:
			return -1, nil
		case <-checks:
			if index := c.findStoppedKey(); index >= 0 {
				return index, nil
			}
			continue
		case <-ctx.Done():
		case <-expired:
		}
		if c.router.batchQueue.isActive(c.ticket) { // select chooses at random
			return -1, nil
		}
		return -1, buildBatchRefusal(ctx)
	}
}

func buildBatchRefusal(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return &Error{Status: command.StatusUnavailable, Refusal: command.RefusalTimeout, Message: err.Error(), Cause: err}
	}
	return &Error{Status: command.StatusExhausted, Refusal: command.RefusalQueueFull, Message: "too many BatchGet calls are in progress"}
}

func (c *batchCall) releaseTicket() {
	if c.ticket != nil {
		c.router.batchQueue.resizeTicket(c.ticket, 0)
		c.ticket = nil
	}
}

// findStoppedKey returns the index of an unread key whose shard answers no read, or -1.
func (c *batchCall) findStoppedKey() int {
	stoppedShards := c.router.stoppedShards.getShards(c.router)
	for position := 0; len(stoppedShards) > 0 && position < c.countUnreadKeys(); position++ {
		index := position
		if c.results != nil {
			index = c.unread[position]
		}
		if stoppedShards[c.router.FindShard([]byte(c.keys[index]))] {
			return index
		}
	}
	return -1
}

// stoppedShardCache lets all calls share one search for outages.
type stoppedShardCache struct {
	mutex     sync.Mutex
	shards    map[quorum.ShardID]bool
	expiresAt time.Duration
}

func (s *stoppedShardCache) getShards(r *Router) map[quorum.ShardID]bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now := r.now(); now >= s.expiresAt {
		s.shards, s.expiresAt = r.core.FindReadOutages(now), now+outageCheckInterval/2
	}
	return s.shards
}
