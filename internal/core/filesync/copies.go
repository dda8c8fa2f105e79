package filesync

// A write quorum had each file when it was added, but votes and replicas move afterwards, and a change of the table
// copies only the log. Three rules keep the files as safe as a committed entry:
//   - Every intended member fetches every file. A substitute does too unless the member that it replaces keeps its own.
//   - A responsive member leaves only if a write quorum of the new table has the files.
//   - A former member deletes its files only once the members have them.
//
// A node has the archive if every listed file is intact on it. Shard.getCoverage decides that on the node, and
// coordinator.hasAllFiles adds that its catalog is current. Every other judgement derives from these two.

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

const (
	// formerMemberTimeout is how long a node counts as having files after its last ReleaseRequest.
	formerMemberTimeout = 5 * time.Second
	// shortageDelay keeps a substitute from fetching old files before the member that it replaces has been heard.
	shortageDelay = 5 * time.Second
)

// formerMember is a node that has files and no replica.
type formerMember struct {
	node      quorum.NodeID
	releaseID uint64
	heardAt   time.Duration
	// catalog is the last of which it had every file. It is zero below protocol version 6.
	catalog catalogID
	// sequence and index are those of the first offer after the request. Its echoes show that this node still leads.
	sequence, index uint64
	// isConfirmed means that a write quorum has echoed that offer.
	isConfirmed bool
}

func (c *coordinator) receiveReleaseRequest(from quorum.NodeID, releaseID uint64, catalog catalogID) {
	index := slices.IndexFunc(c.formerMembers, func(known formerMember) bool { return known.node == from })
	if index < 0 {
		index = len(c.formerMembers)
		c.formerMembers = append(c.formerMembers, formerMember{})
	}
	requester := &c.formerMembers[index]
	if requester.releaseID != releaseID {
		*requester = formerMember{node: from, releaseID: releaseID}
	}
	requester.catalog = catalog
	requester.heardAt = c.shard.getNow()
	c.inviteFileQuery(requester)
}

func (c *coordinator) advanceReleases() {
	s := c.shard
	c.formerMembers = slices.DeleteFunc(c.formerMembers, func(former formerMember) bool {
		return s.getNow()-former.heardAt > formerMemberTimeout || c.findMember(former.node) != nil
	})
	for index := range c.formerMembers {
		former := &c.formerMembers[index]
		if former.sequence == 0 {
			former.sequence = c.offer.sequence + 1
			former.index = s.state.AppliedIndex
			c.hasNews = true
		}
		hasEchoed := func(member *memberState) bool { return member.report.offerSequence >= former.sequence }
		former.isConfirmed = former.isConfirmed || c.isWriteQuorum(hasEchoed)
	}
	// canDoWithout reads c.formerMembers, so the deletion works on a copy.
	c.formerMembers = slices.DeleteFunc(slices.Clone(c.formerMembers), func(former formerMember) bool {
		hasAllFiles := func(member *memberState) bool {
			return member.report.offerSequence >= former.sequence && member.report.completeIndex >= former.index
		}
		isReleased := !s.isIntended(former.node) && !s.replica.IsChanging() && c.canDoWithout(former.node, hasAllFiles)
		if isReleased {
			s.send(former.node, replica.Message{Kind: ReleaseReply, RPCID: former.releaseID})
		}
		return isReleased
	})
}

// areCopiesRestored reports that a write quorum has all files, and so has each other member that needs them and is not exempt.
func (c *coordinator) areCopiesRestored(hasAllFiles, isExempt func(*memberState) bool) bool {
	// A new map can make a member a substitute before updateShortage has run.
	isShort := c.isShortOfCopies()
	for index := range c.members {
		member := &c.members[index]
		needsAllFiles := isShort || c.needsAllFiles(member.node)
		if needsAllFiles && !hasAllFiles(member) && !isExempt(member) {
			return false
		}
	}
	return c.isWriteQuorum(hasAllFiles)
}

// canDoWithout reports that the shard needs no copy on the node former. A member that was intended beside that node is
// not its successor, so the files have as many copies as before the move even if that member lacks them.
func (c *coordinator) canDoWithout(former quorum.NodeID, hasAllFiles func(*memberState) bool) bool {
	return c.areCopiesRestored(hasAllFiles, func(member *memberState) bool {
		return c.isExempt(member) || c.isDownOrLimited(member) && c.shard.placement.IsCoMember(former, member.node)
	})
}

// listNeededNodes returns the former members, silent ones included, of which canDoWithout is false.
func (c *coordinator) listNeededNodes() []quorum.NodeID {
	nodes := slices.Clone(c.shard.placement.Previous)
	for _, former := range c.formerMembers {
		if !slices.Contains(nodes, former.node) {
			nodes = append(nodes, former.node)
		}
	}
	return slices.DeleteFunc(nodes, func(node quorum.NodeID) bool { return c.canDoWithout(node, c.hasAllFiles) })
}

