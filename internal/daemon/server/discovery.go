package server

import (
	"context"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/identity"
)

const (
	discoveryTimeout       = 3 * queryTimeout
	discoveryRetryInterval = 500 * time.Millisecond
)

// discoverNodes asks every address for its identity. All must have this node's cluster name, and all but maxSilentCount
// must answer. infos is indexed like nodes, and silent has the error of each other address.
func (s *server) discoverNodes(ctx context.Context, addresses []string, maxSilentCount int) (nodes []placement.Node, infos []*wqkvv1.NodeInfo, silent map[string]string, err error) {
	if len(addresses) == 0 || len(addresses) > placement.MaxNodeCount {
		return nil, nil, nil, newError(connect.CodeInvalidArgument, "addresses has %d entries, expected 1 to %d", len(addresses), placement.MaxNodeCount)
	}
	for _, address := range addresses {
		if err := validateAddress(address); err != nil {
			return nil, nil, nil, err
		}
	}
	answers, callErrors := callEach(ctx, addresses, discoveryTimeout, func(ctx context.Context, address string) (*wqkvv1.NodeInfo, error) {
		for {
			// A node that is only starting must not be left out.
			if info, err := s.fetchNodeInfo(ctx, address); maxSilentCount == 0 || !isSilence(err) || !timeutil.Sleep(ctx, discoveryRetryInterval) {
				return info, err
			}
		}
	})
	if err := joinErrorsAbove(callErrors, maxSilentCount); err != nil {
		return nil, nil, nil, err
	}
	silent = map[string]string{}
	for index, info := range answers {
		if callErrors[index] != nil {
			silent[addresses[index]] = callErrors[index].Error()
			continue
		}
		nodes = append(nodes, placement.Node{Name: info.Name, Address: addresses[index], Zone: info.Zone, Machine: info.Machine, Capacity: int(info.Capacity)})
		infos = append(infos, info)
	}
	return nodes, infos, silent, nil
}

func (s *server) fetchNodeInfo(ctx context.Context, address string) (*wqkvv1.NodeInfo, error) {
	response, err := s.buildClient(identity.Target{Address: address}).GetNodeInfo(ctx, connect.NewRequest(&wqkvv1.GetNodeInfoRequest{}))
	if err != nil {
		return nil, annotateError(err, address)
	}
	if name := response.Msg.ClusterName; name != s.config.ClusterName {
		return nil, newError(connect.CodeFailedPrecondition, "%s has cluster name %q, expected %q", address, name, s.config.ClusterName)
	}
	return response.Msg, nil
}
