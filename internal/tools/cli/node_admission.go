package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
	"bunting.example/wqkv/internal/network/identity"
)

const readmissionMessage = "The nodes are admitted with lost state, and recover if their shards have a quorum. 'wqkv status --check' succeeds once they have."

// admitDirectly admits the waiting nodes at addresses if no endpoint can be relied on to do so: none serves a map, as when
// every node is a copy, or one may have protocol version 4, which admits no node. It returns the names of the members among them.
func (c *failoverClient) admitDirectly(ctx context.Context, addresses []string) (readmittedNames []string, err error) {
	// A waiting copy refuses the calls that name its cluster, so with a cluster ID this fails if there are only copies.
	if err := c.selectNode(ctx); err != nil && c.flags.getClusterID() == 0 {
		return nil, err
	}
	if c.clusterMap.Supports(protocol.Version5) {
		return nil, nil
	}
	var copyAddresses []string
	for _, address := range addresses {
		info, err := c.admitNode(ctx, address)
		if err != nil {
			return nil, err
		}
		if info.GetIsUnadmittedCopy() {
			copyAddresses = append(copyAddresses, address)
		}
		if info.GetIsUnadmittedCopy() || info != nil && c.clusterMap.FindNodeByName(info.Name) != nil {
			readmittedNames = append(readmittedNames, info.Name)
		}
	}
	return readmittedNames, pollUntilDone(ctx, c.progress, func() (string, error) {
		for ; len(copyAddresses) > 0; copyAddresses = copyAddresses[1:] {
			if info, err := c.getNodeInfo(ctx, copyAddresses[0]); err != nil || clusterstatus.AwaitsAdmission(info) {
				return fmt.Sprintf("waiting for %s to replay its log", copyAddresses[0]), nil //nolint:nilerr // Its port is closed meanwhile.
			}
		}
		return "", nil
	})
}

// admitNode returns the node's description from before its admission, or nil if it was not admitted.
func (c *failoverClient) admitNode(ctx context.Context, address string) (*wqkvv1.NodeInfo, error) {
	info, err := c.getNodeInfo(ctx, address)
	if err != nil || !clusterstatus.AwaitsAdmission(info) || c.clusterMap == nil && !info.IsUnadmittedCopy {
		return nil, nil //nolint:nilerr // AddNodes reports a silent node, and an empty one without a cluster.
	}
	ctx, cancel := context.WithTimeout(ctx, c.flags.timeout)
	defer cancel()
	request := &wqkvv1.AdmitNodeRequest{ClusterId: cmp.Or(uint64(c.flags.getClusterID()), info.ClusterId)}
	_, err = c.flags.buildAdminClient(identity.Target{Address: address}).AdmitNode(ctx, connect.NewRequest(request))
	// A node of protocol version 4 lacks the method, and joins without it.
	if err != nil && connect.CodeOf(err) != connect.CodeUnimplemented {
		return nil, fmt.Errorf("admit %s: %w", address, err)
	}
	return info, nil
}

func (c *failoverClient) getNodeInfo(ctx context.Context, address string) (*wqkvv1.NodeInfo, error) {
	ctx, cancel := context.WithTimeout(ctx, c.flags.timeout)
	defer cancel()
	response, err := c.flags.buildAdminClient(identity.Target{Address: address}).GetNodeInfo(ctx, connect.NewRequest(&wqkvv1.GetNodeInfoRequest{}))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

// isReadmission reports that `node add` only returns members with lost state. It then does not wait for their shards,
// which may need `wqkv recover` next. status must include the shards.
func isReadmission(response *wqkvv1.MembershipResponse, status *wqkvv1.ClusterStatus) bool {
	names := response.GetJoiningNodes()
	if len(names) > 0 && len(response.GetReadmittedNodes()) == len(names) {
		return true
	}
	// In a repeat some nodes were admitted before, so the status has to show it.
	hasLostState := slices.ContainsFunc(status.GetNodes(), func(node *wqkvv1.NodeSummary) bool {
		return slices.Contains(names, node.GetName()) && node.GetLostStateCount()+node.GetMissingCount() > 0
	})
	hasPendingJoin := slices.ContainsFunc(status.GetShards(), func(shard *wqkvv1.ShardStatus) bool {
		return len(shard.GetMembers()) > 0 && slices.ContainsFunc(shard.GetIntendedMembers(), func(name string) bool {
			return slices.Contains(names, name) && !clusterstatus.HasMember(shard, name)
		})
	})
	return hasLostState && !hasPendingJoin && countStoppedShards(status) > 0
}

// describeAbsentNodes returns "" once each node in names has answered as a member.
func describeAbsentNodes(status *wqkvv1.ClusterStatus, names []string) string {
	for _, node := range status.GetNodes() {
		if slices.Contains(names, node.GetName()) && isSilentNode(node) {
			return fmt.Sprintf("waiting for node %s to answer at %s: %s", node.GetName(), node.GetAddress(), node.GetStatusError())
		}
	}
	return ""
}
