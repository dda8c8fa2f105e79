package planner

// A node's pressure is the work of the shards that it leads, per unit of its capacity. Work moves with the leadership
// and is additive, so the effect of a handover is predictable. That of CPU use or latency is not: batching absorbs
// load, and a node looks fast as soon as it has lost its shards. CPU use therefore only corrects the capacity.

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/quorum"
)

// The work of one request. A write also costs a log entry, a flush and its replication.
const (
	ReadWork  = 1
	WriteWork = 2
)

const (
	// A node that is saturated while the typical node is not has less capacity than the map says.
	// Its capacity falls quickly, and returns over minutes once it has CPU to spare.
	saturatedPercent, unsaturatedPercent = 90, 70
	capacityDecrease, capacityIncrease   = 0.85, 0.002
	minCapacityShare                     = 0.2
)

// expectedMove is a handover that the nodes' reports do not show yet.
type expectedMove struct {
	to        quorum.NodeID
	workRate  float64
	expiresAt time.Duration
}

// loadTracker measures this node's work and knows the pressure of its cell.
type loadTracker struct {
	own health.Load
	// capacityShare is the part of its capacity in the map that this node delivers.
	capacityShare float64
	measuredAt    time.Duration
	// working lists the led shards that had work in the last two measurements.
	working       []*shardState
	logs          map[quorum.ShardID]logProgress
	expectedMoves []expectedMove
	meanPressure  float64
	// overloadedSince is zero unless this node's pressure is far above the mean.
	overloadedSince time.Duration
	busyScratch     []uint8
}

// SetResources records this node's CPU use and the bytes that it can add before it reaches a limit.
func (p *Planner) SetResources(busyPercent uint8, freeBytes uint64) {
	p.load.own.BusyPercent, p.load.own.FreeBytes = busyPercent, freeBytes
}

// RecordWork adds to the work of a shard that this node leads.
func (p *Planner) RecordWork(id quorum.ShardID, work int) {
	if state := p.shards[id]; state != nil && work > 0 {
		if state.work == 0 && state.workRate == 0 {
			p.load.working = append(p.load.working, state)
		}
		state.work += work
	}
}

// logProgress measures a shard's writes on any replica, so that a hot shard is known to be hot across a change of leader.
type logProgress struct {
	index      uint64
	measuredAt time.Duration
	workRate   float64
}

// RecordAppliedIndex notes the progress of a local replica, leader or not.
func (p *Planner) RecordAppliedIndex(id quorum.ShardID, index uint64) {
	previous, isKnown := p.load.logs[id]
	if elapsed := p.now - previous.measuredAt; !isKnown || index < previous.index {
		p.load.logs[id] = logProgress{index: index, measuredAt: p.now}
	} else if elapsed >= loadInterval {
		p.load.logs[id] = logProgress{index, p.now, WriteWork * float64(index-previous.index) / elapsed.Seconds()}
	}
}

// getWorkRate returns the work of a led shard, or the part of it that the log shows.
func (p *Planner) getWorkRate(id quorum.ShardID) float64 {
	if state := p.shards[id]; state != nil {
		return state.workRate
	}
	if progress := p.load.logs[id]; p.now-progress.measuredAt < loadReportDelay {
		return progress.workRate
	}
	return 0
}

func (l *loadTracker) expectMove(to quorum.NodeID, state *shardState, now time.Duration) {
	if state.workRate > 0 {
		l.expectedMoves = append(l.expectedMoves, expectedMove{to, state.workRate, now + loadReportDelay})
		l.own.WorkRate -= min(uint64(state.workRate), l.own.WorkRate)
	}
}

