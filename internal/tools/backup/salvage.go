package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/router"
)

const salvageStatusTimeout = 10 * time.Second

// Salvage is the choice of a replica for each shard.
type Salvage struct {
	// SilentNames lists the nodes that did not answer.
	SilentNames []string
	clusterMap  *placement.Map
	// shards[i] is data shard i+1.
	shards []salvageChoice
	// holders has, by shard, the nodes that have reported a replica.
	holders map[quorum.ShardID][]quorum.NodeID
	// missingShards have no replica that answered.
	missingShards []int
	// bootIDs are those of the processes whose reports decided, by node name.
	bootIDs map[string]uint64
}

// PrepareSalvage makes Create copy each shard from the replica that has the most, which needs no quorum.
// Every host:port of addresses is asked for its map: the router's may be that of a removed node, or of one that cannot save a newer one.
func (s *Source) PrepareSalvage(ctx context.Context, dialer transport.Dialer, addresses []string) (*Salvage, error) {
	salvage := &Salvage{bootIDs: map[string]uint64{}, holders: map[quorum.ShardID][]quorum.NodeID{}}
	var reports []*wqkvv1.NodeStatus
	for newest := s.Router.GetMap(); newest != salvage.clusterMap; addresses = nil {
		salvage.clusterMap = newest
		var fetch sync.WaitGroup
		fetch.Go(func() { newest = fetchNewestMap(ctx, dialer, newest, addresses) })
		reports = s.fetchReports(ctx, salvage.clusterMap)
		fetch.Wait()
		for index, report := range reports {
			if node, version := &salvage.clusterMap.Nodes[index], report.GetInfo().GetMapVersion(); version > newest.Version {
				if newest = fetchNewestMap(ctx, dialer, newest, []string{node.Address}); newest.Version < version {
					return nil, fmt.Errorf("node %s has version %d of the cluster map, and did not return it; repeat the command", node.Name, version)
				}
			}
		}
	}
	replicas := make([][]reportedReplica, len(salvage.clusterMap.Shards))
	hasOpenReplica := false
	for index, report := range reports {
		node := &salvage.clusterMap.Nodes[index]
		salvage.bootIDs[node.Name] = report.GetInfo().GetBootId()
		if report == nil && node.State != placement.Removed {
			salvage.SilentNames = append(salvage.SilentNames, node.Name)
		}
		for _, status := range report.GetShards() {
			salvage.holders[quorum.ShardID(status.Shard)] = append(salvage.holders[quorum.ShardID(status.Shard)], node.ID)
			if int(status.Shard) < len(replicas) && !status.Halted {
				replicas[status.Shard] = append(replicas[status.Shard], reportedReplica{status, node})
				hasOpenReplica = hasOpenReplica || status.Shard != 0 && !status.Restoring
			}
		}
	}
	for shard := 1; shard < len(replicas); shard++ {
		var choice salvageChoice
		if len(replicas[shard]) > 0 {
			choice = chooseReplica(replicas[shard])
		} else {
			salvage.missingShards = append(salvage.missingShards, shard)
		}
		salvage.shards = append(salvage.shards, choice)
	}
	if len(salvage.missingShards) == len(salvage.shards) {
		return nil, fmt.Errorf("no node that answered has a replica of a data shard; the nodes %q did not answer", salvage.SilentNames)
	}
	// A rotation of backups would replace a good one by this empty copy. One replica without data proves nothing: it may have lost its disk.
	if !hasOpenReplica {
		refusal := kv.BuildRestoringRefusal()
		return nil, &router.Error{Status: refusal.Status, Refusal: refusal.Refusal, Message: refusal.Message}
	}
	s.NoSnapshot, s.salvage = true, salvage
	return salvage, nil
}

// checkSameProcess fails if node has restarted since PrepareSalvage: it may have another directory, with other entries at the same indexes.
func (s *Source) checkSameProcess(ctx context.Context, node *placement.Node) error {
	admin := wqkvv1connect.NewAdminClient(s.BuildClient(identity.NewTarget(s.salvage.clusterMap, node)))
	info, err := admin.GetNodeInfo(ctx, connect.NewRequest(&wqkvv1.GetNodeInfoRequest{}))
	if err == nil && info.Msg.BootId != s.salvage.bootIDs[node.Name] {
		return errors.New("it has restarted since its replica was selected; repeat the command")
	}
	return err
}

// ListIncompleteShards returns the shards whose copy may lack an acknowledged write.
func (s *Salvage) ListIncompleteShards() (shards []int) {
	for index, choice := range s.shards {
		if !choice.isComplete {
			shards = append(shards, index+1)
		}
	}
	return shards
}

// fetchReports returns the status of each of clusterMap.Nodes, or nil if it is removed or silent.
func (s *Source) fetchReports(ctx context.Context, clusterMap *placement.Map) []*wqkvv1.NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, salvageStatusTimeout)
	defer cancel()
	reports := make([]*wqkvv1.NodeStatus, len(clusterMap.Nodes))
	var group sync.WaitGroup
	for index := range clusterMap.Nodes {
		if node := &clusterMap.Nodes[index]; node.State != placement.Removed {
			admin := wqkvv1connect.NewAdminClient(s.BuildClient(identity.NewTarget(clusterMap, node)))
			group.Go(func() {
				if response, err := admin.GetNodeStatus(ctx, connect.NewRequest(&wqkvv1.GetNodeStatusRequest{})); err == nil {
					reports[index] = response.Msg
				}
			})
		}
	}
	group.Wait()
	return reports
}

// fetchNewestMap returns current unless one of addresses answers with a newer map.
func fetchNewestMap(ctx context.Context, dialer transport.Dialer, current *placement.Map, addresses []string) *placement.Map {
	ctx, cancel := context.WithTimeout(ctx, salvageStatusTimeout)
	defer cancel()
	fetched := make([]*placement.Map, len(addresses))
	var group sync.WaitGroup
	for index, address := range addresses {
		group.Go(func() {
			fetched[index], _ = identity.FetchMap(ctx, dialer, address, identity.ClusterID(current.ClusterID))
		})
	}
	group.Wait()
	for _, candidate := range fetched {
		if candidate != nil && candidate.Version > current.Version {
			current = candidate
		}
	}
	return current
}
