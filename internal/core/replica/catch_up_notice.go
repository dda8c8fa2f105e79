package replica

// A state copy can take longer than a leadership lasts. It is committed state, so it stays valid, but the next leader
// needs the entries after it, and must not send another. Until it has caught up, the receiver therefore tells all members
// which entries to keep in their backlogs. The sender does so once, for the time until the copy begins to arrive.
// Only progress depends on these notices.

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/quorum"
)

// noticeTimeout is how long a leader waits for another's state copy after its last notice.
const noticeTimeout = 2 * RoundTimeout

const (
	// slowSenderTimeout is how long the receiver of a deposed leader's state copy waits before it asks for another.
	slowSenderTimeout = 2 * RoundTimeout
	// slowSenderBackoffShift multiplies that by 16 for each earlier copy in flight and each aborted replacement, so that one finishes in a busy cell.
	slowSenderBackoffShift = 4
)

// catchUpNotice is the last CatchUpNotice from a member. Its index is 0 if the member needs nothing.
type catchUpNotice struct {
	index       uint64
	needsNoCopy bool
	receivedAt  time.Duration
}

// asksForEntries outlasts a pause of a member whose state copy depends on them.
func (n *catchUpNotice) asksForEntries(now time.Duration) bool {
	return n.index != 0 && (now-n.receivedAt < noticeTimeout || n.needsNoCopy && now-n.receivedAt < backlogSilenceTimeout)
}

type incomingCopy struct {
	from    quorum.NodeID
	index   uint64
	members []quorum.NodeID
	// healthyAt is the start of the copy, or the last time since then at which its sender was not suspect.
	healthyAt time.Duration
	// leadingAt is the same for the last time at which its sender led.
	leadingAt time.Duration
	// isReplacement is true if the copy began while an earlier one was late. Whichever ends first counts.
	isReplacement bool
	// abortCount counts the replacements of this copy that were no faster.
	abortCount int
	startedAt  time.Duration
	// earlierBytes is receivedBytes of the previous copy at startedAt.
	receivedBytes, earlierBytes int64
}

// ownCatchUp is what this replica announces.
type ownCatchUp struct {
	// copies are in the order of their start.
	copies []incomingCopy
	// isBehind is true from the installation of a state copy until the replica has all committed entries.
	isBehind bool
	noticeAt time.Duration
}

func (c *ownCatchUp) isActive() bool { return c.isBehind || len(c.copies) > 0 }

func (c *ownCatchUp) findCopy(from quorum.NodeID, index uint64) int {
	return slices.IndexFunc(c.copies, func(other incomingCopy) bool { return other.from == from && other.index == index })
}

// findNeededIndex returns the index of the newest copy, or of the one that it replaces, since that may still end first.
func (c *ownCatchUp) findNeededIndex() uint64 {
	needed := len(c.copies) - 1
	for needed > 0 && c.copies[needed].isReplacement {
		needed--
	}
	return c.copies[needed].index
}

// NoteStateCopyTransfer reports that the node has begun, or has ended, to receive the state copy with the given header.
func (r *Replica) NoteStateCopyTransfer(from quorum.NodeID, header *Message, isInFlight bool) {
	reader := codec.NewReader(header.Payload)
	base, own := readBase(&reader), &r.ownCatchUp
	if reader.Err() != nil || r.IsHalted() {
		own.copies = nil
		return
	}
	transfer := incomingCopy{
		from: from, index: base.Position.Index, members: quorum.NewVoters(base.Config.Table, base.Config.Old).Nodes,
		healthyAt: r.env.Now, leadingAt: r.env.Now, startedAt: r.env.Now,
	}
	if own.noticeAt = 0; isInFlight {
		if len(own.copies) > 0 {
			earlier := &own.copies[len(own.copies)-1]
			transfer.isReplacement, transfer.earlierBytes = r.isStateCopyLate(earlier), earlier.receivedBytes
		}
		own.copies = append(own.copies, transfer)
	} else if index := own.findCopy(from, transfer.index); index >= 0 {
		if own.copies = slices.Delete(own.copies, index, index+1); !own.isActive() {
			r.sendCatchUpNotices(transfer.members, transfer.index, false)
		}
	}
}

