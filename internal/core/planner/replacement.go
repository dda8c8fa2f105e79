package planner

import (
	"cmp"
	"slices"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// outageDelayFactor multiplies RebuildDelay while many nodes are down: a zone outage or
// a split usually ends sooner than the copying would, and the survivors need their capacity.
const outageDelayFactor = 30

// copyOverheadPercent covers a replica's indexes and its log, which DataBytes omits.
const copyOverheadPercent = 150

// findMemberToReplace returns a member whose replica should move even if the map names no successor.
func (s *shardPlan) findMemberToReplace() (*member, priority) {
	if s.mechanisms.MoveReplicas {
		fastCount := countMembers(s.members, (*member).isFast)
		if fastCount < buildPolicy(s.clusterMap.Settings, 0).minWriteCopies {
			if slow := s.pickReplaceable(func(m *member) bool { return m.class == classSlow }); slow != nil {
				return slow, corrective
			}
		}
		// With an odd replica count a slow member's vote moves only with its replica: see protectVotes.
		if s.mechanisms.MoveVotes && s.clusterMap.ReplicaCount%2 == 1 && countMembers(s.members, (*member).needsReplacement) > len(s.members)-len(s.intended) {
			if slow := s.pickReplaceable((*member).needsReplacement); slow != nil && !s.isSuppressed(changeReplica, slow.id, 1) {
				return slow, corrective
			}
		}
		if failed := s.pickReplaceable(s.needsRebuild); failed != nil {
			return failed, optional
		}
	}
	// A node that is being emptied does not wait for a failed successor.
	return s.pickReplaceable(func(m *member) bool { return !m.isActive() && s.hasFailedSuccessor() }), optional
}

// hasFailedSuccessor reports that a missing intended member is slow or down, has no room, or has failed to join.
func (s *shardPlan) hasFailedSuccessor() bool {
	return slices.ContainsFunc(s.intended, func(id quorum.NodeID) bool {
		return findMember(s.members, id) == nil && (s.monitor.GetVerdict(id).Sustained || !s.fitsOn(id) || s.isJoinDelayed(id))
	})
}

func (s *shardPlan) pickReplaceable(matches func(*member) bool) *member {
	return s.pickMember(func(m *member) bool {
		if !matches(m) {
			return false
		}
		_, found := s.findSubstitute(m)
		return found
	})
}

// pickMember returns a matching member, chosen by a hash of the shard, or nil.
func (s *shardPlan) pickMember(matches func(*member) bool) *member {
	var picked *member
	for index := range s.members {
		if m := &s.members[index]; matches(m) && (picked == nil || mixHash(s.view.ID, m.id) > mixHash(s.view.ID, picked.id)) {
			picked = m
		}
	}
	return picked
}

func (s *shardPlan) needsRebuild(m *member) bool {
	delay := s.clusterMap.RebuildDelay
	faultAge := s.now - m.verdict.FaultStart
	switch {
	case m.isFast():
		return false
	case faultAge < delay:
		if !m.isMostlyDown() || s.isSuppressed(changeReplica, m.id, 1) {
			return false
		}
		faultAge = delay + s.now - m.verdict.MostlyDownSince
	case m.class == classDown && !s.monitor.IsLost(m.id):
		return false
	}
	return faultAge >= outageDelayFactor*delay || !s.isOutage(m.getZone())
}

// isOutage reports that several peers are unhealthy, and that they are over a quarter of all or the whole of zone.
func (s *shardPlan) isOutage(zone string) bool {
	s.nodeScratch = s.monitor.AppendNodes(s.nodeScratch[:0])
	nodeCount, failedCount, zoneSurvives := 0, 0, false
	for _, id := range s.nodeScratch {
		if peer := s.describeNode(id, nil); peer.isActive() {
			nodeCount++
			hasFailed := peer.verdict.State != health.Healthy || peer.isMostlyDown()
			failedCount += countIf(hasFailed)
			zoneSurvives = zoneSurvives || !hasFailed && peer.getZone() == zone
		}
	}
	return failedCount > 1 && (4*failedCount > nodeCount || !zoneSurvives)
}

// findSubstitute returns a healthy peer that can replace leaver, which may be nil: one whose join has not failed
// if possible, and then one of the shard's cell, else a linked peer of another cell.
func (s *shardPlan) findSubstitute(leaver *member) (best member, found bool) {
	preferred := s.clusterMap.FindNode(s.intended[0])
	var bestRank uint64
	s.nodeScratch = s.monitor.AppendNodes(s.nodeScratch[:0])
	for _, id := range s.nodeScratch {
		peer := s.describeNode(id, s.intended)
		if peer.class != classHealthy || !peer.isActive() || findMember(s.members, id) != nil || !s.keepsSpread(leaver, &peer) || !s.fitsOn(id) ||
			s.awaitsArchiveRoom(id) || peer.intended && s.isJoinDelayed(id) {
			continue
		}
		rank := drawWeightedRank(s.view.ID, peer.node)>>1 | uint64(countIf(peer.node.Cell == preferred.Cell))<<63
		if !found || cmp.Or(cmp.Compare(s.state.joinAfter[best.id], s.state.joinAfter[id]), cmp.Compare(rank, bestRank)) > 0 {
			best, bestRank, found = peer, rank, true
		}
	}
	return best, found
}

// fitsOn reports that a copy of the shard leaves node below its limits, together with the copies that this node is
// sending to it. Other leaders may be sending too, so the receiver checks again.
func (s *shardPlan) fitsOn(node quorum.NodeID) bool {
	if !s.hasArchiveRoom(node) {
		return false
	}
	load, isKnown := s.monitor.GetLoad(node)
	if !isKnown {
		// A shard that has filled a member would fill the next node too.
		return countMembers(s.members, func(m *member) bool { return m.verdict.State == health.Limited && m.intended }) == 0
	}
	joinBytes, _ := s.budget.sumJoinBytes(node)
	return uint64(copyOverheadPercent*(s.view.DataBytes+joinBytes)/100) <= load.FreeBytes
}

// drawWeightedRank returns the highest of Capacity hashes, so that a node ranks first in proportion to its capacity.
func drawWeightedRank(shard quorum.ShardID, node *placement.Node) uint64 {
	const maxDraws = 64
	var rank uint64
	for draw := range min(max(node.Capacity, 1), maxDraws) {
		rank = max(rank, mixHash(shard, quorum.NodeID(mixHash(quorum.ShardID(draw), node.ID))))
	}
	return rank
}

func (s *shardPlan) keepsSpread(leaver, joiner *member) bool {
	return s.countDomainExcess(leaver, joiner) <= s.countDomainExcess(nil, nil)
}

// countDomainExcess counts, after leaver is replaced by joiner (either may be nil), the
// replicas in one zone or on one machine beyond the most that the intended placement has. A zone outweighs all machines.
// A machine label counts only within its zone: otherwise no single replacement may keep both limits.
func (s *shardPlan) countDomainExcess(leaver, joiner *member) int {
	var actualBuffer, intendedBuffer [quorum.MaxMembers + 1]*placement.Node
	actual, intended := actualBuffer[:0], intendedBuffer[:0]
	for index := range s.members {
		if m := &s.members[index]; m != leaver && m.node != nil {
			actual = append(actual, m.node)
		}
	}
	if joiner != nil {
		actual = append(actual, joiner.node)
	}
	for _, id := range s.intended {
		intended = append(intended, s.clusterMap.FindNode(id))
	}
	zoneExcess := countExcess(actual, intended, func(a, b *placement.Node) bool { return a.Zone == b.Zone })
	if zoneExcess == 0 && !spansEnoughZones(actual) && spansEnoughZones(intended) {
		zoneExcess = 1 // six replicas in zones of 3, 2 and 1 would fit into two zones
	}
	return quorum.MaxMembers*zoneExcess +
		countExcess(actual, intended, func(a, b *placement.Node) bool { return a.Machine != "" && a.Machine == b.Machine && a.Zone == b.Zone })
}

func spansEnoughZones(nodes []*placement.Node) bool {
	zoneCount := 0
	for index, node := range nodes {
		zoneCount += countIf(!slices.ContainsFunc(nodes[:index], func(earlier *placement.Node) bool { return earlier.Zone == node.Zone }))
	}
	return zoneCount >= minZoneCount
}

func countExcess(actual, intended []*placement.Node, sharesDomain func(a, b *placement.Node) bool) int {
	countEarlier := func(nodes []*placement.Node, index int) (count int) {
		for _, earlier := range nodes[:index] {
			count += countIf(sharesDomain(earlier, nodes[index]))
		}
		return count
	}
	limit, excess := 0, 0
	for index := range intended {
		limit = max(limit, countEarlier(intended, index))
	}
	for index := range actual {
		excess += countIf(countEarlier(actual, index) > limit)
	}
	return excess
}
