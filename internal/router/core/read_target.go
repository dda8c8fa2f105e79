package core

// A read goes to the leader, which is never behind and needs the fewest peers, unless one of these
// rules finds a better replica. They only choose a target: any replica's answer is linearizable.
// journal/read-targets.md has the measurements.

import "time"

const (
	// A shard is hot if it gets at least minHotReadRate reads per second from this router, and more than an
	// average node does. A router with few connections assumes minNodeCount, the size of a small cluster.
	minHotReadRate = 40
	minNodeCount   = 7
	// A weak member runs no rounds otherwise, so each of its reads costs about four peer frames. It
	// gets a share only of a shard that has weakSpreadFactor times the reads of an average node.
	weakSpreadFactor = 4
)

// rateMeter counts events over intervals of at least readRateInterval.
type rateMeter struct {
	count     int
	startedAt time.Duration
}

// takeRate returns the events per second and starts the next interval, if the current one is complete.
func (m *rateMeter) takeRate(now time.Duration) (rate int64, isComplete bool) {
	elapsed := now - m.startedAt
	if elapsed < readRateInterval {
		return 0, false
	}
	rate = int64(time.Duration(m.count) * time.Second / elapsed)
	*m = rateMeter{startedAt: now}
	return rate, true
}

// selectAlternateReplica returns the replica that should take a new read instead of the leader, or nil.
func (p *partition) selectAlternateReplica(r *route, now time.Duration) *Connection {
	p.submitted.readCount++
	r.reads.count++
	if rate, isComplete := r.reads.takeRate(now); isComplete {
		hotRate := max(minHotReadRate, p.core.nodeReadRate.Load())
		r.isHot = rate >= hotRate
		r.needsWeakMembers = rate >= weakSpreadFactor*hotRate
		r.updateSpreadWeights()
	}
	if r.isHot {
		return p.selectSpreadReplica(r, now)
	}
	if conn := r.selectSteadierReplica(now); conn != nil {
		return conn
	}
	return r.selectOffloadReplica(now, p.core.baseline.Load())
}

// updateSpreadWeights follows a change of the members or of the shard's rate.
func (r *route) updateSpreadWeights() {
	if !r.isHot {
		return
	}
	weightSum := 0
	r.weightSums = r.weightSums[:0]
	for _, capacity := range r.capacities {
		if r.needsWeakMembers || capacity >= r.minStrongCapacity {
			weightSum += capacity
		}
		r.weightSums = append(r.weightSums, weightSum)
	}
}

// selectSpreadReplica draws two members by weight and returns the faster, so that a hot
// shard's reads spread before any node queues, and leave a node that begins to.
func (p *partition) selectSpreadReplica(r *route, now time.Duration) (best *Connection) {
	for range 2 {
		index := 0
		for offset := int(p.random.Uint64() % uint64(r.weightSums[r.memberCount-1])); offset >= r.weightSums[index]; {
			index++
		}
		member := r.candidates[index]
		conn := member.getConnection(now)
		if conn == nil || conn.getHealth() != healthy || conn.isCongested(now) || now < r.skippedUntil[member] || member == r.laggingMember && now < r.offloadResumeAt {
			continue
		}
		if best == nil || conn.estimateCost(now) < best.estimateCost(now) {
			best = conn
		}
	}
	return best
}

// selectSteadierReplica returns the successor if the leader has stalled lately and the successor has not. A
// pause of this process counts against both. The successor has the log at once, unlike most followers.
func (r *route) selectSteadierReplica(now time.Duration) *Connection {
	leader := r.leader.conn.Load()
	if leader == nil || r.successor == nil || leader.recentStalls.Load() < minAvoidedStalls {
		return nil
	}
	conn := r.successor.getConnection(now)
	if conn == nil || conn.getHealth() != healthy || conn.isCongested(now) || leader.recentStalls.Load() < minAvoidedStalls+2*conn.recentStalls.Load() {
		return nil
	}
	return conn
}

// selectOffloadReplica returns a follower that should take this read from a busy leader, or nil.
// The shards of a failed node would otherwise saturate one node before the others.
func (r *route) selectOffloadReplica(now, baseline time.Duration) *Connection {
	leader := r.leader.conn.Load()
	isBusy := func(reference time.Duration) bool {
		return reference > 0 && leader.readLatency.Load() > reference*3/2+busyMargin
	}
	if leader == nil || now < r.offloadResumeAt || !isBusy(baseline) {
		return nil
	}
	if r.isOffloadDue = !r.isOffloadDue; !r.isOffloadDue {
		return nil
	}
	r.offloadIndex %= r.memberCount
	conn := r.candidates[r.offloadIndex].conn.Load()
	if conn == nil || conn.getHealth() != healthy || conn.isCongested(now) || !isBusy(conn.readLatency.Load()) {
		r.offloadIndex++
		return nil
	}
	return conn
}

// noteReadRedirect stops sending first attempts to a follower that could not answer.
func (r *route) noteReadRedirect(source *Session, now time.Duration) {
	if r.isHot {
		r.laggingMember, r.offloadResumeAt = source, now+offloadBackoff
	} else if r.candidates[r.offloadIndex%r.memberCount] == source {
		r.offloadIndex++
		r.offloadResumeAt = now + offloadBackoff
	}
}
