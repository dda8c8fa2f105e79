package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/planner"
	"bunting.example/wqkv/internal/core/quorum"
)

// maxSearchedVotes bounds each member's votes in the exhaustive search.
const maxSearchedVotes = 3

func delayMixedHardware(set faultSet) {
	delayDisk(3*time.Millisecond, "n2", "n5")(set)
	delayDisk(6*time.Millisecond, "n6")(set)
	delayDisk(12*time.Millisecond, victim)(set)
}

// delaySites relies on devcluster, which assigns nodes to zones in turn.
func delaySites(set faultSet) {
	roundTripsMs := [3][3]time.Duration{{0, 30, 80}, {30, 0, 50}, {80, 50, 0}}
	for first := range len(set) {
		for second := range first {
			delayLink(roundTripsMs[first%3][second%3]*time.Millisecond, fmt.Sprint("n", first+1), fmt.Sprint("n", second+1))(set)
		}
	}
}

// measurePlacement compares the settled tables and leaders with the best that an exhaustive search finds.
func measurePlacement(addFault fault) func(*run) error {
	const settledSecond, lastSecond = faultSecond + 30, faultSecond + 40
	return func(r *run) error {
		wallet, err := r.runWallet(lastSecond, func() { r.scheduleFault(faultSecond, addFault) })
		if err != nil {
			return err
		}
		healthy := printInterval("no delay", wallet, 0, healthySeconds)
		printInterval("initial", wallet, faultSecond+1, faultSecond+6)
		printInterval("settled", wallet, settledSecond, lastSecond)
		model := delayModel{r.buildFaultSet(addFault), r.clusterMap}
		initial, settled := r.observer.findState(r.getTime(faultSecond)), r.observer.findState(r.getTime(lastSecond))
		var initialSum, settledSum, bestSum time.Duration
		for id, shard := range settled.shards {
			initialSum += model.computeShardDelay(initial.shards[id])
			settledSum += model.computeShardDelay(shard)
			bestSum += model.findBestDelay(shard)
		}
		// The latency without injected delay is common to all tables.
		getMeanMs := func(sum time.Duration) float64 {
			return healthy.Write.P50Ms + 1000*sum.Seconds()/float64(len(settled.shards))
		}
		fmt.Printf("modelled commit latency: initial %.1f, best %.1f ms; changes %+v\n", getMeanMs(initialSum), getMeanMs(bestSum), r.countChanges(0, lastSecond))
		checkNoFailure(wallet)
		checkAtMost("settled commit latency, ms", getMeanMs(settledSum), 1.1*getMeanMs(bestSum))
		checkAtMost("reweights once settled", float64(r.countChanges(settledSecond, lastSecond).reweights), 0)
		return nil
	}
}

// delayModel computes commit times from the injected delays alone, independently of the nodes' estimates.
type delayModel struct {
	faults     faultSet
	clusterMap *placement.Map
}

func convertMembers(shard *wqkvv1.ShardStatus) (members []quorum.Member) {
	for _, member := range shard.Members {
		members = append(members, quorum.Member{Node: placement.DeriveNodeID(member.Node), Votes: int(member.Votes)})
	}
	return members
}

func (m delayModel) computeShardDelay(shard *wqkvv1.ShardStatus) time.Duration {
	return m.computeCommitDelay(quorum.Table{Members: convertMembers(shard), WriteThreshold: int(shard.WriteThreshold)}, shard.Leader)
}

func (m delayModel) computeCommitDelay(table quorum.Table, leader string) time.Duration {
	getDelay := func(member quorum.Member) time.Duration {
		name := m.clusterMap.FindNode(member.Node).Name
		return m.faults[leader].LinkDelays[name].AsDuration() + m.faults[name].LinkDelays[leader].AsDuration() + m.faults[name].DiskDelay.AsDuration()
	}
	members := slices.SortedFunc(slices.Values(table.Members), func(a, b quorum.Member) int { return cmp.Compare(getDelay(a), getDelay(b)) })
	count := 0
	for votes := 0; votes < table.WriteThreshold; count++ {
		votes += members[count].Votes
	}
	return getDelay(members[count-1])
}

// findBestDelay tries every leader under every table of the shard's members that the policy allows.
func (m delayModel) findBestDelay(shard *wqkvv1.ShardStatus) time.Duration {
	members, best := convertMembers(shard), time.Hour
	var assignVotes func(index int)
	assignVotes = func(index int) {
		if index < len(members) {
			for members[index].Votes = range maxSearchedVotes + 1 {
				assignVotes(index + 1)
			}
		} else if table, err := planner.BuildTable(members, m.clusterMap, nil); err == nil {
			for _, leader := range shard.Members {
				best = min(best, m.computeCommitDelay(table, leader.Node))
			}
		}
	}
	assignVotes(0)
	return best
}
