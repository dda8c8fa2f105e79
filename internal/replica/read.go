package replica

import (
	"fmt"
	"slices"
	"time"

	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/quorum"
)

// Any replica coordinates reads. A round succeeds when a read quorum, asked after
// its reads arrived, has reported positions that are not after the coordinator's.
// The coordinator's log then holds every write committed before the round, and each
// read waits only for the last unapplied entry that names its key.
type reads struct {
	// openRound collects reads until Flush sends it; a read never joins a round already sent.
	openRound *readRound
	rounds    []*readRound
	// freeRounds are reused so that reads do not allocate.
	freeRounds   []*readRound
	waitingReads []waitingRead
	// receivesBatches is true if the leader's last entries came without urgency.
	receivesBatches bool
}

const maxRoundsInFlight = 32

type readRound struct {
	rpcID             uint64
	sentAt, widenedAt time.Duration
	// askedCount is the size of the first set of members asked, without this replica.
	askedCount   int
	isPrefetched bool
	replies      []readReply
	reads        []pendingRead
	bodies       []byte
}

type readReply struct {
	node     quorum.NodeID
	position Position
	flags    quorum.Flags
}

type pendingRead struct {
	request
	keyHash uint64
}

type waitingRead struct {
	pendingRead
	body  []byte
	index uint64
}

func (r *Replica) submitRead(admitted request, keyHash uint64, body []byte) {
	if r.openRound == nil {
		if count := len(r.freeRounds); count > 0 {
			r.openRound, r.freeRounds = r.freeRounds[count-1], r.freeRounds[:count-1]
		} else {
			r.openRound = &readRound{}
		}
	}
	r.openRound.reads = append(r.openRound.reads, pendingRead{admitted, keyHash})
	r.openRound.bodies = append(r.openRound.bodies, body...)
}

func (r *Replica) handleReadRequest(from quorum.NodeID, request *Message) {
	r.catchUpCoordinator(from)
	r.transmit(from, &Message{
		Kind: ReadReply, Urgent: true, RPCID: request.RPCID,
		BootID: r.bootID, Flags: r.getFlags(), Position: r.getReportedPosition(),
	})
	if from != r.leader && !r.env.DiskFailed {
		r.notifyIfRemoved(from)
	}
}

// catchUpCoordinator sends the entries that a follower would otherwise get on the next
// tick, ahead of the position that it must reach. Under steady writes it is always behind.
func (r *Replica) catchUpCoordinator(node quorum.NodeID) {
	if index := slices.Index(r.voters.Nodes, node); r.IsLeader() && index >= 0 && r.getSelection().reachable.Has(index) {
		member := &r.peers[index]
		if !r.sendEntries(member, false) && member.sentCommit < r.commitIndex && member.nextIndex > r.log.last.Index {
			r.sendAppend(member, 0, false)
		}
	}
}

func (r *Replica) handleReadReply(from quorum.NodeID, reply *Message) {
	if member := r.findPeer(from); member != nil {
		r.noteReply(member, quorum.Read, reply)
	}
	for _, round := range r.rounds {
		if round.rpcID == reply.RPCID && !round.hasReply(from) {
			round.replies = append(round.replies, readReply{from, reply.Position, reply.Flags})
			return
		}
	}
}

func (round *readRound) hasReply(node quorum.NodeID) bool {
	return slices.ContainsFunc(round.replies, func(reply readReply) bool { return reply.node == node })
}

func (r *Replica) advanceReads() {
	r.retireRounds(r.completeRound)
	if round := r.openRound; round != nil && len(r.rounds) < maxRoundsInFlight {
		round.rpcID, round.sentAt = r.env.newRPCID(), r.env.Now
		r.openRound, r.rounds = nil, append(r.rounds, round)
		r.env.Counters.ReadRounds++
		if round.askedCount = r.askForPositions(round, r.getSelection().first[quorum.Read]); round.askedCount == 0 {
			r.retireRounds(r.completeRound)
		} else if index := slices.Index(r.voters.Nodes, r.leader); index >= 0 && !r.IsLeader() {
			// The leader's reply brings the log, but the round does not depend on it.
			r.askForPositions(round, quorum.Set(0).With(index)&^r.getSelection().first[quorum.Read])
		}
	}
}

// retireRounds removes the rounds whose reads answer has dealt with.
func (r *Replica) retireRounds(answer func(*readRound) bool) {
	remaining := r.rounds[:0]
	for _, round := range r.rounds {
		if !answer(round) {
			remaining = append(remaining, round)
		} else if len(r.freeRounds) < maxRoundsInFlight/4 && cap(round.bodies) <= 64<<10 {
			*round = readRound{replies: round.replies[:0], reads: round.reads[:0], bodies: round.bodies[:0]}
			r.freeRounds = append(r.freeRounds, round)
		}
	}
	clear(r.rounds[len(remaining):])
	r.rounds = remaining
}

func (r *Replica) askForPositions(round *readRound, members quorum.Set) (askedCount int) {
	if !r.HasData() {
		return 0
	}
	for index := range r.peers {
		if member := &r.peers[index]; members.Has(index) && index != r.selfIndex && !round.hasReply(member.node) {
			r.noteRequest(member, quorum.Read)
			r.transmit(member.node, &Message{Kind: ReadRequest, Urgent: true, RPCID: round.rpcID})
			askedCount++
		}
	}
	return askedCount
}

