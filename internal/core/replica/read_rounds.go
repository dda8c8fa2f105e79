package replica

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// barriers has each requested barrier open, in one round or in a shared round, until finishRound finishes it once.
type barriers struct {
	// openBarrier is the next round, which Flush sends; 0 if none is requested.
	openBarrier, lastBarrier BarrierID
	rounds                   []*readRound
	// receivesBatches is true if the leader's last entries came without urgency.
	receivesBatches bool
}

const (
	// maxRoundsInFlight bounds the rounds that a replica starts by itself, and a node's shared rounds.
	maxRoundsInFlight = 32
	maxFreeRounds     = 2048
)

type readRound struct {
	id                BarrierID
	rpcID             uint64
	sentAt, widenedAt time.Duration
	// askedCount is the size of the first set of members asked, without this replica.
	askedCount int
	replies    []readReply
	// hadReachableQuorum is true if a read quorum was reachable at sentAt.
	hadReachableQuorum bool
}

// readReply is what a member reported of its log. A vote reports the same.
type readReply struct {
	node      quorum.NodeID
	position  Position
	flags     quorum.Flags
	lineageID uint64
	bootID    uint64
}

func buildReadReply(from quorum.NodeID, reply *Message) readReply {
	return readReply{from, reply.Position, reply.Flags, reply.LineageID, reply.BootID}
}

func (round *readRound) hasReply(node quorum.NodeID) bool {
	return slices.ContainsFunc(round.replies, func(reply readReply) bool { return reply.node == node })
}

// findBootID returns that of the member's reply, or 0.
func (round *readRound) findBootID(member *peer) uint64 {
	for _, reply := range round.replies {
		if reply.node == member.node {
			return reply.bootID
		}
	}
	return 0
}

func (b *barriers) request() BarrierID {
	if b.openBarrier == 0 {
		b.lastBarrier++
		b.openBarrier = b.lastBarrier
	}
	return b.openBarrier
}

func (b *barriers) canStartRound() bool {
	return b.openBarrier != 0 && len(b.rounds) < maxRoundsInFlight
}

// closeBarrier returns the round of the open barrier, which no later read joins.
func (b *barriers) closeBarrier(env *Env, rpcID uint64) *readRound {
	round := takeFreeElement(&env.freeRounds)
	*round = readRound{id: b.openBarrier, rpcID: rpcID, sentAt: env.Now, replies: round.replies[:0]}
	b.openBarrier = 0
	return round
}

// takeFreeElement removes the last element of free, or returns a new one.
func takeFreeElement[Element any](free *[]*Element) *Element {
	last := len(*free) - 1
	if last < 0 {
		return new(Element)
	}
	element := (*free)[last]
	*free = (*free)[:last]
	return element
}

// retireRounds finishes the barriers that evaluate has a result for.
func (r *Replica) retireRounds(evaluate func(*readRound) (result BarrierResult, isFinished bool)) {
	b := &r.barriers
	remaining := b.rounds[:0]
	for _, round := range b.rounds {
		if result, ok := evaluate(round); ok {
			r.finishRound(round, result)
		} else {
			remaining = append(remaining, round)
		}
	}
	clear(b.rounds[len(remaining):])
	b.rounds = remaining
}

func (r *Replica) finishRound(round *readRound, result BarrierResult) {
	r.application.FinishBarrier(round.id, result)
	if len(r.env.freeRounds) < maxFreeRounds {
		r.env.freeRounds = append(r.env.freeRounds, round)
	}
}