// NoteStateCopyProgress reports whether the node should abort the state copy with the given header. A replacement that is
// behind the earlier copy and not twice as fast shows that the receiver is the bottleneck, and only takes that copy's bandwidth.
func (r *Replica) NoteStateCopyProgress(from quorum.NodeID, header *Message, receivedBytes int64) (shouldAbort bool) {
	reader, copies := codec.NewReader(header.Payload), r.ownCatchUp.copies
	index := r.ownCatchUp.findCopy(from, readBase(&reader).Position.Index)
	if index < 0 {
		return false
	}
	current := &copies[index]
	if current.receivedBytes = receivedBytes; index == 0 || !current.isReplacement || r.env.Now-current.startedAt < slowSenderTimeout {
		return false
	}
	earlier := &copies[index-1]
	if receivedBytes >= min(earlier.receivedBytes, 2*(earlier.receivedBytes-current.earlierBytes)) {
		return false
	}
	earlier.abortCount, earlier.healthyAt, earlier.leadingAt = earlier.abortCount+1, r.env.Now, r.env.Now
	return true
}

func (r *Replica) tickCatchUpNotices() {
	own := &r.ownCatchUp
	if own.isBehind = own.isBehind && r.HasData(); !own.isActive() || r.env.Now < own.noticeAt || r.IsHalted() {
		return
	}
	if own.noticeAt = r.env.Now + retransmitInterval; len(own.copies) == 0 {
		r.sendCatchUpNotices(r.members.voters.Nodes, r.log.commitIndex, true)
		r.verifyLeader() // only an append ends the notices, and an idle leader sends none
	} else {
		// A leader starts a further copy only if it cannot use the earlier ones.
		newest := &own.copies[len(own.copies)-1]
		if !r.env.isSuspect(newest.from) {
			newest.healthyAt = r.env.Now
		}
		if newest.from == r.leader {
			newest.leadingAt = r.env.Now
		}
		r.sendCatchUpNotices(newest.members, own.findNeededIndex(), !r.isStateCopyLate(newest) && !r.env.isDown(newest.from))
	}
}

// isStateCopyLate needs no verdict, since a sender with little bandwidth can still answer heartbeats in time.
// After an installation it does: each copy would otherwise be followed by another while leaders change faster than copies finish.
func (r *Replica) isStateCopyLate(newest *incomingCopy) bool {
	since := newest.leadingAt
	if r.ownCatchUp.isBehind {
		since = newest.healthyAt
	}
	return newest.from != r.leader && r.env.Now-since > slowSenderTimeout<<(slowSenderBackoffShift*(len(r.ownCatchUp.copies)-1+newest.abortCount))
}

// finishCatchUp lets the members drop their backlogs.
func (r *Replica) finishCatchUp() {
	r.ownCatchUp.isBehind = false
	r.sendCatchUpNotices(r.members.voters.Nodes, 0, false)
}

func (r *Replica) sendCatchUpNotices(members []quorum.NodeID, index uint64, needsNoCopy bool) {
	notice := Message{Kind: CatchUpNotice, Urgent: true, Accepted: needsNoCopy, Position: Position{Index: index}}
	for _, node := range members {
		if node == r.env.Self {
			r.handleCatchUpNotice(node, &notice)
		} else {
			r.transmit(node, &notice)
		}
	}
}

func (r *Replica) handleCatchUpNotice(from quorum.NodeID, notice *Message) {
	if member := r.members.findPeer(from); member != nil && (from != r.env.Self || r.IsLeader()) {
		member.notice = catchUpNotice{notice.Position.Index, notice.Accepted, r.env.Now}
	}
}

// awaitsEarlierStateCopy reports that member receives or has installed a state copy from which this leader can continue.
func (r *Replica) awaitsEarlierStateCopy(member *peer) bool {
	return member.notice.needsNoCopy && r.env.Now-member.notice.receivedAt < noticeTimeout && member.notice.index >= r.getBacklogBase()
}
