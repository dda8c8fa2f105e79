// Package creditchannel sends a credit in the frames that its node exchanges with the destination's leader anyway, so
// that within a cell credits cost no packet, system call or wake-up of their own.
//
// It makes one attempt, at a responsive peer that is presumed to lead. Every other case goes to the node's router, which
// has the retries, the hedges and the windows: a leader in another cell, a redirect, a refusal and a late answer.
// A credit may be delivered any number of times, so the only rule for safety is that an answer completes its own credit.
// The same holds for the steps of package coordinator, so "credit" covers them here.
//
// Like the router's core it does no I/O, and it belongs to the event loop. journal/credit-channel.md has the measurements.
package creditchannel

import (
	"math"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

// These kinds need protocol version 6. The payload is a frame of a client's session.
const (
	RequestMessage  replica.MessageKind = 90
	ResponseMessage replica.MessageKind = 91
)

// IsMessage reports whether a message of kind belongs to this package.
func IsMessage(kind replica.MessageKind) bool {
	return kind == RequestMessage || kind == ResponseMessage
}

const (
	// An ID is a stamp above the index of an attempt, plus Channel.firstID.
	indexBits   = 14
	maxAttempts = 1 << indexBits
	// stampUnit is far below the time between two credits, so stamps that only rise still tell the time.
	stampUnit = 128 * time.Nanosecond
	// maxShardAttempts leaves the excess of a hot shard to the router, whose window keeps it out of the leader's queue.
	maxShardAttempts = 128
	// maxPayloadBytes keeps the credits of one iteration from delaying the rest of their frame.
	maxPayloadBytes = 256 << 10
	// pauseDuration is how long the router has all credits for a shard that has refused one, or for a silent peer.
	pauseDuration = 100 * time.Millisecond
)

// Host is what a Channel needs from its node, whose Tag says what a credit was sent for.
// No method calls the Channel, and pointers are borrowed for the call.
type Host[Tag any] interface {
	// FindLeader returns the node's best guess, or 0.
	FindLeader(shard quorum.ShardID) quorum.NodeID
	// IsResponsivePeer reports whether node is this one, or exchanges frames with it without a known fault.
	IsResponsivePeer(node quorum.NodeID) bool
	// SendByRouter takes over a credit. claim is nil unless its leader has not answered in time, and still may.
	// The router's result counts only if it acquires claim, which it may retain.
	SendByRouter(destination quorum.ShardID, credit *command.Command, tag Tag, claim *Claim)
	// CompleteCredit takes the destination's answer.
	CompleteCredit(destination quorum.ShardID, tag Tag, result *command.Result)
}

// attempt is a credit that waits for its answer.
type attempt[Tag any] struct {
	id          uint64
	isOpen      bool
	destination quorum.ShardID
	tag         Tag
	// body is the encoded credit. Its capacity is reused.
	body []byte
}

type route struct {
	// leader is 0 if it is unknown.
	leader       quorum.NodeID
	pausedUntil  time.Duration
	attemptCount int
}

// Channel is one node's end. Each credit of SendCredit ends exactly once: by Host.CompleteCredit, or by a result of the router that counts.
type Channel[Tag any] struct {
	host Host[Tag]
	// firstID is random, so that an answer to an earlier process matches no attempt.
	firstID, lastStamp uint64
	attempts           []attempt[Tag]
	freeIndexes        []int
	overdue            overdueAttempts[Tag]
	// routes is indexed by shard.
	routes []route
	peers  []*peer
	// These would otherwise escape to the heap.
	credit command.Command
	result command.Result
}

// New returns the channel of the process with bootID.
func New[Tag any](host Host[Tag], bootID uint64) *Channel[Tag] {
	return &Channel[Tag]{host: host, firstID: bootID}
}

func (c *Channel[Tag]) getRoute(shard quorum.ShardID) *route {
	if int(shard) >= len(c.routes) {
		c.routes = append(c.routes, make([]route, int(shard)+1-len(c.routes))...)
	}
	return &c.routes[shard]
}

func (c *Channel[Tag]) findOrAddPeer(id quorum.NodeID) *peer {
	for _, known := range c.peers {
		if known.id == id {
			return known
		}
	}
	added := &peer{id: id}
	c.peers = append(c.peers, added)
	return added
}

// selectPeer returns nil if the router must take a credit for destination.
func (c *Channel[Tag]) selectPeer(destination quorum.ShardID, now time.Duration) *peer {
	selected := c.getRoute(destination)
	if now < selected.pausedUntil || selected.attemptCount >= maxShardAttempts || len(c.attempts)-len(c.freeIndexes) >= maxAttempts {
		return nil
	}
	if !c.host.IsResponsivePeer(selected.leader) {
		selected.leader = c.host.FindLeader(destination)
		if !c.host.IsResponsivePeer(selected.leader) {
			return nil
		}
	}
	leader := c.findOrAddPeer(selected.leader)
	if now < leader.pausedUntil || len(leader.requests) >= maxPayloadBytes {
		return nil
	}
	return leader
}

// SendCredit queues credit for the next TakeMessages, or passes it to the router. It does not retain credit.
func (c *Channel[Tag]) SendCredit(destination quorum.ShardID, credit *command.Command, tag Tag, now time.Duration) {
	leader := c.selectPeer(destination, now)
	if leader == nil {
		c.host.SendByRouter(destination, credit, tag, nil)
		return
	}
	index := len(c.attempts)
	if len(c.freeIndexes) == 0 {
		c.attempts = append(c.attempts, attempt[Tag]{})
	} else {
		index = c.freeIndexes[len(c.freeIndexes)-1]
		c.freeIndexes = c.freeIndexes[:len(c.freeIndexes)-1]
	}
	c.lastStamp = max(c.lastStamp+1, uint64(now/stampUnit))
	id := c.firstID + c.lastStamp<<indexBits + uint64(index)
	sent := &c.attempts[index]
	*sent = attempt[Tag]{id, true, destination, tag, credit.AppendTo(sent.body[:0])}
	c.routes[destination].attemptCount++
	leader.addRequest(&command.SessionRequest{ID: id, Shard: destination, Body: sent.body}, now)
}

// findAttempt returns the open attempt with id, or nil.
func (c *Channel[Tag]) findAttempt(id uint64) *attempt[Tag] {
	index := c.getIndex(id)
	if index >= len(c.attempts) || !c.attempts[index].isOpen || c.attempts[index].id != id {
		return nil
	}
	return &c.attempts[index]
}

func (c *Channel[Tag]) getIndex(id uint64) int { return int((id - c.firstID) % maxAttempts) }

// getAge returns the time since the send of id, also after its attempt has ended.
func (c *Channel[Tag]) getAge(id uint64, now time.Duration) time.Duration {
	stampDifference := int64(uint64(now/stampUnit)<<indexBits-(id-c.firstID-uint64(c.getIndex(id)))) >> indexBits
	return max(time.Duration(stampDifference)*stampUnit, 0)
}

func (c *Channel[Tag]) freeAttempt(ended *attempt[Tag]) {
	c.routes[ended.destination].attemptCount--
	ended.isOpen = false
	c.freeIndexes = append(c.freeIndexes, c.getIndex(ended.id))
}

func (c *Channel[Tag]) passToRouter(failed *attempt[Tag], claim *Claim) {
	_ = c.credit.Decode(failed.body) // SendCredit has encoded it
	c.host.SendByRouter(failed.destination, &c.credit, failed.tag, claim)
	c.freeAttempt(failed)
}

// ReceiveResponses takes the payload of a ResponseMessage, and returns an error if that is malformed.
func (c *Channel[Tag]) ReceiveResponses(from quorum.NodeID, payload []byte, now time.Duration) error {
	sender := c.findOrAddPeer(from)
	var response command.SessionResponse
	for reader := codec.NewReader(payload); reader.Len() > 0; {
		if err := response.Decode(&reader); err != nil {
			return err
		}
		if err := c.result.Decode(response.Body); err != nil {
			return err
		}
		sender.noteResponse(c.getAge(response.ID, now), now)
		answered := c.findAttempt(response.ID)
		if answered != nil {
			c.finishAttempt(answered, now)
		} else {
			c.finishOverdueAttempt(response.ID)
		}
	}
	return nil
}

func isAnswer(result *command.Result) bool {
	return result.Status == command.StatusOK || result.Status == command.StatusRejected
}

// finishAttempt acts on c.result.
func (c *Channel[Tag]) finishAttempt(answered *attempt[Tag], now time.Duration) {
	result := &c.result
	if isAnswer(result) {
		result.AssignNumber(command.PeekKind(answered.body))
		c.host.CompleteCredit(answered.destination, answered.tag, result)
		c.freeAttempt(answered)
		return
	}
	failed := &c.routes[answered.destination]
	if result.Status == command.StatusRedirect && result.Leader != 0 {
		failed.leader = result.Leader
	} else {
		failed.leader = 0
		failed.pausedUntil = now + pauseDuration
	}
	c.passToRouter(answered, nil)
}

// AddResponse queues the answer to the request with id in a RequestMessage of the node to.
func (c *Channel[Tag]) AddResponse(to quorum.NodeID, id uint64, result *command.Result, now time.Duration) {
	receiver := c.findOrAddPeer(to)
	receiver.usedAt = now
	receiver.responses = command.AppendSessionResponse(receiver.responses, id, result)
}

// TakeMessages passes each queued payload to send, which borrows it. send may call ReceiveResponses and AddResponse.
func (c *Channel[Tag]) TakeMessages(send func(to quorum.NodeID, kind replica.MessageKind, payload []byte)) {
	for _, receiver := range c.peers {
		if len(receiver.requests) > 0 {
			send(receiver.id, RequestMessage, receiver.requests)
			receiver.requests = recycleBuffer(receiver.requests)
		}
		if len(receiver.responses) > 0 {
			send(receiver.id, ResponseMessage, receiver.responses)
			receiver.responses = recycleBuffer(receiver.responses)
		}
	}
}

func recycleBuffer(buffer []byte) []byte {
	if cap(buffer) > maxPayloadBytes {
		return nil
	}
	return buffer[:0]
}

// RunTimers passes the overdue credits to the router, and returns the time at which to call it again.
// It follows TakeMessages.
func (c *Channel[Tag]) RunTimers(now time.Duration) (dueAt time.Duration) {
	c.overdue.removeEndedAttempts()
	dueAt = math.MaxInt64
	for _, awaited := range c.peers {
		dueAt = min(dueAt, c.expireAttempts(awaited, now))
	}
	c.peers = slices.DeleteFunc(c.peers, func(known *peer) bool { return known.isUnused(now) })
	return dueAt
}

func (c *Channel[Tag]) expireAttempts(awaited *peer, now time.Duration) (dueAt time.Duration) {
	for ; len(awaited.sentIDs) > 0; awaited.sentIDs = awaited.sentIDs[1:] {
		oldest := c.findAttempt(awaited.sentIDs[0])
		if oldest == nil {
			continue
		}
		dueAt = awaited.getOverdueTime(now - c.getAge(oldest.id, now))
		if now < dueAt {
			return dueAt
		}
		awaited.noteOverdueRequest(now)
		c.passToRouter(oldest, c.overdue.addAttempt(oldest))
	}
	return math.MaxInt64
}
