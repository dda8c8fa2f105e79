package replica

// A shared round carries the read rounds that a node's leaders start in one iteration. Each peer gets one request, with
// a list of shards, and returns one reply, with their positions. Every shard counts those as it counts a ReadReply.
//
// The first event that is not routine, a late peer or a reply with flags, dissolves the shared round: each replica
// adopts its own round with the replies so far. So hedges, timeouts and recovery exist only in read_barrier.go.

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/prefetch"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/quorum"
)

// These messages are between nodes, from protocol version 6. They have only RPCID and Payload.
const (
	// SharedReadRequest stands for a ReadRequest to each shard in Payload, a list of uvarints.
	SharedReadRequest MessageKind = 84
	// SharedReadReply stands for the ReadReplies without flags. Payload has the shard, Position and BootID of each, in the request's order.
	SharedReadReply MessageKind = 85
)

// ExpandShared passes the messages that a shared message stands for to visit.
func (m *Message) ExpandShared(visit func(*Message)) error {
	reader := codec.NewReader(m.Payload)
	var single Message
	for reader.Len() > 0 {
		single = Message{Kind: ReadRequest, Urgent: true, Shard: readShardID(&reader), RPCID: m.RPCID}
		if m.Kind == SharedReadReply {
			single.Kind = ReadReply
			single.Position, single.BootID = readPosition(&reader), reader.Uint64()
		}
		if reader.Err() == nil {
			visit(&single)
		}
	}
	return reader.Err()
}

// RoundHost is what SharedRounds needs from its node.
type RoundHost interface {
	// DeliverMessage treats message as if it had arrived in a frame.
	DeliverMessage(from quorum.NodeID, message *Message)
	// NoteAdoptedRound asks for a Flush of shard.
	NoteAdoptedRound(shard quorum.ShardID)
}

// SharedRounds are those of one node. Its driver calls AddBarrier and SendRound before it flushes the replicas, and FinishBarrier after.
type SharedRounds struct {
	env  *Env
	host RoundHost
	// open is the round of this iteration, or nil. inFlight has at most maxRoundsInFlight.
	open           *sharedRound
	inFlight, free []*sharedRound
	// answered have all their replies, and wait for FinishBarrier.
	answered []SharedBarrier
	// message and payload are reused so that reads do not allocate.
	message Message
	payload []byte
}

type sharedRound struct {
	rpcID uint64
	// lateAt is the earliest time at which one of the replicas would hedge.
	lateAt time.Duration
	// barriers are zero once they are answered. pendingCount counts the others.
	barriers     []SharedBarrier
	pendingCount int
	requests     []sharedRequest
}

// sharedRequest is the part of a shared round that concerns one peer.
type sharedRequest struct {
	node quorum.NodeID
	// barrierIndexes refer to sharedRound.barriers. They are empty once the peer has replied.
	barrierIndexes []int32
}

// SharedBarrier is one replica's part of a shared round.
type SharedBarrier struct {
	Shard   quorum.ShardID
	replica *Replica
	round   *readRound
}

// GetID returns the ID that RequestBarrier returned.
func (b SharedBarrier) GetID() BarrierID { return b.round.id }

// Init prepares s for the replicas of env.
func (s *SharedRounds) Init(env *Env, host RoundHost) { s.env, s.host = env, host }

// IsActive reports that DissolveLateRounds should be called about every millisecond.
func (s *SharedRounds) IsActive() bool { return len(s.inFlight) > 0 }

// AddBarrier closes the open barrier of shard and adds it to this iteration's round. If it returns false, the replica needs a Flush instead.
func (s *SharedRounds) AddBarrier(shard quorum.ShardID) bool {
	r := s.env.replicas[shard]
	if s.env.ProtocolVersion < protocol.Version6 || len(s.inFlight) == maxRoundsInFlight || !r.canShareRound() {
		return false
	}
	if s.open == nil {
		s.open = takeFreeElement(&s.free)
		*s.open = sharedRound{rpcID: s.env.newRPCID(), lateAt: math.MaxInt64, barriers: s.open.barriers[:0], requests: s.open.requests[:0]}
	}
	shared := s.open
	round := r.barriers.closeBarrier(s.env, shared.rpcID)
	round.hadReachableQuorum = true
	for index, node := range r.members.voters.Nodes {
		if r.policy.sharedReadTargets.Has(index) {
			request := shared.findOrAddRequest(node)
			request.barrierIndexes = append(request.barrierIndexes, int32(len(shared.barriers)))
			round.askedCount++
		}
	}
	shared.barriers = append(shared.barriers, SharedBarrier{shard, r, round})
	shared.pendingCount++
	shared.lateAt = min(shared.lateAt, s.env.Now+r.getHedgeDelay(quorum.Read))
	s.env.Counters.ReadRounds++
	return true
}

