package main

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
)

const pollInterval = 200 * time.Millisecond

// clusterState contains the newest leader's report of each shard.
type clusterState struct {
	time   time.Time
	shards map[uint32]*wqkvv1.ShardStatus
	// suspects contains, by reporting node, the peers that it does not judge healthy.
	suspects map[string][]string
	// takeoverCounts contains each node's counter.
	takeoverCounts map[string]uint64
}

// isNamed reports whether most other nodes judge node faulty, which is when `wqkv status` does.
func (s clusterState) isNamed(node string) bool {
	count := 0
	for reporter, suspects := range s.suspects {
		if reporter != node && slices.Contains(suspects, node) {
			count++
		}
	}
	return 2*count > len(s.suspects)-1
}

func (s clusterState) sumVotes(nodes ...string) (votes int) {
	for _, shard := range s.shards {
		for _, member := range shard.Members {
			if slices.Contains(nodes, member.Node) {
				votes += int(member.Votes)
			}
		}
	}
	return votes
}

func (s clusterState) countLeaders(nodes ...string) (count int) {
	for _, shard := range s.shards {
		if slices.Contains(nodes, shard.Leader) {
			count++
		}
	}
	return count
}

// observer polls each node separately, so that a slow node delays no other's report.
type observer struct {
	mutex sync.Mutex
	// states has an entry for each report, in time order.
	states      []clusterState
	voteChanges []voteChange
	// verdictTimes has an entry whenever a node begins to report a peer as not healthy.
	verdictTimes []time.Time
	// causeCounts counts the polled verdicts other than healthy.
	causeCounts map[string]int
}

func startObserver(ctx context.Context, admins map[string]wqkvv1connect.AdminClient) *observer {
	initial := clusterState{shards: map[uint32]*wqkvv1.ShardStatus{}, suspects: map[string][]string{}, takeoverCounts: map[string]uint64{}}
	o := &observer{states: []clusterState{initial}, causeCounts: map[string]int{}}
	for _, admin := range admins {
		go func() {
			for ctx.Err() == nil {
				// A node that is down has nothing to report.
				if response, err := admin.GetNodeStatus(ctx, connect.NewRequest(&wqkvv1.GetNodeStatusRequest{LeadersOnly: true})); err == nil {
					o.recordStatus(response.Msg)
				}
				time.Sleep(pollInterval)
			}
		}()
	}
	return o
}

func (o *observer) recordStatus(status *wqkvv1.NodeStatus) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	current, reporter := o.states[len(o.states)-1], status.GetInfo().GetName()
	next := clusterState{time.Now(), current.shards, maps.Clone(current.suspects), maps.Clone(current.takeoverCounts)}
	next.suspects[reporter], next.takeoverCounts[reporter] = nil, status.Counters["takeovers"]
	for _, peer := range status.Peers {
		if peer.Cause != "" {
			o.causeCounts[peer.Health+": "+peer.Cause]++
		}
		if peer.Health != "healthy" {
			next.suspects[reporter] = append(next.suspects[reporter], peer.Node)
			if !slices.Contains(current.suspects[reporter], peer.Node) {
				o.verdictTimes = append(o.verdictTimes, next.time)
			}
		}
	}
	isCloned := false
	for _, report := range status.Shards {
		if known := current.shards[report.Shard]; report.Term > known.GetTerm() || report.Term == known.GetTerm() && report.Epoch > known.GetEpoch() {
			if !isCloned {
				next.shards, isCloned = maps.Clone(current.shards), true
			}
			next.shards[report.Shard] = report
			if known != nil && !maps.Equal(collectVotes(known), collectVotes(report)) {
				o.voteChanges = append(o.voteChanges, voteChange{next.time, report.Shard})
			}
		}
	}
	o.states = append(o.states, next)
}

// voteChange is a change of a shard's voters or their votes. The replacement of a replica is one,
// since the steps that add and remove a member without votes are none.
type voteChange struct {
	time  time.Time
	shard uint32
}

func collectVotes(shard *wqkvv1.ShardStatus) map[string]uint32 {
	votes := map[string]uint32{}
	for _, member := range shard.Members {
		if member.Votes > 0 {
			votes[member.Node] = member.Votes
		}
	}
	return votes
}

// countMaxVoteChanges returns the most vote changes that any one shard has had since a time.
func (o *observer) countMaxVoteChanges(since time.Time) (maxCount int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	counts := map[uint32]int{}
	for _, change := range o.voteChanges {
		if change.time.After(since) {
			counts[change.shard]++
			maxCount = max(maxCount, counts[change.shard])
		}
	}
	return maxCount
}

// countVerdicts returns the new verdicts, and the vote changes of all shards, since a time.
func (o *observer) countVerdicts(since time.Time) (verdictCount, voteChangeCount int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	firstVerdict := sort.Search(len(o.verdictTimes), func(index int) bool { return o.verdictTimes[index].After(since) })
	firstChange := sort.Search(len(o.voteChanges), func(index int) bool { return o.voteChanges[index].time.After(since) })
	return len(o.verdictTimes) - firstVerdict, len(o.voteChanges) - firstChange
}

func (o *observer) printCauses() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.causeCounts) > 0 {
		fmt.Println("verdicts polled:", o.causeCounts)
	}
}

// findState returns what was known at a time.
func (o *observer) findState(at time.Time) clusterState {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.states[sort.Search(len(o.states), func(index int) bool { return o.states[index].time.After(at) })-1]
}

// changeCounts are the table changes and terms of an interval.
type changeCounts struct {
	reweights, elections, takeovers int
}

func (r *run) countChanges(fromSecond, toSecond float64) (counts changeCounts) {
	before, after := r.observer.findState(r.getTime(fromSecond)), r.observer.findState(r.getTime(toSecond))
	for id, shard := range after.shards {
		counts.reweights += int(shard.Epoch) - int(before.shards[id].GetEpoch())
		counts.elections += int(shard.Term - before.shards[id].GetTerm())
	}
	for node, count := range after.takeoverCounts {
		counts.takeovers += int(count - before.takeoverCounts[node])
	}
	return counts
}

// findFirstSecond returns how long after fromSecond the state first matched, or infinity if it did not by toSecond.
func (r *run) findFirstSecond(fromSecond, toSecond float64, matches func(clusterState) bool) float64 {
	for second := fromSecond; second <= toSecond; second += 0.05 {
		if matches(r.observer.findState(r.getTime(second))) {
			return second - fromSecond
		}
	}
	return math.Inf(1)
}