// collectPositions returns the members, this replica included, that reported a position not after limit.
func (r *Replica) collectPositions(round *readRound, limit Position) quorum.Replies {
	var replies quorum.Replies
	if r.selfIndex >= 0 && !r.getReportedPosition().IsAfter(limit) {
		replies.Add(r.selfIndex, r.getFlags())
	}
	for _, reply := range round.replies {
		if index := slices.Index(r.voters.Nodes, reply.node); index >= 0 && !reply.position.IsAfter(limit) {
			replies.Add(index, reply.flags)
		}
	}
	return replies
}

func (r *Replica) completeRound(round *readRound) bool {
	if !r.HasData() {
		r.redirectRound(round, 0)
		return true
	}
	if len(round.replies) == 0 && round.askedCount > 0 && round.widenedAt == 0 {
		return false
	}
	if !r.hasQuorum(quorum.Read, r.collectPositions(round, r.log.last)) {
		return r.redirectIfBehind(round)
	}
	bodies := round.bodies
	for _, read := range round.reads {
		body := bodies[:read.sizeBytes]
		bodies = bodies[read.sizeBytes:]
		index := r.log.last.Index
		if command.PeekKind(body) == command.Get {
			index = r.log.findLastWrite(read.keyHash, r.appliedIndex)
		}
		if index > r.appliedIndex {
			r.waitingReads = append(r.waitingReads, waitingRead{read, slices.Clone(body), index})
			r.verifyLeader()
		} else {
			r.answerRead(read, body)
		}
	}
	return true
}

// redirectIfBehind passes a late round to the fastest replica whose log would have satisfied it.
// A replica outside the write quorum does so at once: the entries that it lacks are a tick away.
func (r *Replica) redirectIfBehind(round *readRound) bool {
	if round.widenedAt == 0 && !r.receivesBatches {
		return false
	}
	var target quorum.NodeID
	for _, reply := range round.replies {
		if reply.position.IsAfter(r.log.last) && r.hasQuorum(quorum.Read, r.collectPositions(round, reply.position)) &&
			(target == 0 || r.env.Node.GetHealth(reply.node).Rank[quorum.Read] < r.env.Node.GetHealth(target).Rank[quorum.Read]) {
			target = reply.node
		}
	}
	if target != 0 {
		r.redirectRound(round, target)
	}
	return target != 0
}

func (r *Replica) redirectRound(round *readRound, target quorum.NodeID) {
	for _, read := range round.reads {
		r.redirect(read.request, target)
	}
}

func (r *Replica) answerRead(read pendingRead, body []byte) {
	r.machine.getStore().Read(body, read.keyHash, &r.env.result)
	if !r.IsLeader() {
		r.env.result.Leader = r.leader
	}
	r.respond(read.request)
}

func (r *Replica) answerWaitingReads() {
	r.waitingReads = slices.DeleteFunc(r.waitingReads, func(read waitingRead) bool {
		if read.index <= r.appliedIndex {
			r.answerRead(read.pendingRead, read.body)
		}
		return read.index <= r.appliedIndex
	})
}

// restartWaitingReads gives a new round to the reads that wait for an entry after index.
func (r *Replica) restartWaitingReads(index uint64) {
	r.waitingReads = slices.DeleteFunc(r.waitingReads, func(read waitingRead) bool {
		if read.index > index {
			r.submitRead(read.request, read.keyHash, read.body)
		}
		return read.index > index
	})
}

// hedgeReads asks every voter once the fastest quorum is late, and repeats lost requests.
func (r *Replica) hedgeReads() {
	for _, round := range r.rounds {
		if round.widenedAt == 0 && r.env.Now-round.sentAt >= r.getHedgeDelay(quorum.Read) ||
			round.widenedAt != 0 && r.env.Now-round.widenedAt >= retransmitInterval {
			round.widenedAt = r.env.Now
			r.askForPositions(round, r.voters.WithVotes())
			r.env.Counters.Hedges++
		}
	}
}

func (r *Replica) expireReads() {
	if len(r.rounds) == 0 && len(r.waitingReads) == 0 {
		return
	}
	timeout := roundTimeout
	if !r.voters.HoldsThreshold(quorum.Read, r.getSelection().reachable) {
		timeout = holdTimeout
	}
	r.retireRounds(func(round *readRound) bool {
		if r.env.Now-round.sentAt <= timeout+4*r.getLatency(quorum.Read) {
			return false
		}
		message := r.describeShortfall(quorum.Read, r.collectPositions(round, r.log.last).Accepted)
		for _, read := range round.reads {
			r.fail(read.request, command.StatusUnavailable, message)
		}
		return true
	})
	r.waitingReads = slices.DeleteFunc(r.waitingReads, func(read waitingRead) bool {
		expired := r.env.Now-read.receivedAt > roundTimeout+4*r.getLatency(quorum.Write)
		if expired {
			r.fail(read.request, command.StatusUnavailable, fmt.Sprintf("a write to the key is unsettled, and %s", r.describeWriteShortfall()))
		}
		return expired
	})
}
