package server

// The operator's commands admit the nodes that have an empty or copied directory; node/admission.go says why.
// An admission changes only the admitted node, so it needs no quorum.

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/node"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
	"bunting.example/wqkv/internal/network/identity"
)

type (
	admitRequest  = connect.Request[wqkvv1.AdmitNodeRequest]
	admitResponse = connect.Response[wqkvv1.AdmitNodeResponse]
)

func (s *server) AdmitNode(_ context.Context, request *admitRequest) (*admitResponse, error) {
	if err := checkAdmitRequest(request.Msg, s.node.GetIdentity()); err != nil {
		return nil, err
	}
	s.node.Admit(identity.ClusterID(request.Msg.ClusterId))
	return connect.NewResponse(&wqkvv1.AdmitNodeResponse{}), nil
}

func checkAdmitRequest(request *wqkvv1.AdmitNodeRequest, own identity.Identity) error {
	switch requested := identity.ClusterID(request.ClusterId); {
	case requested == 0:
		return newError(connect.CodeInvalidArgument, "cluster_id is required")
	case own.ClusterID != 0 && own.ClusterID != requested:
		return newError(connect.CodeFailedPrecondition, "cluster_id is %s, but this is %s", requested, own)
	}
	return nil
}

// describeAdmission says why the process that info describes, at address, is not in its cluster.
func describeAdmission(info *wqkvv1.NodeInfo, address string) string {
	directory := "an empty"
	if info.IsUnadmittedCopy {
		directory = "a copied"
	}
	return fmt.Sprintf("node %s has %s data directory; `wqkv node add %s` admits it with lost state", info.Name, directory, address)
}

// checkAdmitted returns an ErrAwaitsAdmission if the process at the address of the member called name awaits admission.
func (s *server) checkAdmitted(ctx context.Context, clusterMap *placement.Map, name string) error {
	address := clusterMap.FindNodeByName(name).Address
	info, err := s.fetchNodeInfo(ctx, address)
	if err != nil || info.Name != name || !clusterstatus.AwaitsAdmission(info) || info.Initialized && info.ClusterId != clusterMap.ClusterID {
		return nil //nolint:nilerr // The caller reports its own error of this node.
	}
	return fmt.Errorf("%w: %s", clusterstatus.ErrAwaitsAdmission, describeAdmission(info, address))
}

// isRunningMember reports that info describes a process that acts as the node member.
func isRunningMember(info *wqkvv1.NodeInfo, member identity.Identity) bool {
	return !clusterstatus.AwaitsAdmission(info) && info.Name == member.NodeName && info.ClusterId == uint64(member.ClusterID) && getNodeID(info) == member.NodeID
}

// getNodeID returns the ID of a node that is initialized.
func getNodeID(info *wqkvv1.NodeInfo) quorum.NodeID {
	return cmp.Or(quorum.NodeID(info.NodeId), placement.DeriveNodeID(info.Name))
}

// checkNotRemoved refuses the processes that have the data directory of a removed node, whose name may be another's by now.
func checkNotRemoved(clusterMap *placement.Map, infos []*wqkvv1.NodeInfo) error {
	for _, info := range infos {
		if info.Initialized && isRemovedID(clusterMap, getNodeID(info)) {
			return fmt.Errorf("node %q has the data directory of a removed node: stop it, empty the directory and start it again", info.Name)
		}
	}
	return nil
}

func isRemovedID(clusterMap *placement.Map, id quorum.NodeID) bool {
	found := clusterMap.FindNode(id)
	return found != nil && found.State == placement.Removed
}

// admitMembers admits those of nodes that await it and are members of clusterMap, and returns their names.
// infos is indexed like nodes. An empty node has saved the map when it returns, and a copy is replaying its log.
func (s *server) admitMembers(ctx context.Context, clusterMap *placement.Map, nodes []placement.Node, infos []*wqkvv1.NodeInfo) (names []string, err error) {
	// The caller may have committed the nodes to the map, so its interruption must not leave them outside.
	ctx = context.WithoutCancel(ctx)
	var targets, emptyTargets, successors []placement.Node
	for index, info := range infos {
		isAdmissible, err := s.checkAdmissible(ctx, clusterMap, nodes[index], info)
		if err != nil {
			return nil, err
		}
		if !isAdmissible {
			continue
		}
		if slices.Contains(names, info.Name) {
			return nil, newError(connect.CodeInvalidArgument, "two addresses have a node called %q, expected one", info.Name)
		}
		names = append(names, info.Name)
		if !info.Initialized && isSuccessor(clusterMap, info.Name) {
			successors = append(successors, nodes[index])
			continue
		}
		targets = append(targets, nodes[index])
		if !info.Initialized {
			emptyTargets = append(emptyTargets, nodes[index])
		}
	}
	if err := s.callAdmitNode(ctx, clusterMap, targets); err != nil {
		return nil, err
	}
	if err := s.admitSuccessors(ctx, clusterMap, successors); err != nil {
		return nil, err
	}
	return names, joinErrors(s.pushMap(ctx, clusterMap, emptyTargets, 0))
}