func (r *Replica) canShareRound() bool {
	return r.IsLeader() && !r.recovery.recovering && r.barriers.canStartRound() && r.getPolicy().sharedReadTargets != 0
}

// selectSharedReadTargets returns the other members of the fastest read quorum, or none unless all their replies should be needed and sufficient.
func (r *Replica) selectSharedReadTargets(recovering quorum.Set) quorum.Set {
	fastest := r.policy.Fastest[quorum.Read]
	if !r.env.Hedging || r.members.selfIndex < 0 || fastest&recovering != 0 || !r.members.voters.ReachesThreshold(quorum.Read, fastest&r.policy.Responsive) {
		return 0
	}
	return fastest &^ quorum.Set(0).With(r.members.selfIndex)
}

// findRequest returns nil if the round does not ask node.
func (round *sharedRound) findRequest(node quorum.NodeID) *sharedRequest {
	for index := range round.requests {
		if round.requests[index].node == node {
			return &round.requests[index]
		}
	}
	return nil
}

func (round *sharedRound) findOrAddRequest(node quorum.NodeID) *sharedRequest {
	if found := round.findRequest(node); found != nil {
		return found
	}
	round.requests = slices.Grow(round.requests, 1)[:len(round.requests)+1]
	added := &round.requests[len(round.requests)-1]
	added.node, added.barrierIndexes = node, added.barrierIndexes[:0]
	return added
}

// SendRound sends the requests for the barriers that were added since the last call.
func (s *SharedRounds) SendRound() {
	if s.open == nil {
		return
	}
	for _, request := range s.open.requests {
		s.payload = s.payload[:0]
		for _, index := range request.barrierIndexes {
			s.payload = binary.AppendUvarint(s.payload, uint64(s.open.barriers[index].Shard))
		}
		s.sendPayload(request.node, SharedReadRequest, s.open.rpcID)
	}
	s.inFlight = append(s.inFlight, s.open)
	s.open = nil
}

func (s *SharedRounds) sendPayload(to quorum.NodeID, kind MessageKind, rpcID uint64) {
	s.message = Message{Kind: kind, Urgent: true, RPCID: rpcID, Payload: s.payload}
	s.env.Node.Send(to, &s.message)
}

// ReceiveRequest answers a SharedReadRequest. A replica that may have more to say answers by itself.
func (s *SharedRounds) ReceiveRequest(from quorum.NodeID, request *Message) error {
	s.prefetchPositions(request.Payload)
	s.payload = s.payload[:0]
	reader := codec.NewReader(request.Payload)
	for reader.Len() > 0 {
		shard := readShardID(&reader)
		if reader.Err() != nil {
			break
		}
		if r := s.env.findReplica(shard); r != nil && r.leader == from && r.getFlags() == 0 && !r.IsHalted() {
			s.payload = binary.AppendUvarint(s.payload, uint64(shard))
			s.payload = codec.AppendUint64(r.getReportedPosition().appendTo(s.payload), r.recovery.bootID)
		} else {
			s.message = Message{Kind: ReadRequest, Urgent: true, Shard: shard, RPCID: request.RPCID}
			s.host.DeliverMessage(from, &s.message)
		}
	}
	if len(s.payload) > 0 {
		s.sendPayload(from, SharedReadReply, request.RPCID)
	}
	return reader.Err()
}

