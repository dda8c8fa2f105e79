package filesync

import (
	"math"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

// noIndex is an index that is never applied.
const noIndex = math.MaxUint64

// coordinator is the leader's side. It lasts for one term, and a new leader starts every task again.
type coordinator struct {
	shard *Shard
	term  uint64
	// offer is the latest that was published. hasNews asks for the next, even if that differs only in its index.
	offer   offer
	hasNews bool
	// members is parallel to the replica's members after syncMembers.
	members []memberState
	// membersIndex was committed when they last changed. No later AddFile has counted a former member.
	membersIndex uint64
	lanes        [laneCount]lane
	// lastTaskID also rotates the builders.
	lastTaskID uint64
	// freezeIndexes has that of each kind's unapplied Freeze or split, or 0. splitTails has the number of the last split tail.
	freezeIndexes, splitTails [archive.KindCount]uint64
	// awaitedIndex is the lowest of them and of the lanes' AddFiles, or noIndex.
	awaitedIndex uint64
	// isMergeSettled means that the kind's policy has no step for its present catalog, and for unavailable.
	isMergeSettled [archive.KindCount]bool
	unavailable    unavailableFiles
	formerMembers  []formerMember
	// shortageAt is since when the substitutes' copies have been needed, or 0.
	shortageAt time.Duration
}

// memberState is what the leader knows of a member's present process.
type memberState struct {
	node           quorum.NodeID
	report         report
	reportSequence uint64
	// missedIndex is that of the latest offer while the member was down or behind in the log. Until it has had all
	// files from then on, its report is outdated, or excuses the files that it missed as new ones.
	missedIndex uint64
	// owesEcho is true from a report until the next offer to the member.
	owesEcho bool
	// sentSequence is that of the last offer to the member, which is repeated at resendAt.
	sentSequence uint64
	resendAt     time.Duration
}

// engageCoordinator reports whether this replica leads with all earlier entries applied, and then gives it a coordinator.
func (s *Shard) engageCoordinator() bool {
	if s.coordinator != nil && (!s.replica.IsLeader() || s.coordinator.term != s.replica.GetTerm()) {
		s.coordinator.releaseLanes()
		s.coordinator = nil
	}
	if s.coordinator == nil && s.replica.HasCommittedInTerm() {
		s.coordinator = &coordinator{shard: s, term: s.replica.GetTerm(), awaitedIndex: noIndex, hasNews: true}
	}
	return s.coordinator != nil
}

func (s *Shard) advanceCoordinator() {
	// A shard that has never frozen a tail has nothing to tell its members.
	isNeeded := s.coordinator != nil
	for kind := range archive.KindCount {
		isNeeded = isNeeded || s.state.getTails(kind).nextNumber > 1 || s.isTailFull(kind)
	}
	if !isNeeded || !s.engageCoordinator() {
		return
	}
	c := s.coordinator
	// The planning below must see every committed entry.
	if s.state.AppliedIndex < s.replica.GetLog().GetCommitIndex() {
		s.hasWork = true
		return
	}
	c.syncMembers()
	c.advanceTasks()
	c.advanceReleases()
	c.publishOffer()
	c.noteAbsentMembers()
	c.sendOffers()
}

func (c *coordinator) noteCatalogChange(kind archive.Kind) {
	c.isMergeSettled[kind] = false
	c.hasNews = true
}

func (c *coordinator) syncMembers() {
	nodes := c.shard.replica.ListMembers()
	if slices.EqualFunc(c.members, nodes, func(known memberState, node quorum.NodeID) bool { return known.node == node }) {
		return
	}
	members := make([]memberState, len(nodes))
	for index, node := range nodes {
		members[index].node = node
		known := c.findMember(node)
		if known != nil {
			members[index] = *known
		}
	}
	c.members = members
	c.membersIndex = c.shard.replica.GetLog().GetCommitIndex()
	c.hasNews = true
}

func (c *coordinator) findMember(node quorum.NodeID) *memberState {
	for index := range c.members {
		if c.members[index].node == node {
			return &c.members[index]
		}
	}
	return nil
}

func (c *coordinator) forgetMember(node quorum.NodeID) {
	known := c.findMember(node)
	if known != nil {
		*known = memberState{node: node}
	}
}

func (c *coordinator) receiveReport(from quorum.NodeID, message *replica.Message) {
	c.syncMembers()
	sender := c.findMember(from)
	received, err := decodeReport(message.Payload)
	if err != nil || sender == nil || message.RPCID < sender.reportSequence {
		return
	}
	sender.report = received
	sender.reportSequence = message.RPCID
	sender.owesEcho = true
}

func (c *coordinator) publishOffer() {
	var buffer [2 * quorum.MaxMembers]quorum.NodeID
	holders := c.appendHolders(buffer[:0])
	var tasks [laneCount]task
	for laneIndex := range c.lanes {
		tasks[laneIndex] = c.lanes[laneIndex].task
	}
	needsAllFiles := c.updateShortage()
	if !c.hasNews && tasks == c.offer.tasks && needsAllFiles == c.offer.needsAllFiles && slices.Equal(holders, c.offer.holders) {
		return
	}
	c.hasNews = false
	c.offer = offer{
		sequence: c.offer.sequence + 1, index: c.shard.state.AppliedIndex,
		tasks: tasks, needsAllFiles: needsAllFiles, holders: slices.Clone(holders),
	}
}

func (c *coordinator) sendOffers() {
	s := c.shard
	for index := range c.members {
		receiver := &c.members[index]
		isCurrent := receiver.report.offerSequence == c.offer.sequence
		if isCurrent && !receiver.owesEcho || receiver.node != s.getSelf() && s.getHealth(receiver.node).Down {
			continue
		}
		s.hasWork = s.hasWork || !isCurrent
		isNew := receiver.sentSequence != c.offer.sequence
		if !isNew && !receiver.owesEcho && s.getNow() < receiver.resendAt {
			continue
		}
		receiver.owesEcho = false
		receiver.sentSequence = c.offer.sequence
		receiver.resendAt = s.getResendTime(receiver.node)
		s.send(receiver.node, replica.Message{
			Kind: OfferMessage, Term: c.term, BootID: s.node.host.GetBootID(receiver.node), RPCID: receiver.reportSequence,
			Payload: c.offer.appendTo(nil), Urgent: isNew && c.offer.tasks != [laneCount]task{},
		})
	}
}

// isWriteQuorum reports whether the members that match are one in the newest configuration. A report is about the
// disk as it is now, so the flags that qualify a recovering replica's other replies do not apply.
func (c *coordinator) isWriteQuorum(matches func(*memberState) bool) bool {
	return c.reachesThreshold(c.shard.replica.GetVoters(), matches)
}

func (c *coordinator) reachesThreshold(voters *quorum.Voters, matches func(*memberState) bool) bool {
	var matching quorum.Set
	for index, node := range voters.Nodes {
		known := c.findMember(node)
		if known != nil && matches(known) {
			matching = matching.With(index)
		}
	}
	return voters.ReachesThreshold(quorum.Write, matching)
}