// checkAdmissible reports whether candidate awaits admission and may take the identity of a member.
func (s *server) checkAdmissible(ctx context.Context, clusterMap *placement.Map, candidate placement.Node, info *wqkvv1.NodeInfo) (bool, error) {
	member := clusterMap.FindNodeByName(candidate.Name)
	if !clusterstatus.AwaitsAdmission(info) || member == nil || member.State == placement.Removed {
		return false, nil
	}
	if member.Address == candidate.Address {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	registered, err := s.fetchNodeInfo(ctx, member.Address)
	switch {
	case err == nil && registered.BootId == info.BootId:
		return true, nil // both addresses lead to one process
	case !isSameNode(member, candidate, info):
		return false, nil
	case err == nil && isRunningMember(registered, identity.NewTarget(clusterMap, member).Identity):
		return false, newError(connect.CodeFailedPrecondition, "%s is not admitted: %w %q, at %s; stop that process first",
			candidate.Address, node.ErrDuplicate, member.Name, member.Address)
	}
	return true, nil
}

func (s *server) callAdmitNode(ctx context.Context, clusterMap *placement.Map, targets []placement.Node) error {
	_, callErrors := callEach(ctx, targets, actionTimeout, func(ctx context.Context, target placement.Node) (struct{}, error) {
		client := s.buildClient(identity.Target{Identity: identity.Identity{NodeName: target.Name}, Address: target.Address})
		_, err := client.AdmitNode(ctx, connect.NewRequest(&wqkvv1.AdmitNodeRequest{ClusterId: clusterMap.ClusterID}))
		// A node of protocol version 4 lacks the method, and joins without it.
		if err != nil && connect.CodeOf(err) != connect.CodeUnimplemented {
			return struct{}{}, annotateError(err, "node "+target.Name)
		}
		return struct{}{}, nil
	})
	return joinErrors(callErrors)
}

// admitRestartedMembers admits those of a repeated init's empty targets that are not the processes in clusterMap.
// They restarted before they had saved the map, or have lost their volumes since. A script may repeat init at every
// deployment, so it admits them only if the initialized members show that the cluster has no key.
func (s *server) admitRestartedMembers(ctx context.Context, clusterMap *placement.Map, targets, initialized []placement.Node) error {
	restarted := slices.DeleteFunc(slices.Clone(targets), func(target placement.Node) bool {
		return target.InitBootID == clusterMap.FindNodeByName(target.Name).InitBootID
	})
	if len(restarted) == 0 {
		return nil
	}
	// This node may be one of the empty ones, which cannot forward a request.
	statuses, callErrors := callEach(ctx, initialized, actionTimeout, func(ctx context.Context, member placement.Node) (*wqkvv1.NodeStatus, error) {
		response, err := s.buildClient(identity.NewTarget(clusterMap, &member)).GetNodeStatus(ctx, connect.NewRequest(&wqkvv1.GetNodeStatusRequest{}))
		if err != nil {
			return nil, annotateError(err, "node "+member.Name)
		}
		return response.Msg, nil
	})
	if err := joinErrors(callErrors); err != nil {
		return annotateError(err, "init is incomplete and can be repeated")
	}
	if mayStoreKeys(statuses) {
		return newError(connect.CodeFailedPrecondition, "cluster %q is already initialized and may store keys, and %s",
			clusterMap.ClusterName, describeAdmission(&wqkvv1.NodeInfo{Name: restarted[0].Name}, restarted[0].Address))
	}
	return s.callAdmitNode(ctx, clusterMap, restarted)
}

// mayStoreKeys is also true if a data shard has entries and no working leader. A replica that has restarted
// applies its last entries only once a leader commits them, so its key count proves nothing until then.
func mayStoreKeys(statuses []*wqkvv1.NodeStatus) bool {
	var replicas []*wqkvv1.ShardStatus
	for _, status := range statuses {
		replicas = append(replicas, status.GetShards()...)
	}
	hasLeader := map[uint32]bool{}
	for _, replica := range replicas {
		hasLeader[replica.Shard] = hasLeader[replica.Shard] || clusterstatus.LeadsQuorum(replica)
	}
	return slices.ContainsFunc(replicas, func(replica *wqkvv1.ShardStatus) bool {
		hasEntries := replica.LastIndex > creationIndex
		return replica.Shard != uint32(quorum.SystemShard) && (replica.KeyCount > 0 || hasEntries && !hasLeader[replica.Shard])
	})
}
