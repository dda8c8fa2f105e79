package health

// ReadinessJudge decides whether a load balancer should avoid a node, from the node's verdicts on itself and
// its peers. It must act within a second on a fault of this node, and not on one of all nodes:
//   - Slow is already relative to the peers. It still counts only while most of them are not Slow too.
//   - If most peers' frames show that they do not receive ours, the fault is ours.
//   - Silence is ambiguous: when all nodes begin to delay their frames, each hears nothing for that delay,
//     and then frames that show its own silence. So silence must outlast such a delay.
//
// See journal/readiness.md.

import (
	"errors"
	"fmt"
	"time"
)

const (
	// ReadinessPollInterval is the period at which the caller invokes Observe.
	ReadinessPollInterval = 40 * time.Millisecond
	// Each timeout starts when most peers are Down, which is 120 ms after the fault began.
	unheardReadinessTimeout = 160 * time.Millisecond
	// silenceReadinessTimeout exceeds the silence of a delay of 800 ms everywhere.
	silenceReadinessTimeout = 760 * time.Millisecond
	// downReadinessTimeout is for any mixture of causes. It exceeds the time that verdicts take to settle after such a delay.
	downReadinessTimeout = 4 * time.Second
)

// timedCondition measures how long something has been true.
type timedCondition struct {
	isTrue bool
	since  time.Duration
}

func (c *timedCondition) update(isTrue bool, now time.Duration) {
	if isTrue != c.isTrue {
		c.isTrue, c.since = isTrue, now
	}
}

func (c *timedCondition) hasLasted(duration, now time.Duration) bool {
	return c.isTrue && now-c.since >= duration
}

// ReadinessJudge is ready at first. Its zero value is usable.
type ReadinessJudge struct {
	// Each is true while it describes the links to most of the cell.
	down, silent, unheard timedCondition
	// wasSilent means that silent has been true since down began.
	wasSilent bool

	fault     error
	probation probation
}

// peerCounts counts the peers by verdict.
type peerCounts struct{ down, silent, unheard, slow, unfit int }

func countPeers(peers []Verdict) (counts peerCounts) {
	for _, peer := range peers {
		switch {
		case peer.State == Down:
			if counts.down++; peer.IsOutboundCut() {
				counts.unheard++
			} else if peer.IsSilent() {
				counts.silent++
			}
		case peer.State == Slow:
			counts.slow++
			counts.unfit++
		case peer.Probation:
			counts.unfit++
		}
	}
	return counts
}

// AreMostDown reports that the node and the peers that it reaches are less than half of the cell.
func AreMostDown(peers []Verdict) bool { return 2*countPeers(peers).down > len(peers)+1 }

// Observe returns the reason to avoid the node, or nil.
func (j *ReadinessJudge) Observe(own Verdict, peers []Verdict, now time.Duration) error {
	counts := countPeers(peers)
	isMost := func(count int) bool { return 2*count > len(peers)+1 }
	j.down.update(isMost(counts.down), now)
	j.silent.update(isMost(counts.silent), now)
	j.unheard.update(isMost(counts.unheard), now)
	j.wasSilent = j.down.isTrue && (j.wasSilent || j.silent.isTrue)

	switch {
	case own.State == Down, own.State == Slow && !isMost(counts.slow):
		return j.NoteFault(fmt.Errorf("this node is %s: %s", own.State, own.Cause), now)
	case j.unheard.hasLasted(unheardReadinessTimeout, now) && !j.wasSilent:
		return j.NoteFault(errors.New("this node's frames do not reach most of its peers in time"), now)
	case j.silent.hasLasted(silenceReadinessTimeout, now), j.down.hasLasted(downReadinessTimeout, now), j.down.isTrue && j.fault != nil:
		return j.NoteFault(fmt.Errorf("this node cannot reach %d of its %d peers", counts.down, len(peers)), now)
	case isMost(counts.unfit):
		// While most peers have had faults too, probations could together empty the pool.
		j.probation.until = min(j.probation.until, now)
	}
	if j.probation.checkEnd(now) {
		j.fault = nil
	}
	return j.fault
}

// NoteFault records a fault that the caller has observed itself, and returns it.
func (j *ReadinessJudge) NoteFault(fault error, now time.Duration) error {
	j.fault = fault
	j.probation.start(shortProbation, true, now)
	return fault
}
