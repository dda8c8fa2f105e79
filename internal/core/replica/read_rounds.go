package replica

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// barriers has each requested barrier either open or in one round, until retireRounds finishes it once.
type barriers struct {
	// openBarrier is the next round, which Flush sends; 0 if none is requested.
	openBarrier, lastBarrier BarrierID
	rounds                   []*readRound
	// freeRounds are reused so that reads do not allocate.
	freeRounds []*readRound
	// receivesBatches is true if the leader's last entries came without urgency.
	receivesBatches bool
}

const maxRoundsInFlight = 32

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

// startRound closes the open barrier, so that no later read joins it.
func (b *barriers) startRound(env *Env) *readRound {
	var round *readRound
	if count := len(b.freeRounds); count > 0 {
		round, b.freeRounds = b.freeRounds[count-1], b.freeRounds[:count-1]
	} else {
		round = &readRound{}
	}
	*round = readRound{id: b.openBarrier, rpcID: env.newRPCID(), sentAt: env.Now, replies: round.replies[:0]}
	b.openBarrier, b.rounds = 0, append(b.rounds, round)
	return round
}

// retireRounds finishes the barriers that evaluate has a result for.
func (b *barriers) retireRounds(application Application, evaluate func(*readRound) (result BarrierResult, isFinished bool)) {
	remaining := b.rounds[:0]
	for _, round := range b.rounds {
		result, isFinished := evaluate(round)
		if !isFinished {
			remaining = append(remaining, round)
			continue
		}
		application.FinishBarrier(round.id, result)
		if len(b.freeRounds) < maxRoundsInFlight/4 {
			b.freeRounds = append(b.freeRounds, round)
		}
	}
	clear(b.rounds[len(remaining):])
	b.rounds = remaining
}
