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
	mapVersion uint64
	// candidates lists the memberCount presumed members, then the fallbacks:
	// the map's other intended members and its previous ones.
	candidates  []*Session
	memberCount int
	// capacitySums has the running total of the members' capacities.
	capacitySums []int
	rotation     int // spreads hedges and discovery attempts over the candidates
	// skippedUntil contains the nodes that recently had no replica. Their quick redirects, with
	// members from different times, would otherwise keep every attempt from the slower members.
	skippedUntil map[*Session]time.Duration

	// detour relays credits while no member can be reached, and has done so since detourChangedAt.
	detour          *Session
	detourChangedAt time.Duration

	leader            *Session
	leaderChangedAt   time.Duration
	leaderConfirmedAt time.Duration // send time of the latest attempt whose answer named leader
	// successor is the replica that would replace leader, or nil. leaderVerifiedAt is the send time of its latest redirect to leader.
	successor        *Session
	leaderVerifiedAt time.Duration
	nextDiscoveryAt  time.Duration

	routeAdmission

	// Every other read goes to candidates[offloadIndex] while the leader is the busier node.
	offloadIndex    int
	offloadResumeAt time.Duration
	isOffloadDue    bool
	// A hot shard's reads go to all members, except to laggingMember until offloadResumeAt.
	reads         rateMeter
	isHot         bool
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
	if shardRoute.mapVersion != clusterMap.Version {
		shardRoute.mapVersion = clusterMap.Version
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
	clusterMap, capacitySum := r.host.GetMap(), 0
	shardRoute.capacitySums = shardRoute.capacitySums[:0]
	for _, member := range candidates {
		if node := clusterMap.FindNode(member.id); node != nil {
			capacitySum += node.Capacity
		} else {
			capacitySum++
		}
		shardRoute.capacitySums = append(shardRoute.capacitySums, capacitySum)
	}
	intended := clusterMap.Shards[shardRoute.shard]
	appendNew(intended.Members)
	appendNew(intended.Previous)
	shardRoute.candidates = candidates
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
	case hint == 0 && !op.isRead && answered.role != roleRelay && result.Status.IsDefinite():
		hint = source.id
	}
	if members := result.Members; len(members) > 0 && len(members) <= maxHintedMembers {
		isUnchanged := slices.EqualFunc(shardRoute.candidates[:shardRoute.memberCount], members,
			func(member *Session, id quorum.NodeID) bool { return member.id == id })
		if !isUnchanged {
			r.setMembers(shardRoute, members)
		}
		if hint == 0 && !slices.Contains(members, shardRoute.leader.id) && now >= shardRoute.skippedUntil[shardRoute.candidates[0]] {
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
	named := r.GetSession(hint)
	// A lagging follower may still name a failed leader after its successor is known.
	if source != shardRoute.leader && named != source && shardRoute.leader.isHealthy() && named.hasFailed() {
		return false
	}
	shardRoute.leader, shardRoute.leaderChangedAt, shardRoute.leaderConfirmedAt = named, now, answered.sentAt
	shardRoute.writeProgress.nextResendAt = min(shardRoute.writeProgress.nextResendAt, now)
	shardRoute.leaderVerifiedAt, shardRoute.nextDiscoveryAt = 0, min(shardRoute.nextDiscoveryAt, now+fastTickInterval)
	return true
}

// selectReplica returns a connection for another attempt of op, or nil. It takes
// the next healthy member; unless requireHealthy is set, it falls back on the
// fastest responsive one. It dials the members that it had to skip.
func (op *operation) selectReplica(now time.Duration, requireHealthy bool) *Connection {
	shardRoute := op.route
	candidates := shardRoute.candidates
	if op.sendCount < shardRoute.memberCount && now-op.startedAt < fallbackDelay {
		candidates = candidates[:shardRoute.memberCount]
	}
	var fallback *Connection
	for offset := range candidates {
		index := (shardRoute.rotation + offset) % len(candidates)
		if now < shardRoute.skippedUntil[candidates[index]] {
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