func (s *SharedRounds) prefetchPositions(shards []byte) {
	for reader := codec.NewReader(shards); reader.Len() > 0; {
		r := s.env.findReplica(readShardID(&reader))
		if r != nil {
			prefetch.Value(&r.leader)
			prefetch.Value(&r.state)
			prefetch.Value(&r.log.last)
			prefetch.Value(&r.recovery.bootID)
		}
	}
}

// ReceiveReply handles a SharedReadReply.
func (s *SharedRounds) ReceiveReply(from quorum.NodeID, reply *Message) error {
	shared := s.findRound(reply.RPCID)
	if shared == nil {
		return reply.ExpandShared(func(single *Message) { s.host.DeliverMessage(from, single) })
	}
	request := shared.findRequest(from)
	if request == nil {
		return nil
	}
	awaitedIndexes := request.barrierIndexes
	request.barrierIndexes = request.barrierIndexes[:0]
	reader := codec.NewReader(reply.Payload)
	for reader.Len() > 0 {
		shard := readShardID(&reader)
		received := readReply{node: from, position: readPosition(&reader), bootID: reader.Uint64()}
		if reader.Err() != nil {
			break
		}
		// The reply omits a replica that has halted or has answered by itself.
		for len(awaitedIndexes) > 0 && shared.barriers[awaitedIndexes[0]].Shard != shard {
			awaitedIndexes = awaitedIndexes[1:]
		}
		if len(awaitedIndexes) > 0 {
			s.addReply(shared, &shared.barriers[awaitedIndexes[0]], received)
			awaitedIndexes = awaitedIndexes[1:]
		}
	}
	if shared.pendingCount == 0 {
		s.removeRound(shared)
	}
	return reader.Err()
}

// addReply takes the only reply of one of the members that barrier has asked.
func (s *SharedRounds) addReply(shared *sharedRound, barrier *SharedBarrier, received readReply) {
	round := barrier.round
	round.replies = append(round.replies, received)
	if len(round.replies) == round.askedCount {
		s.answered = append(s.answered, *barrier)
		*barrier = SharedBarrier{}
		shared.pendingCount--
	}
}

// findRound returns nil unless the round is in flight.
func (s *SharedRounds) findRound(rpcID uint64) *sharedRound {
	for _, shared := range s.inFlight {
		if shared.rpcID == rpcID {
			return shared
		}
	}
	return nil
}

func (s *SharedRounds) removeRound(removed *sharedRound) {
	s.inFlight = slices.DeleteFunc(s.inFlight, func(shared *sharedRound) bool { return shared == removed })
	s.free = append(s.free, removed)
}

// TakeAnswered returns the barriers that have all their replies. Each needs FinishBarrier before the next input.
func (s *SharedRounds) TakeAnswered() (answered []SharedBarrier) {
	answered, s.answered = s.answered, s.answered[:0]
	return answered
}

// FinishBarrier passes the result of an answered barrier to its application, or leaves the round to its replica if there is none yet.
func (s *SharedRounds) FinishBarrier(answered SharedBarrier) {
	r := answered.replica
	if result, isFinished := r.evaluateRound(answered.round); isFinished {
		r.finishRound(answered.round, result)
	} else {
		s.adoptRound(answered)
	}
}

// DissolveRound must precede the delivery of a ReadReply, which may belong to a shared round.
func (s *SharedRounds) DissolveRound(rpcID uint64) {
	shared := s.findRound(rpcID)
	if shared == nil {
		return
	}
	for _, barrier := range shared.barriers {
		if barrier.round != nil {
			s.adoptRound(barrier)
		}
	}
	s.removeRound(shared)
}

// DissolveLateRounds lets the replicas hedge.
func (s *SharedRounds) DissolveLateRounds() {
	for _, shared := range slices.Backward(s.inFlight) {
		if s.env.Now >= shared.lateAt {
			s.DissolveRound(shared.rpcID)
		}
	}
}

func (s *SharedRounds) adoptRound(barrier SharedBarrier) {
	r := barrier.replica
	for _, reply := range barrier.round.replies {
		r.noteReadReply(reply)
	}
	r.barriers.rounds = append(r.barriers.rounds, barrier.round)
	r.hedgeBarriers()
	s.host.NoteAdoptedRound(barrier.Shard)
}
