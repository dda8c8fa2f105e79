package replica

import (
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// progressState says what a leader knows of a member's log.
type progressState uint8

const (
	// unconfirmed: the member may have restarted or missed messages, so it gains no votes and is asked until it
	// accepts a request sent after unconfirmedRPCID. It still gets entries: waiting would cost every election a round trip.
	unconfirmed progressState = iota
	// replicating: the member has accepted such a request.
	replicating
	// sendingStateCopy: the entries that the member needs are compacted, and it gets none until the state copy has been sent.
	sendingStateCopy
)

// progress is the leader's record of one member, valid for one term.
type progress struct {
	// The first fields share a cache line, because every commit reads them for all members.
	state progressState
	// These are explained in observation.go.
	isObserved, hasRepliedEarly bool
	// mayRecoverEarly is true if the member was observed while its recoveryEntry preceded another member's, or by a reply from before it recovered.
	mayRecoverEarly bool
	// matchIndex is flushed on the member, and flags came in the reply that said so.
	flags      quorum.Flags
	matchIndex uint64
	nextIndex  uint64
	// urgentIndex is the last index that the member was asked to flush at once.
	urgentIndex uint64

	// firstIndex is where the send window starts until matchIndex passes it.
	firstIndex uint64
	window     sendWindow
	// repliedAt is the time of the last reply to an append, or of the delivery of a state copy.
	repliedAt time.Duration

	// volatileIndex is in the member's memory; see volatile_reply.go.
	volatileIndex uint64

	// bootID is the incarnation that matchIndex refers to, and recoveryEntry ends its recovery.
	bootID, recoveryEntry uint64
	// Replies to requests up to staleRPCID may come from an earlier incarnation, and
	// rejections up to rewoundRPCID have been acted on.
	staleRPCID, rewoundRPCID uint64
	unconfirmedRPCID         uint64
	// needsReply asks for one more reply without doubting the last.
	needsReply bool

	sentCommit, acknowledgedCommit uint64
	// awaitedCommit is the index that the member's reads or its recovery wait for, or 0.
	awaitedCommit uint64
	// retransmitAt is when to send the member an empty append if it still owes a reply.
	retransmitAt time.Duration

	// stateCopyIndex is nonzero from the start of a state copy until the member has caught up from it.
	stateCopyIndex   uint64
	stateCopyRetryAt time.Duration
	catchUp          catchUpProgress
	// isLoading is true if the member's last acknowledgement had no commit index.
	isLoading bool

	// dataBytes is the size of the member's state in its last reply.
	dataBytes uint64
}

func (r *Replica) newProgress() progress {
	return progress{nextIndex: r.log.last.Index + 1, firstIndex: r.log.last.Index, staleRPCID: r.env.LastRPCID}
}

// requestConfirmation makes the leader contact a member that may have restarted or missed its messages.
func (p *progress) requestConfirmation(lastRPCID uint64) {
	p.becomeUnconfirmed()
	p.unconfirmedRPCID, p.retransmitAt = lastRPCID, 0
}

// getWindowStart returns the index after which the member may lack entries.
func (p *progress) getWindowStart() uint64 { return max(p.matchIndex, p.firstIndex, p.stateCopyIndex) }

func (p *progress) becomeUnconfirmed() {
	if p.state == replicating {
		p.state = unconfirmed
	}
}

func (p *progress) isUpToDate(log *Log) bool {
	return p.state == replicating && !p.needsReply && !p.isLoading && p.flags == 0 && p.matchIndex == log.last.Index && p.acknowledgedCommit >= log.commitIndex
}

// resetIncarnation forgets what an earlier incarnation acknowledged, since its disk may be gone.
func (r *Replica) resetIncarnation(member *peer, reply *Message) {
	if member.bootID != 0 {
		member.staleRPCID = reply.RPCID
	}
	r.forgetObservations()
	member.bootID, member.recoveryEntry = reply.BootID, 0
	member.matchIndex, member.acknowledgedCommit = 0, 0
	member.volatileIndex = 0
	member.becomeUnconfirmed()
	member.firstIndex = member.nextIndex - 1
	if reply.Flags&quorum.Recovering != 0 {
		// The entry must not be followed by one for a process that ended before this one started.
		member.staleRPCID = r.env.LastRPCID
		r.proposeRecoveryEntry(incarnation{member.node, reply.BootID, reply.LineageID})
		member.recoveryEntry, r.leadership.broadcastIndex = r.log.last.Index, r.log.last.Index
		r.leadership.lastRecoveryEntry = member.recoveryEntry
		if r.LacksFastQuorum() { // the next table waits for this recovery, which must not wait for a tick
			member.awaitedCommit = member.recoveryEntry
			r.commitRequests.hasWaiters = true
		}
	}
}

// seedProgress starts a new leader's first append where the member's log ended during the election.
// A member that receives the log in batches would otherwise reject it, at the cost of a round trip.
func (member *peer) seedProgress(log *Log) {
	if position := member.electionPosition; position.Index > 0 && log.contains(position) {
		member.firstIndex, member.nextIndex = position.Index, position.Index+1
	}
	member.electionPosition = Position{}
}
