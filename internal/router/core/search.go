package core

// The map names only a shard's intended members and a few earlier ones. After rebuilds, or while moves lag
// behind the map, none of them may have a replica. A route that stays without an answer therefore probes
// every node, those of the shard's cell first. A probe is a read of its own, so it leaves no write in doubt.

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// searchStepNodeCount nodes are added to a search in each searchStepInterval. It covers a cell.
	searchStepNodeCount = 32
	// minLiveMemberCount exceeds one, since a single replica may have been removed without its knowledge.
	minLiveMemberCount = 2
)

var probeBody = command.BuildProbe().AppendTo(nil)

// routeSearch is the state of the passes over a map's nodes.
type routeSearch struct {
	// answeredAt is the time of the shard's latest definite answer, refusal for overload, or redirect to a leader that has the request.
	// Operations have waited in vain since unansweredSince, if that is later.
	answeredAt, unansweredSince time.Duration
	// nodeCursor passes over the map's nodes twice: for those in the shard's cell, then for the others.
	nodeCursor             int
	nextStepAt, nextPassAt time.Duration
	// unprobed are the nodes of this pass that have had no connection yet.
	unprobed []*Session
}

// BuildProbeID returns the wire ID of a probe: its shard plus one, which is neither pingID nor an attemptID of any generation.
func BuildProbeID(shard quorum.ShardID) uint64 { return uint64(shard) + 1 }

// needsSearch reports whether the shard of op has been without an answer for too long. Replicas that refuse only delay the search,
// because they may have been removed without their knowledge. So do redirects beside an attempt in flight, whose node is usually just busy.
func (op *operation) needsSearch(now time.Duration) bool {
	startedAt := max(op.startedAt, op.dequeuedAt)
	if now-startedAt < min(dialGracePeriod, (op.deadline-op.startedAt)/2) || op.queuedUntil != 0 || op.isDelayedByOverload(now) {
		return false
	}
	search := &op.route.search
	if search.unansweredSince <= search.answeredAt {
		search.unansweredSince, search.nextPassAt = max(startedAt, search.answeredAt+1), 0
	}
	waited := now - search.unansweredSince
	if op.mayAwaitQuorum(waited, now) {
		return false
	}
	if op.mayHaveReachedReplica() {
		return waited >= refusedSearchDelay
	}
	return waited >= fallbackDelay && !op.isAnswerExpected()
}

func (op *operation) mayHaveReachedReplica() bool {
	return op.message != "" || op.slowestRefusal > 0 && op.attemptMask != 0
}

// hasLiveMembers reports that the shard is probably where the route says, and only waits for a quorum or a leader.
func (r *route) hasLiveMembers(now time.Duration) bool {
	liveCount := 0
	for _, member := range r.candidates[:r.memberCount] {
		conn := member.conn.Load()
		isReachable := conn != nil && conn.getHealth() != unresponsive || conn == nil && member.mayAcceptDial(now)
		if isReachable && r.skippedUntil[member] <= r.search.unansweredSince {
			liveCount++
		}
	}
	return liveCount >= minLiveMemberCount
}

// advanceSearch probes the next nodes for op, if a step is due. A shard whose replicas refuse has almost always lost only its quorum.
// All routers see that at once, for many shards, and their probes would saturate the small machines that the quorum waits for.
// So such a search gets only the lowest rate, and one beside live members stays in their cell: elsewhere most probes
// would need a new connection. journal/zone-cut.md and journal/overload-on-300-machines.md have the measurements.
func (r *Core) advanceSearch(op *operation, now time.Duration) {
	shardRoute := op.route
	search, nodes := &shardRoute.search, shardRoute.clusterMap.Nodes
	if now < search.nextStepAt || now < r.nextProbeAt.Load() {
		return
	}
	search.nextStepAt = now + searchStepInterval
	endCursor := 2 * len(nodes)
	if now-search.unansweredSince < otherCellSearchDelay && shardRoute.hasLiveMembers(now) {
		endCursor = len(nodes)
	}
	if search.nextPassAt == 0 || search.nodeCursor >= endCursor && now >= search.nextPassAt {
		search.nodeCursor, search.unprobed = 0, nil
	}
	cell, addedCount := findShardCell(shardRoute.clusterMap, shardRoute.shard), 0
	for ; search.nodeCursor < endCursor && addedCount < searchStepNodeCount; search.nodeCursor++ {
		if node := &nodes[search.nodeCursor%len(nodes)]; node.State != placement.Removed && (node.Cell == cell) == (search.nodeCursor < len(nodes)) {
			search.unprobed, addedCount = append(search.unprobed, r.GetSession(node.ID)), addedCount+1
		}
		search.nextPassAt = now + min((now-search.unansweredSince)/2+minSearchPause, maxSearchPause)
	}
	interval := extraMessageInterval
	if !op.mayHaveReachedReplica() && r.extraMessages.hasMessages(true, now) {
		interval = probeInterval
		r.extraMessages.addMessages(-addedCount, now)
	}
	// A lost update lets one more step through.
	r.nextProbeAt.Store(max(r.nextProbeAt.Load(), now-maxProbeCredit) + time.Duration(addedCount)*interval)
	search.unprobed = slices.DeleteFunc(search.unprobed, func(target *Session) bool {
		conn := target.getConnection(now)
		return conn != nil && conn.enqueue(&command.SessionRequest{ID: BuildProbeID(shardRoute.shard), Shard: shardRoute.shard, Body: probeBody})
	})
}

// handleProbeResponse corrects a route from a node that has a replica of its shard, or from a presumed member that has none.
func (r *Core) handleProbeResponse(source *Session, probeID uint64, result *command.Result, now time.Duration) {
	shard := probeID - BuildProbeID(0)
	p := &r.partitions[shard%partitionCount]
	p.mutex.Lock()
	defer p.unlockAndComplete()
	if shard/partitionCount >= uint64(len(p.routes)) || p.routes[shard/partitionCount] == nil {
		return // no probe had this ID
	}
	shardRoute := p.routes[shard/partitionCount]
	if !isFromReplica(result) {
		if result.Status == command.StatusRedirect && slices.Contains(shardRoute.candidates[:shardRoute.memberCount], source) {
			shardRoute.noteNonMember(source, now)
		}
		return
	}
	if !result.Status.IsDefinite() {
		r.addKnownReplicas(shardRoute, result.Members)
		return
	}
	r.addKnownReplicas(shardRoute, []quorum.NodeID{source.id})
	if search := &shardRoute.search; search.unansweredSince > search.answeredAt {
		search.answeredAt, search.unprobed = now, nil
		if result.Leader != 0 {
			source = r.GetSession(result.Leader)
		}
		shardRoute.readProgress.nextResendAt = 0
		if source != shardRoute.leader {
			shardRoute.setLeader(source, now, now)
			p.redirectWaitingWrites(shardRoute, now)
		}
	}
}

// isFromReplica reports whether only a node with a replica of the shard gives result.
func isFromReplica(result *command.Result) bool {
	return result.Status.IsDefinite() || result.Leader != 0 || result.Status != command.StatusRedirect && len(result.Members) > 0
}
