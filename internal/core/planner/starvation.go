package planner

// starvedCapacityDivisor is the factor by which a starved node's writes are slower than its peers'.
const starvedCapacityDivisor = 3

// planStarvationHandover gives a shard with requests to the healthy member with the most room, if this node's host withholds its CPU.
func (s *shardPlan) planStarvationHandover() Action {
	self := findMember(s.members, s.self)
	if self == nil || !self.verdict.IsStarved || s.state.workRate == 0 {
		return Action{}
	}
	var best *member
	var bestPressure float64
	for index := range s.members {
		m := &s.members[index]
		target := s.describeLoad(m.id)
		if m.votes == 0 || target.capacity == 0 || !s.canBeDesignated(m) || !urgentTolerance.acceptsLatency(m.latency, self.latency) {
			continue
		}
		if pressure := target.computePressure(s.state.workRate); best == nil || pressure < bestPressure {
			best, bestPressure = m, pressure
		}
	}
	if !s.admitHandover(best, optional) {
		return Action{}
	}
	return s.buildHandover(best, triggerLoad, self.describeStatus())
}
