package server

import (
	"context"
	"slices"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
)

// reconnectMovedMembers finds the members among nodes that no longer answer at their addresses in the map. Each gets the map
// and the others' addresses, with which it can commit its own although it knew no current one. infos is indexed like nodes.
func (s *server) reconnectMovedMembers(ctx context.Context, nodes []placement.Node, infos []*wqkvv1.NodeInfo) error {
	clusterMap := s.node.ClusterMap()
	var candidates, moved []placement.Node
	for index, node := range nodes {
		if member, err := findNode(clusterMap, node.Name); err == nil && !clusterstatus.AwaitsAdmission(infos[index]) && member.Address != node.Address {
			candidates = append(candidates, node)
		}
	}
	answers, _ := callEach(ctx, candidates, queryTimeout, func(ctx context.Context, node placement.Node) (*wqkvv1.NodeInfo, error) {
		return s.fetchNodeInfo(ctx, clusterMap.FindNodeByName(node.Name).Address) // an error leaves the answer nil
	})
	hints := map[string]string{}
	for index, node := range candidates {
		answer := answers[index]
		if answer.GetName() != node.Name || answer.GetClusterId() != clusterMap.ClusterID || getNodeID(answer) != clusterMap.FindNodeByName(node.Name).ID {
			moved, hints[node.Name] = append(moved, node), node.Address
		}
	}
	if len(moved) == 0 {
		return nil
	}
	s.node.SetAddressHints(hints)
	request := &wqkvv1.InstallMapRequest{EncodedMap: clusterMap.Encode(), AddressHints: hints}
	if err := joinErrors(s.callInstallMap(ctx, request, moved, 0)); err != nil {
		return err
	}
	// If the moved nodes have lost state, the map keeps their old addresses until `wqkv recover`, which any node may be asked to pass on.
	others := slices.DeleteFunc(listCurrentNodes(clusterMap), func(node placement.Node) bool { return hints[node.Name] != "" })
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	_ = s.callInstallMap(ctx, request, others, 0) // they may be down
	return nil
}
