package planner

// Invariant: faults cause at most maxChanges changes of a shard in any changeWindow, apart from those that restore
// a rule of the policy. A change that another must be able to follow, such as the return of a vote, leaves room for it.
// Every replica keeps the history, so that it survives a change of leader.

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

const maxChanges = 4

// changeHistory records a shard's last changes. A replacement counts once, when a member leaves.
type changeHistory struct {
	// expiresAt is the end of each change's window, newest first.
	expiresAt [maxChanges]time.Duration
	// hasSubstitutes is true from the replacement of an intended member until only intended members remain.
	hasSubstitutes bool
	// followsMap is true from a change of the intended members until the table has them. No join is delayed meanwhile.
	followsMap bool
}

func (h *changeHistory) addChange(now time.Duration) {
	copy(h.expiresAt[1:], h.expiresAt[:])
	h.expiresAt[0] = now + changeWindow
}

func (p *Planner) hadRecentFault(verdict health.Verdict) bool {
	return verdict.FaultStart > 0 && p.now-verdict.FaultStart < changeWindow
}

// noteMapMoves starts a new history for each local shard that next moves: its coming changes are no flapping.
func (p *Planner) noteMapMoves(next *placement.Map) {
	if p.clusterMap == nil {
		return
	}
	for index, before := range p.clusterMap.Shards {
		id, after := quorum.ShardID(index), next.Shards[index].Members
		_, hasHistory := p.histories[id]
		if !slices.Equal(before.Members, after) && (hasHistory || slices.Contains(before.Members, p.self) || slices.Contains(after, p.self)) {
			hasNewMember := slices.ContainsFunc(after, func(node quorum.NodeID) bool { return !slices.Contains(before.Members, node) })
			p.histories[id] = changeHistory{followsMap: hasNewMember || p.histories[id].followsMap}
		}
	}
}

// NoteTableChange records that a local replica, leader or not, went from one table to a later one.
// The caller omits the tables that an operator set.
func (p *Planner) NoteTableChange(id quorum.ShardID, previous, next quorum.Table) {
	if !p.hasShard(id) || next.Epoch <= previous.Epoch {
		return
	}
	history, intended := p.histories[id], p.clusterMap.Shards[id].Members
	hasOnlyIntended := !slices.ContainsFunc(next.Members, func(entry quorum.Member) bool { return !slices.Contains(intended, entry.Node) })
	if history.followsMap && hasOnlyIntended {
		history.followsMap = false
		p.histories[id] = history
	}
	if missedCount := p.countMissedChanges(previous, next, intended); missedCount > 0 {
		for range missedCount {
			history.addChange(p.now)
		}
		history.hasSubstitutes = true
		p.histories[id] = history
		return
	}
	if len(previous.Members) == 0 || len(next.Members) > len(previous.Members) {
		return
	}
	isCounted := len(next.Members) == len(previous.Members)
	for _, before := range previous.Members {
		if (before.Votes == 0) != (next.GetVotes(before.Node) == 0) && p.monitor.GetVerdict(before.Node).FollowsShutdown {
			return // a rolling restart is no flapping
		}
		if next.FindMember(before.Node) < 0 {
			// A voter that leaves only because the map moved its replica does not count. A cancelled join does.
			history.hasSubstitutes = history.hasSubstitutes || slices.Contains(intended, before.Node)
			isCounted = isCounted || history.hasSubstitutes || before.Votes == 0
		}
	}
	history.hasSubstitutes = history.hasSubstitutes && !hasOnlyIntended
	if isCounted {
		history.addChange(p.now)
		p.histories[id] = history
	}
}

// countMissedChanges estimates the changes that a replica missed before it joined the shard.
func (p *Planner) countMissedChanges(previous, next quorum.Table, intended []quorum.NodeID) int {
	own := p.monitor.GetVerdict(p.self)
	switch {
	case next.Epoch == previous.Epoch+1, previous.GetVotes(p.self) > 0 && next.GetVotes(p.self) > 0: // it has not been away
		return 0
	case !slices.Contains(intended, p.self):
		return maxChanges // a substitute cannot know
	case p.hadRecentFault(own) && !own.FollowsShutdown && previous.Epoch > 0:
		return int(min((next.Epoch-previous.Epoch)/2, maxChanges)) // a replacement takes two tables
	}
	return 0
}

// hasChangesLeft reports whether count more changes fit into the shard's limit. If not, the shard is planned again later.
func (s *shardPlan) hasChangesLeft(count int) bool {
	if s.now >= s.histories[s.view.ID].expiresAt[maxChanges-count] {
		return true
	}
	s.scheduleRecheck(recheckInterval)
	return false
}