func (p *Planner) measureLoad() {
	load := &p.load
	elapsed := p.now - load.measuredAt
	if elapsed < loadInterval {
		return
	}
	load.measuredAt = p.now
	load.expectedMoves = slices.DeleteFunc(load.expectedMoves, func(move expectedMove) bool { return p.now >= move.expiresAt })
	total := 0.0
	for _, state := range load.working {
		// The rate covers two intervals, or one for a shard that this node has just begun to lead.
		// Until a whole interval has passed, it is at least the rate under the previous leader.
		latest := float64(state.work) / min(elapsed, max(p.now-state.leadingSince, loadInterval/2)).Seconds()
		switch ledDuration := p.now - state.leadingSince; {
		case ledDuration < loadInterval:
			state.workRate = max(state.workRate, latest)
		case ledDuration < 2*loadInterval:
			state.workRate = latest
		default:
			state.workRate = (latest + state.latestWorkRate) / 2
		}
		state.work, state.latestWorkRate, total = 0, latest, total+state.workRate
	}
	load.working = slices.DeleteFunc(load.working, func(state *shardState) bool { return state.workRate == 0 })
	load.own.WorkRate, load.own.CapacityPercent = uint64(total), uint8(100*load.capacityShare)
	p.monitor.SetOwnLoad(load.own)
	p.compareLoads()
}

// compareLoads updates the cell's mean pressure, and this node's capacity and overload.
func (p *Planner) compareLoads() {
	load := &p.load
	var work, capacity float64
	load.busyScratch = load.busyScratch[:0]
	for _, id := range p.cellNodes {
		if node := p.describeLoad(id); node.capacity > 0 && p.monitor.GetVerdict(id).IsPromotable() {
			work, capacity, load.busyScratch = work+node.workRate, capacity+node.capacity, append(load.busyScratch, node.busyPercent)
		}
	}
	if capacity == 0 {
		load.overloadedSince = 0
		return
	}
	load.meanPressure = work / capacity
	slices.Sort(load.busyScratch)
	own := p.describeLoad(p.self)
	switch {
	case load.needsWeakerNodes(own) && p.hasUnderusedWeakerNode(own): // leading its share explains a saturation
	case own.busyPercent >= saturatedPercent && load.busyScratch[len(load.busyScratch)/2] < unsaturatedPercent && own.workRate > 0:
		load.capacityShare = max(load.capacityShare*capacityDecrease, minCapacityShare)
	case own.busyPercent < unsaturatedPercent:
		load.capacityShare = min(load.capacityShare+capacityIncrease, 1)
	}
	if !load.isOverloaded(own) {
		load.overloadedSince = 0
	} else if load.overloadedSince == 0 {
		load.overloadedSince = p.now
	}
}

func (p *Planner) hasUnderusedWeakerNode(own nodeLoad) bool {
	return slices.ContainsFunc(p.cellNodes, func(id quorum.NodeID) bool {
		node := p.describeLoad(id)
		return node.capacity > 0 && own.isStrongerThan(node) && node.computePressure(0) < p.load.meanPressure/2 && p.monitor.GetVerdict(id).IsPromotable()
	})
}

// nodeLoad has a capacity of zero if it is unknown.
type nodeLoad struct {
	workRate, capacity float64
	// busyPercent was measured at reportedWorkRate, which lacks the expected moves.
	busyPercent      uint8
	reportedWorkRate float64
}

func (n nodeLoad) isStrongerThan(other nodeLoad) bool {
	return n.capacity >= strongerFactor*other.capacity
}

// staysBelowPercent assumes that CPU use is proportional to the work, which batching makes an upper bound.
func (n nodeLoad) staysBelowPercent(limitPercent, addedWorkRate float64) bool {
	return float64(n.busyPercent)*(n.workRate+addedWorkRate) < limitPercent*n.reportedWorkRate
}

func (n nodeLoad) computePressure(addedWorkRate float64) float64 {
	return (n.workRate + addedWorkRate) / n.capacity
}

func (p *Planner) describeLoad(id quorum.NodeID) nodeLoad {
	report, isKnown := p.monitor.GetLoad(id)
	node := p.clusterMap.FindNode(id)
	if !isKnown || node == nil {
		return nodeLoad{}
	}
	if id == p.self {
		report = p.load.own
	}
	described := nodeLoad{
		workRate: float64(report.WorkRate), capacity: float64(max(node.Capacity, 1)) * float64(report.CapacityPercent) / 100,
		busyPercent: report.BusyPercent, reportedWorkRate: float64(report.WorkRate),
	}
	if p.monitor.GetVerdict(id).IsStarved {
		described.capacity /= starvedCapacityDivisor
	}
	for _, move := range p.load.expectedMoves {
		if move.to == id {
			described.workRate += move.workRate
		}
	}
	return described
}
