package harness

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/placement"
)

// reweightWorkerCount keeps changes going while some calls wait for a failed node.
const reweightWorkerCount = 4

// forceReweights proposes a random vote table for a random shard about once per interval
// until ctx ends, and returns the number of committed changes. Policy refuses some tables.
func (r *Remote) forceReweights(ctx context.Context, clusterMap *placement.Map, seed uint64, interval time.Duration) int {
	var committedCount atomic.Int64
	var workers sync.WaitGroup
	for index := range uint64(reweightWorkerCount) {
		random := rand.New(rand.NewPCG(seed, ^index))
		workers.Go(func() {
			for timeutil.Sleep(ctx, time.Duration(random.Int64N(int64(2*reweightWorkerCount*interval)))) {
				if r.reweightShard(ctx, clusterMap, random) == nil {
					committedCount.Add(1)
				}
			}
		})
	}
	workers.Wait()
	return int(committedCount.Load())
}

func (r *Remote) reweightShard(ctx context.Context, clusterMap *placement.Map, random *rand.Rand) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	admin, shard := r.ConnectAdmin(r.selectEndpoint()), random.Uint32N(uint32(len(clusterMap.Shards)))
	current, err := admin.ShowShard(ctx, connect.NewRequest(&wqkvv1.ShowShardRequest{Target: &wqkvv1.ShowShardRequest_Shard{Shard: shard}}))
	if err != nil {
		return err
	}
	_, err = admin.Reweight(ctx, connect.NewRequest(&wqkvv1.ReweightRequest{
		Target: &wqkvv1.ReweightRequest_Shard{Shard: shard}, Members: drawMembers(current.Msg.Members, clusterMap, random),
	}))
	return err
}

// drawMembers changes one or two members' votes. It sometimes adds a member with zero votes, and
// drops a random member when there is an extra one, so that replicas move too.
func drawMembers(members []*wqkvv1.Member, clusterMap *placement.Map, random *rand.Rand) []*wqkvv1.Member {
	random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	replicaCount := clusterMap.ReplicaCount
	candidate := clusterMap.Nodes[random.IntN(len(clusterMap.Nodes))].Name
	if len(members) == replicaCount && !slices.ContainsFunc(members, func(member *wqkvv1.Member) bool { return member.Node == candidate }) {
		return append(members, &wqkvv1.Member{Node: candidate})
	}
	members = members[:min(len(members), replicaCount)]
	baseVotes := 1 + random.Uint32N(2)
	for _, member := range members {
		member.Votes = baseVotes
	}
	for _, member := range members[:1+random.IntN(2)] {
		member.Votes = random.Uint32N(2*baseVotes + 1)
	}
	return members
}