func (c *coordinator) isDownOrLimited(member *memberState) bool {
	health := c.shard.getHealth(member.node)
	return health.Down || health.Limited
}

// isExempt reports that member is down or limited, and so cannot show its files, but has had the archive.
// One that has not may be the successor of a node that is about to delete its copies.
func (c *coordinator) isExempt(member *memberState) bool {
	s := c.shard
	if !c.isDownOrLimited(member) {
		return false
	}
	if member.report.offerSequence == 0 {
		// Nothing is known of its files, which matters only to a node that waits for its release.
		return !slices.ContainsFunc(c.formerMembers, func(former formerMember) bool { return !s.isIntended(former.node) })
	}
	return member.report.completeIndex > 0 || member.report.coverage >= coversAvailable
}

// updateShortage reports whether the substitutes must fetch the old files.
func (c *coordinator) updateShortage() bool {
	s := c.shard
	switch {
	case !c.isShortOfCopies():
		c.shortageAt = 0
	case c.shortageAt == 0:
		c.shortageAt = s.getNow()
	}
	return c.shortageAt != 0 && s.getNow()-c.shortageAt >= shortageDelay
}

func (c *coordinator) isShortOfCopies() bool {
	s := c.shard
	if !slices.ContainsFunc(c.members, func(member memberState) bool { return !s.isIntended(member.node) }) {
		return false
	}
	// A member that is heard again after its absence lacks the files of that time.
	if c.offer.needsAllFiles {
		return true
	}
	for _, node := range s.replica.ListIntendedMembers() {
		if !c.hasKeeper(node) && c.findMember(node) == nil {
			return true
		}
	}
	_, needsOldFiles := c.assignKeepers()
	return needsOldFiles || !c.isWriteQuorum(c.hasAvailableFiles)
}

func (c *coordinator) hasKeeper(node quorum.NodeID) bool {
	return slices.ContainsFunc(c.formerMembers, func(former formerMember) bool { return former.node == node && c.isKeeper(former) })
}

// isKeeper reports that former is to return, and has the archive as of its catalog.
func (c *coordinator) isKeeper(former formerMember) bool {
	return c.shard.isIntended(former.node) && (former.catalog != catalogID{} || !c.shard.exchangesCatalogIDs())
}

func (c *coordinator) noteAbsentMembers() {
	s := c.shard
	for index := range c.members {
		member := &c.members[index]
		if member.node != s.getSelf() && !s.replica.IsReady(member.node) {
			member.missedIndex = c.offer.index
		}
	}
}

func (c *coordinator) hasAllFiles(member *memberState) bool {
	return member.report.coverage == coversAll && member.report.completeIndex >= max(c.membersIndex, member.missedIndex)
}

// needsAllFiles is false for a substitute that may leave the old files to the member that it replaces.
func (c *coordinator) needsAllFiles(node quorum.NodeID) bool {
	return c.shard.isIntended(node) || c.shortageAt != 0
}

// listIncompleteMembers returns the members that lack the archive, and pairs each substitute with a former member that has its missing files.
func (c *coordinator) listIncompleteMembers() (incomplete []IncompleteMember) {
	keepers, _ := c.assignKeepers()
	for _, node := range c.shard.replica.ListMembers() {
		member := c.findMember(node)
		if member != nil && c.hasAllFiles(member) {
			continue
		}
		described := IncompleteMember{Node: node}
		if c.needsAllFiles(node) {
			// A limited member may not be sent the log, without which it cannot show that it has the files.
			described.IsFetching = !c.shard.getHealth(node).Limited && (member == nil || member.report.coverage != coversAvailable)
		} else if member != nil && c.hasAllButOldFiles(member) {
			described.Keeper = keepers[node]
		}
		incomplete = append(incomplete, described)
	}
	return incomplete
}

func (c *coordinator) hasAvailableFiles(member *memberState) bool {
	return member.report.coverage >= coversAvailable && !c.shard.getHealth(member.node).Down
}

func (c *coordinator) appendHolders(holders []quorum.NodeID) []quorum.NodeID {
	for index := range c.members {
		if c.members[index].report.coverage >= coversAvailable {
			holders = append(holders, c.members[index].node)
		}
	}
	for _, former := range c.formerMembers {
		holders = append(holders, former.node)
	}
	return holders
}

// HasQuorumOfCopies reports, on the leader, that a write quorum of table has every file that any reachable node has.
func (s *Shard) HasQuorumOfCopies(table quorum.Table) bool {
	if s.inventory.listedCount == 0 {
		return true
	}
	voters := quorum.NewVoters(table)
	return s.coordinator != nil && s.coordinator.reachesThreshold(&voters, s.coordinator.hasAvailableFiles)
}
