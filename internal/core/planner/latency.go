package planner

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/quorum"
)

// unreachableLatency is the prediction for a member that reaches no write quorum.
const unreachableLatency = 24 * time.Hour

// tolerance is a latency loss that counts only if it is both relative and absolute.
type tolerance struct {
	percent  time.Duration
	absolute time.Duration
}

var (
	// The gap between these two absorbs the differences between two leaders' views.
	returnTolerance = tolerance{percent: 5, absolute: 1500 * time.Microsecond}
	leaveTolerance  = tolerance{percent: 10, absolute: 3 * time.Millisecond}
	// urgentTolerance is exceeded only by distance or a slow link. It is above what pacing and a busy disk add.
	urgentTolerance = tolerance{percent: 50, absolute: 15 * time.Millisecond}
	// replanTolerance is a change of one latency that is too small to plan the settled shards again.
	replanTolerance = tolerance{percent: 2, absolute: time.Millisecond}
)

func (t tolerance) acceptsLatency(latency, best time.Duration) bool {
	return latency < unreachableLatency && latency-best <= max(best*t.percent/100, t.absolute)
}

// latencySurvey contains what all shards of a node share of their predictions.
type latencySurvey struct {
	surveyAt, replanAt time.Duration
	// planned contains all round trips and flush times as of the last increase of generation.
	planned, current []time.Duration
	generation       uint64
	hasChanged       bool
	// clientRoundTrips is each node's mean round trip from clients.
	clientRoundTrips map[quorum.NodeID]time.Duration
}

// surveyLatencies increases the generation when some latency has changed enough to change a plan.
func (p *Planner) surveyLatencies() {
	survey := &p.survey
	if p.now < survey.surveyAt {
		return
	}
	survey.surveyAt, survey.current = p.now+surveyInterval, survey.current[:0]
	clear(survey.clientRoundTrips)
	for _, id := range p.cellNodes {
		flush, isRecent := p.monitor.GetRecentFlush(id)
		if index := len(survey.current); !isRecent && index < len(survey.planned) {
			flush = survey.planned[index] // a disk that falls idle is no news
		}
		survey.current = append(survey.current, flush)
		survey.clientRoundTrips[id] = p.surveyLinks(id)
	}
	isUnchanged := slices.EqualFunc(survey.planned, survey.current, func(before, after time.Duration) bool {
		return replanTolerance.acceptsLatency(max(before, after), max(min(before, after), replanTolerance.absolute))
	})
	// A change that ends by the next survey is a burst of load, and would cost two passes over all shards.
	isConfirmed := !isUnchanged && survey.hasChanged
	if survey.hasChanged = !isUnchanged; isConfirmed && p.now >= survey.replanAt {
		survey.planned, survey.replanAt = append(survey.planned[:0], survey.current...), p.now+recheckInterval
		survey.generation++
	}
}

// surveyLinks returns the mean round trip to leader from clients, which are assumed to be near the cell's nodes.
// The slowest link is left out, so that one bad link does not disqualify both its ends.
func (p *Planner) surveyLinks(leader quorum.NodeID) time.Duration {
	var sum, slowest, count time.Duration
	for _, id := range p.cellNodes {
		roundTrip, isKnown := p.monitor.GetRoundTrip(leader, id)
		if p.survey.current = append(p.survey.current, roundTrip); isKnown && id != leader && p.monitor.GetVerdict(id).State != health.Slow {
			sum, slowest, count = sum+roundTrip, max(slowest, roundTrip), count+1
		}
	}
	return (sum - slowest) / max(count, 1)
}

// measureQueueing returns the mean queueing delay on this node's links to the other fast members.
func (s *shardPlan) measureQueueing() time.Duration {
	var sum time.Duration
	count := 0
	for index := range s.members {
		if m := &s.members[index]; m.id != s.self && m.isFast() {
			sum, count = sum+s.monitor.GetQueueingDelay(m.id), count+1
		}
	}
	return sum / time.Duration(max(count, 1))
}

// predictWriteLatencies sets each member's latency: the commit time on its
// fastest write quorum if it led the shard, plus the round trip from clients.
func (s *shardPlan) predictWriteLatencies() {
	var flushes [quorum.MaxMembers]time.Duration
	for index := range s.members {
		flush, recent := s.monitor.GetRecentFlush(s.members[index].id)
		if flushes[index] = flush; !recent && s.members[index].isFast() {
			// An idle disk must not look faster than a busy one.
			clear(flushes[:])
			break
		}
	}
	followerCount := max(CountWriteCopies(s.view.Table)-1, 1)
	for leaderIndex := range s.members {
		var commitBuffer [quorum.MaxMembers]time.Duration
		leader, commits := &s.members[leaderIndex], commitBuffer[:0]
		for index := range s.members {
			roundTrip, known := s.monitor.GetRoundTrip(leader.id, s.members[index].id)
			if known && index != leaderIndex && s.members[index].isFast() {
				commits = append(commits, roundTrip+flushes[index])
			}
		}
		leader.latency = unreachableLatency
		if slices.Sort(commits); len(commits) >= followerCount {
			clientRoundTrip, isInCell := s.survey.clientRoundTrips[leader.id]
			if !isInCell {
				clientRoundTrip = s.survey.clientRoundTrips[s.self]
			}
			leader.latency = max(flushes[leaderIndex], commits[followerCount-1]) + clientRoundTrip
		}
	}
}
