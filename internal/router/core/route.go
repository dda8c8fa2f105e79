package core

import (
	"fmt"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// maxHintedMembers bounds a Members hint: both halves of a joint table.
const maxHintedMembers = 32

// route is what the router believes about one shard. It only selects where
// attempts go, so a wrong route costs time and never a wrong answer.
type route struct {
	shard      quorum.ShardID
	clusterMap *placement.Map
	// candidates lists the memberCount presumed members, then the fallbacks:
	// knownReplicas, the map's other intended members and its previous ones.
	candidates  []*Session
	memberCount int
	// capacities is parallel to the members. Those below minStrongCapacity are weak.
	capacities        []int
	minStrongCapacity int
	rotation          int // spreads hedges and discovery attempts over the candidates
	// skippedUntil contains the nodes that recently had no replica. Their quick redirects, with
	// members from different times, would otherwise keep every attempt from the slower members.
	skippedUntil map[*Session]time.Duration

	// knownReplicas are the nodes that replicas have named most recently. Unlike the presumed members, no map replaces them.
	knownReplicas []quorum.NodeID
	search        routeSearch

	detour routeDetour

	leader            *Session
	leaderChangedAt   time.Duration
	leaderConfirmedAt time.Duration // send time of the latest attempt whose answer named leader
	// leaderConfirmedBy is the latest follower that redirected a write to leader, and so reaches it; or nil.
	leaderConfirmedBy *Session
	// successor is the replica that would replace leader, or nil. leaderVerifiedAt is the send time of its latest redirect to leader.
	successor        *Session
	leaderVerifiedAt time.Duration
	nextDiscoveryAt  time.Duration
	// nextRelayAt paces the relays around a leader that is silent but not yet unresponsive.
	nextRelayAt time.Duration

	routeAdmission
	// lateKeys is nil unless a Get is late; see shared_read.go.
	lateKeys map[lateKeyID]*lateKey

	// Every other read goes to candidates[offloadIndex] while the leader is the busier node.
	offloadIndex    int
	offloadResumeAt time.Duration
	isOffloadDue    bool
	// A hot shard's reads go to the members by weight, except to laggingMember until offloadResumeAt.
	reads                   rateMeter
	isHot, needsWeakMembers bool
	// weightSums has the running total of the members' weights while isHot.
	weightSums    []int
	laggingMember *Session
}

func (p *partition) getRoute(clusterMap *placement.Map, shard quorum.ShardID) *route {
	index := int(shard / partitionCount)
	if index >= len(p.routes) {
		p.routes = append(p.routes, make([]*route, index+1-len(p.routes))...)
	}
	if p.routes[index] == nil {
		p.routes[index] = &route{shard: shard}
	}
	shardRoute := p.routes[index]
	if shardRoute.clusterMap != clusterMap {
		shardRoute.clusterMap, shardRoute.search.nextPassAt = clusterMap, 0
		p.core.setMembers(shardRoute, clusterMap.Shards[shard].Members)
		if shardRoute.leader == nil {
			shardRoute.leader = shardRoute.candidates[0]
		}
	}
	return shardRoute
}

// GetLeader returns the node that presumably leads shard, which must be in the current map.
func (r *Core) GetLeader(shard quorum.ShardID) quorum.NodeID {
	p := &r.partitions[shard%partitionCount]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getRoute(r.host.GetMap(), shard).leader.id
}

func (r *Core) setMembers(shardRoute *route, members []quorum.NodeID) {
	candidates := shardRoute.candidates[:0]
	appendNew := func(ids []quorum.NodeID) {
		for _, id := range ids {
			if candidate := r.GetSession(id); !slices.Contains(candidates, candidate) {
				candidates = append(candidates, candidate)
			}
		}
	}
	appendNew(members)
	shardRoute.memberCount = len(candidates)
	clusterMap := r.host.GetMap()
	shardRoute.capacities = shardRoute.capacities[:0]
	for _, member := range candidates {
		capacity := 1
		if node := clusterMap.FindNode(member.id); node != nil {
			capacity = node.Capacity
		}
		shardRoute.capacities = append(shardRoute.capacities, capacity)
	}
	shardRoute.minStrongCapacity = placement.ComputeMinStrongCapacity(shardRoute.capacities)
	shardRoute.updateSpreadWeights()
	intended := clusterMap.Shards[shardRoute.shard]
	appendNew(shardRoute.knownReplicas)
	appendNew(intended.Members)
	appendNew(intended.Previous)
	shardRoute.candidates = candidates
}

// addKnownReplicas makes ids candidates of the route, in place of the oldest known replicas.
func (r *Core) addKnownReplicas(shardRoute *route, ids []quorum.NodeID) {
	older := slices.DeleteFunc(shardRoute.knownReplicas, func(id quorum.NodeID) bool { return slices.Contains(ids, id) })
	shardRoute.knownReplicas = slices.Concat(ids, older)[:min(len(ids)+len(older), maxHintedMembers)]
	members := make([]quorum.NodeID, shardRoute.memberCount)
	for index := range members {
		members[index] = shardRoute.candidates[index].id
	}
	r.setMembers(shardRoute, members)
}

// applyHints corrects the route of op from a result and reports whether its leader changed.
func (r *Core) applyHints(op *operation, answered *attempt, result *command.Result, now time.Duration) bool {
	shardRoute, source := op.route, answered.conn.session
	if answered.sentAt < shardRoute.leaderChangedAt {
		return false // the route is newer than this answer may be
	}
	hint := result.Leader
	switch {
	case op.isRead && result.Status == command.StatusRedirect && source != shardRoute.leader:
		hint = 0 // names a replica that is ahead, not necessarily the leader
	case hint == 0 && !op.isRead && !answered.role.isRelayed() && result.Status.IsDefinite():
		hint = source.id
	}
	if members := result.Members; len(members) > 0 && len(members) <= maxHintedMembers {
		isUnchanged := slices.EqualFunc(shardRoute.candidates[:shardRoute.memberCount], members,
			func(member *Session, id quorum.NodeID) bool { return member.id == id })
		isUnknown := func(id quorum.NodeID) bool { return !slices.Contains(shardRoute.knownReplicas, id) }
		if isFromReplica(result) && slices.ContainsFunc(members, isUnknown) {
			r.addKnownReplicas(shardRoute, members)
		}
		if !isUnchanged {
			r.setMembers(shardRoute, members)
		}
		// A node without a replica only repeats its map, and a removed one its last table.
		isLeaderProven := source != shardRoute.leader && shardRoute.leader.isHealthy() && slices.Contains(shardRoute.knownReplicas, shardRoute.leader.id)
		if hint == 0 && !isLeaderProven && !slices.Contains(members, shardRoute.leader.id) && now >= shardRoute.skippedUntil[shardRoute.candidates[0]] {
			hint = members[0]
		}
	}
	if hint == 0 {
		return false
	}
	if hint == shardRoute.leader.id {
		shardRoute.leaderConfirmedAt = max(shardRoute.leaderConfirmedAt, answered.sentAt)
		return false
	}
	// A busy leader misses probes too, and moving all its writes to the successor and back would add to its load.
	// So only op goes there, and the successor's answer changes the leader after a takeover.
	if isRedirectToSuccessor(result) && source != shardRoute.leader && shardRoute.leader.unreachableSince.Load() == 0 {
		return false
	}
	named := r.GetSession(hint)
	// A lagging follower may still name a failed leader after its successor is known. But a presumed
	// leader that refuses may be a follower which, like this router, is cut off from the named one.
	if source != shardRoute.leader && named != source && shardRoute.leader.isHealthy() && named.hasFailed() && op.refusedBy != shardRoute.leader {
		return false
	}
	shardRoute.setLeader(named, answered.sentAt, now)
	return true
}

// isRedirectToSuccessor reports that result comes from a follower whose probe of the leader is late.
func isRedirectToSuccessor(result *command.Result) bool {
	return result.Status == command.StatusRedirect && result.Leader == result.Successor
}

func (r *route) setLeader(leader *Session, confirmedAt, now time.Duration) {
	r.leader, r.leaderChangedAt, r.leaderConfirmedAt, r.leaderConfirmedBy = leader, now, confirmedAt, nil
	r.writeProgress.nextResendAt = min(r.writeProgress.nextResendAt, now)
	r.leaderVerifiedAt, r.nextDiscoveryAt = 0, min(r.nextDiscoveryAt, now+fastTickInterval)
}

// selectReplica returns a connection for another attempt of op, or nil. It takes
// the next healthy member; unless requireHealthy is set, it falls back on the
// fastest responsive one. It dials the members that it had to skip.
func (op *operation) selectReplica(now time.Duration, requireHealthy bool) *Connection {
	shardRoute := op.route
	candidates := shardRoute.candidates
	if members := candidates[:shardRoute.memberCount]; op.sendCount < len(members) && now-op.startedAt < fallbackDelay &&
		slices.ContainsFunc(members, func(member *Session) bool { return member.dialError.Load() == nil }) {
		candidates = members
	}
	var fallback *Connection
	skipsWeakMembers := op.skipsWeakMembers(now)
	for offset := range candidates {
		index := (shardRoute.rotation + offset) % len(candidates)
		if now < shardRoute.skippedUntil[candidates[index]] || skipsWeakMembers && shardRoute.isWeakMember(index) {
			continue
		}
		conn := candidates[index].getConnection(now)
		if conn == nil || op.findAttempt(conn) >= 0 || op.avoids(conn, now) {
			continue
		}
		if !op.isRead && (conn.session == shardRoute.leader || !conn.confirmAlive(now)) {
			continue
		}
		health := conn.getHealth()
		if health == healthy && conn.session != op.refusedBy {
			shardRoute.rotation = index + 1
			return conn
		}
		if health == healthy || (!requireHealthy && health != unresponsive) {
			if fallback == nil || conn.estimateDelay(now) < fallback.estimateDelay(now) {
				fallback = conn
			}
		}
	}
	return fallback
}

// skipsWeakMembers keeps the copies of a failover from small machines, which the remaining quorum may need. A hint can still name one.
// The hedges of other reads are few, and keep those connections open.
func (op *operation) skipsWeakMembers(now time.Duration) bool {
	shardRoute := op.route
	if !op.isRead && shardRoute.getFanIn() > 1 && now-op.startedAt < weakMemberDelay && shardRoute.hasResponsiveStrongFollower(now) {
		return true
	}
	if op.isRead && !shardRoute.isHot || now-op.startedAt >= fallbackDelay {
		return false
	}
	for index, member := range shardRoute.candidates[:shardRoute.memberCount] {
		if member != shardRoute.leader && !shardRoute.isWeakMember(index) && member.isHealthy() && now >= shardRoute.skippedUntil[member] {
			return true
		}
	}
	return false
}

// isWeakMember takes an index into candidates.
func (r *route) isWeakMember(index int) bool {
	return index < r.memberCount && r.capacities[index] < r.minStrongCapacity
}

// avoids keeps an extra attempt from a congested node while an earlier one is likely to be answered.
func (op *operation) avoids(conn *Connection, now time.Duration) bool {
	return conn.isCongested(now) && op.isAnswerExpected()
}

func (r *route) noteNonMember(source *Session, now time.Duration) {
	if r.skippedUntil == nil {
		r.skippedUntil = map[*Session]time.Duration{}
	}
	r.skippedUntil[source] = now + nonMemberBackoff
}

// describeFailure explains a timeout for which no node gave a message.
func (r *route) describeFailure() string {
	description := fmt.Sprintf("no replica of shard %d completed the request", r.shard)
	if err := r.leader.dialError.Load(); err != nil {
		description += ": " + (*err).Error()
	}
	return description
}
