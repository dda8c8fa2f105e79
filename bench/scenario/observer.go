package main

import (
	"context"
	"fmt"
	"maps"
	"math"
	"sort"
	"sync"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
)

const pollInterval = 200 * time.Millisecond

// clusterState holds the newest leader's report of each shard.
type clusterState struct {
	time   time.Time
	shards map[uint32]*wqkvv1.ShardStatus
}

func (s clusterState) sumVictimVotes() (votes int) {
	for _, shard := range s.shards {
		for _, member := range shard.Members {
			if member.Node == victim {
				votes += int(member.Votes)
			}
		}
	}
	return votes
}

func (s clusterState) countVictimLeaders() (count int) {
	for _, shard := range s.shards {
		if shard.Leader == victim {
			count++
		}
	}
	return count
}

// observer polls each node separately, so that a slow node delays no other's report.
type observer struct {
	mutex sync.Mutex
	// states has an entry for each change, in time order.
	states []clusterState
	// causeCounts counts the polled verdicts other than healthy.
	causeCounts map[string]int
}

func startObserver(ctx context.Context, admins map[string]wqkvv1connect.AdminClient) *observer {
	o := &observer{states: []clusterState{{shards: map[uint32]*wqkvv1.ShardStatus{}}}, causeCounts: map[string]int{}}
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
	for _, peer := range status.Peers {
		if peer.Cause != "" {
			o.causeCounts[peer.Health+": "+peer.Cause]++
		}
	}
	current := o.states[len(o.states)-1].shards
	var next map[uint32]*wqkvv1.ShardStatus
	for _, report := range status.Shards {
		if known := current[report.Shard]; report.Term > known.GetTerm() || report.Term == known.GetTerm() && report.Epoch > known.GetEpoch() {
			if next == nil {
				next = maps.Clone(current)
			}
			next[report.Shard] = report
		}
	}
	if next != nil {
		o.states = append(o.states, clusterState{time.Now(), next})
	}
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
	reweights, maxShardReweights, elections int
}

func (r *run) countChanges(fromSecond, toSecond float64) (counts changeCounts) {
	before, after := r.observer.findState(r.getTime(fromSecond)), r.observer.findState(r.getTime(toSecond))
	for id, shard := range after.shards {
		reweights := int(shard.Epoch) - int(before.shards[id].GetEpoch())
		counts.reweights += reweights
		counts.maxShardReweights = max(counts.maxShardReweights, reweights)
		counts.elections += int(shard.Term - before.shards[id].GetTerm())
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
