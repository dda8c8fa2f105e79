package server

// Every membership call is idempotent, so a caller repeats it after any error and to
// poll for progress. The map in the system shard is authoritative; a node adopts a
// map only after it has been committed there.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"sync"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/frontend/dataapi"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
)

// mapKey contains the cluster map in the system shard. It is absent until version 2.
const mapKey = "cluster-map"

type membershipResponse = connect.Response[wqkvv1.MembershipResponse]

// mapChange returns the successor of current, or current itself if there is nothing to change.
type mapChange func(current *placement.Map) (*placement.Map, error)

func validateAddress(address string) error {
	if len(address) > placement.MaxLabelBytes {
		return newError(connect.CodeInvalidArgument, "address has %d bytes, expected at most %d", len(address), placement.MaxLabelBytes)
	}
	host, port, splitErr := net.SplitHostPort(address)
	parsed, parseErr := url.Parse("http://" + address)
	if errors.Join(splitErr, parseErr) != nil || host == "" || port == "" || parsed.Host != address {
		return newError(connect.CodeInvalidArgument, "address is %q, expected host:port", address)
	}
	return nil
}

// AddNodes changes the map only for new nodes, so that members can return while the system shard has no quorum.
func (s *server) AddNodes(ctx context.Context, request *connect.Request[wqkvv1.AddNodesRequest]) (*membershipResponse, error) {
	nodes, infos, err := s.discoverJoiningNodes(ctx, request.Msg.Addresses)
	if err != nil {
		return nil, err
	}
	response := &wqkvv1.MembershipResponse{Done: true}
	clusterMap := s.node.ClusterMap()
	if response.ReadmittedNodes, err = s.admitMembers(ctx, clusterMap, nodes, infos); err != nil {
		return nil, err
	}
	if err := s.reconnectMovedMembers(ctx, nodes, infos); err != nil {
		return nil, err
	}
	var newNodes []placement.Node
	var newInfos []*wqkvv1.NodeInfo
	for index, node := range nodes {
		response.JoiningNodes = append(response.JoiningNodes, node.Name)
		if !slices.Contains(response.ReadmittedNodes, node.Name) && !isRegistered(clusterMap, node, infos[index]) {
			newNodes = append(newNodes, node)
			newInfos = append(newInfos, infos[index])
		}
	}
	if len(newNodes) > 0 {
		previous := clusterMap
		if clusterMap, err = s.registerNodes(ctx, newNodes, newInfos); err != nil {
			return nil, err
		}
		response.Warning = describeAddedExposure(previous, clusterMap)
	}
	response.MapVersion = clusterMap.Version
	return connect.NewResponse(response), nil
}

// registerNodes commits a map that has nodes, admits them and returns that map. infos is indexed like nodes.
func (s *server) registerNodes(ctx context.Context, nodes []placement.Node, infos []*wqkvv1.NodeInfo) (*placement.Map, error) {
	return s.changeMapAndAdmit(ctx, nodes, infos, func(current *placement.Map) (*placement.Map, error) {
		if err := checkNotRemoved(current, infos); err != nil {
			return nil, err
		}
		var missing []placement.Node
		for index, node := range nodes {
			if !isRegistered(current, node, infos[index]) {
				missing = append(missing, node)
			}
		}
		if len(missing) == 0 {
			return current, nil
		}
		next, err := current.AddNodes(missing...)
		if err == nil {
			_, err = s.checkReplicaLimit(ctx, current, next, "")
		}
		return next, err
	})
}

// discoverJoiningNodes returns infos indexed like nodes.
func (s *server) discoverJoiningNodes(ctx context.Context, addresses []string) (nodes []placement.Node, infos []*wqkvv1.NodeInfo, err error) {
	clusterMap, err := s.getCurrentMap(ctx)
	if err != nil {
		return nil, nil, err
	}
	if nodes, infos, _, err = s.discoverNodes(ctx, addresses, 0); isSilence(err) {
		return nil, nil, annotateError(err, "a joining node does not answer; start it, or correct its address")
	}
	for _, info := range infos {
		if info.Initialized && info.ClusterId != clusterMap.ClusterID {
			return nil, nil, newError(connect.CodeFailedPrecondition, "node %q belongs to another cluster", info.Name)
		}
		// If the version rises before the node is added, its peers refuse it until it is upgraded.
		if err := checkVersion(info, s.node.GetRequiredVersion()); err != nil {
			return nil, nil, err
		}
	}
	if err := checkNotRemoved(clusterMap, infos); err != nil {
		return nil, nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return nodes, infos, err
}

// isRegistered reports that node is the active member of its name. An empty node is that only
// at the member's address: elsewhere it is a second node with the same name.
func isRegistered(clusterMap *placement.Map, node placement.Node, info *wqkvv1.NodeInfo) bool {
	existing := clusterMap.FindNodeByName(node.Name)
	return existing != nil && existing.State == placement.Active && isSameNode(existing, node, info)
}

// isSameNode reports that node, which has the name of member, has the map or the member's address.
func isSameNode(member *placement.Node, node placement.Node, info *wqkvv1.NodeInfo) bool {
	return info.Initialized || member.Address == node.Address || member.Address == info.AdvertiseAddress
}

// checkReplicaLimit refuses next if it takes a node beyond the limit of replicas. If the node called
// departingName is down it only warns, since the others rebuild that node's replicas in any case.
func (s *server) checkReplicaLimit(ctx context.Context, current, next *placement.Map, departingName string) (warning string, err error) {
	if err = next.CheckReplicaGrowth(current); err == nil {
		return "", nil
	}
	if slices.ContainsFunc(s.collectStatus(ctx, current, statusQuery{}).Summarize(false).Nodes, func(node *wqkvv1.NodeSummary) bool {
		return node.Name == departingName && node.Health == clusterstatus.Down
	}) {
		return fmt.Sprintf("%v: add nodes soon", err), nil
	}
	return "", fmt.Errorf("%w: add more nodes to its zone", err)
}

// checkDeparture judges next, in which the node called departingName has no replicas.
func (s *server) checkDeparture(ctx context.Context, current, next *placement.Map, departingName string, allowsCriticalZones bool) (warning string, err error) {
	limitWarning, err := s.checkReplicaLimit(ctx, current, next, departingName)
	if err != nil {
		return "", err
	}
	zoneWarning, err := checkDepartureZones(current, next, departingName, func() bool {
		return allowsCriticalZones || s.isNodeFaulty(ctx, current, departingName) // a repair must always be possible
	})
	if limitWarning != "" && zoneWarning != "" {
		return limitWarning + "; " + zoneWarning, err
	}
	return cmp.Or(limitWarning, zoneWarning), err
}

func hasState(clusterMap *placement.Map, name string, state placement.NodeState) bool {
	node := clusterMap.FindNodeByName(name)
	return node != nil && node.State == state
}

// IdentifyNode reads the committed map, since an older one could return the ID of a removed node of that name.
func (s *server) IdentifyNode(ctx context.Context, request *connect.Request[wqkvv1.IdentifyNodeRequest]) (*connect.Response[wqkvv1.IdentifyNodeResponse], error) {
	ctx, cancel := shortenDeadline(ctx, actionTimeout)
	defer cancel()
	clusterMap, _, err := s.readCommittedMap(ctx)
	if err != nil {
		return nil, err
	}
	departing, err := findDepartingNode(clusterMap, request.Msg.Node, 0)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return connect.NewResponse(&wqkvv1.IdentifyNodeResponse{NodeId: uint64(departing.ID)}), nil
}

// findDepartingNode returns the node with name and id, in any state. An id of 0 means the newest node called name.
func findDepartingNode(clusterMap *placement.Map, name string, id quorum.NodeID) (*placement.Node, error) {
	newest := clusterMap.FindNodeByName(name)
	if newest == nil {
		return nil, fmt.Errorf("node %.128q is not in the cluster", name)
	}
	found := clusterMap.FindNode(cmp.Or(id, newest.ID))
	if found == nil || found.Name != name {
		return nil, fmt.Errorf("node_id is %d, which no node called %q has had", id, name)
	}
	return found, nil
}

func (s *server) DrainNode(ctx context.Context, request *connect.Request[wqkvv1.DrainNodeRequest]) (*membershipResponse, error) {
	response, _, err := s.drainNode(ctx, request.Msg.Node, quorum.NodeID(request.Msg.NodeId), request.Msg.AllowCriticalZones)
	return response, err
}

// drainNode also returns the node that it has found, which is draining or removed.
func (s *server) drainNode(ctx context.Context, name string, id quorum.NodeID, allowsCriticalZones bool) (*membershipResponse, *placement.Node, error) {
	var warning string
	clusterMap, err := s.changeMap(ctx, func(current *placement.Map) (*placement.Map, error) {
		departing, err := findDepartingNode(current, name, id)
		if err != nil {
			return nil, err
		}
		id = departing.ID
		if departing.State != placement.Active {
			return current, nil
		}
		next, err := current.DrainNode(name)
		if err == nil {
			warning, err = s.checkDeparture(ctx, current, next, name, allowsCriticalZones)
		}
		return next, err
	})
	if err != nil {
		return nil, nil, err
	}
	departing := clusterMap.FindNode(id)
	remaining := 0
	if departing.State == placement.Draining {
		remaining = s.collectStatus(ctx, clusterMap, statusQuery{}).CountDependentShards(name)
	}
	response := &wqkvv1.MembershipResponse{MapVersion: clusterMap.Version, Done: remaining == 0, ShardsRemaining: uint32(remaining), Warning: warning}
	return connect.NewResponse(response), departing, nil
}

// RemoveNode marks the node removed only when no vote table names it, because peers disconnect from a removed node.
func (s *server) RemoveNode(ctx context.Context, request *connect.Request[wqkvv1.RemoveNodeRequest]) (*membershipResponse, error) {
	name := request.Msg.Node
	response, drained, err := s.drainNode(ctx, name, quorum.NodeID(request.Msg.NodeId), request.Msg.AllowCriticalZones)
	if err != nil || !response.Msg.Done || drained.State == placement.Removed {
		return response, err
	}
	clusterMap, err := s.changeMap(ctx, func(current *placement.Map) (*placement.Map, error) {
		// Meanwhile another call can have removed it, and a new node can have the name.
		if isRemovedID(current, drained.ID) {
			return current, nil
		}
		return current.RemoveNode(name)
	})
	if err != nil {
		return nil, err
	}
	response.Msg.MapVersion = clusterMap.Version
	return response, nil
}

func (s *server) ReplaceNode(ctx context.Context, request *connect.Request[wqkvv1.ReplaceNodeRequest]) (*membershipResponse, error) {
	name, warning := request.Msg.Node, ""
	id := quorum.NodeID(request.Msg.NodeId)
	nodes, infos, err := s.discoverJoiningNodes(ctx, []string{request.Msg.Address})
	if err != nil {
		return nil, err
	}
	_, err = s.changeMapAndAdmit(ctx, nodes, infos, func(current *placement.Map) (*placement.Map, error) {
		if err := checkNotRemoved(current, infos); err != nil {
			return nil, err
		}
		departing, err := findDepartingNode(current, name, id)
		if err != nil {
			return nil, err
		}
		id = departing.ID
		if isRegistered(current, nodes[0], infos[0]) && departing.State != placement.Active {
			return current, nil
		}
		if hasSuccessor(current, departing) {
			return nil, fmt.Errorf("node %q is already removed, and a new node has its name", name)
		}
		next, err := current.ReplaceNode(name, nodes[0])
		if err == nil {
			warning, err = s.checkDeparture(ctx, current, next, name, request.Msg.AllowCriticalZones)
		}
		if err != nil {
			return nil, err
		}
		// The old node keeps voting until its replicas have moved.
		next.FindNodeByName(name).State = placement.Draining
		return placement.Decode(next.Encode())
	})
	if err != nil {
		return nil, err
	}
	response, err := s.RemoveNode(ctx, connect.NewRequest(&wqkvv1.RemoveNodeRequest{Node: name, NodeId: uint64(id)}))
	if err == nil {
		response.Msg.JoiningNodes, response.Msg.Warning = []string{nodes[0].Name}, warning
	}
	return response, err
}

// changeMap commits change by compare-and-set, adopts the result and returns it.
func (s *server) changeMap(ctx context.Context, change mapChange) (*placement.Map, error) {
	return s.commitMap(ctx, change, nil)
}

// changeMapAndAdmit is changeMap, followed by the admission of nodes. infos is indexed like nodes.
// Leaders start their moves as soon as they have the map, and back off from a node that refuses one.
// So the admission does not wait for the push, which a silent member prolongs by queryTimeout.
func (s *server) changeMapAndAdmit(ctx context.Context, nodes []placement.Node, infos []*wqkvv1.NodeInfo, change mapChange) (*placement.Map, error) {
	var pushes sync.WaitGroup
	defer pushes.Wait()
	clusterMap, err := s.commitMap(ctx, change, &pushes)
	if err != nil {
		return nil, err
	}
	_, err = s.admitMembers(ctx, clusterMap, nodes, infos)
	return clusterMap, err
}

// commitMap implements changeMap. For pushes, see publishMap.
func (s *server) commitMap(ctx context.Context, change mapChange, pushes *sync.WaitGroup) (*placement.Map, error) {
	ctx, cancel := shortenDeadline(ctx, actionTimeout)
	defer cancel()
	for {
		current, keyVersion, err := s.readCommittedMap(ctx)
		if err != nil {
			return nil, err
		}
		next, err := change(current)
		if err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		if current.HasInitialPlacement() && !next.HasInitialPlacement() {
			if err := s.checkInitialPlacementCanEnd(ctx, current); err != nil {
				return nil, err
			}
		}
		if next != current {
			// The router is a client of the system shard, so it still works after this node's removal.
			if err := s.checkOwnMembership(current); err != nil {
				return nil, err
			}
			requestID, err := s.node.NewRequestID(ctx)
			if err != nil {
				return nil, annotateError(err, "write the cluster map")
			}
			result, err := s.node.Router().DoOnShard(ctx, quorum.SystemShard, &command.Command{
				Kind: command.Put, Key: []byte(mapKey), Value: next.Encode(), RequestID: requestID,
				Condition: command.Condition{ExpectedVersion: keyVersion},
			})
			if err != nil {
				return nil, annotateError(dataapi.ConvertRouterError(err), "write the cluster map")
			}
			if result.Status == command.StatusRejected {
				continue
			}
			s.config.Logger.Info("cluster map committed", "version", next.Version)
		}
		// Another map can have arrived meanwhile, which after a rollback need not contain the change.
		if err := s.publishMap(ctx, next, pushes); err != nil || next == current || bytes.Equal(s.node.ClusterMap().Encode(), next.Encode()) {
			return next, err
		}
	}
}

func (s *server) readCommittedMap(ctx context.Context) (clusterMap *placement.Map, keyVersion uint64, err error) {
	// The local map is read first: a later version would be in the result of the Get.
	local, err := s.getMap()
	if err != nil {
		return nil, 0, err
	}
	result, err := s.node.Router().DoOnShard(ctx, quorum.SystemShard, &command.Command{Kind: command.Get, Key: []byte(mapKey)})
	if err != nil {
		return nil, 0, annotateError(dataapi.ConvertRouterError(err), "read the cluster map")
	}
	if result.Status == command.StatusNotFound {
		return local, 0, nil
	}
	if clusterMap, err = placement.Decode(result.Value); err == nil && clusterMap.Version <= local.Version {
		// A rollback can take versions from the system shard that nodes keep. They would ignore another map with such a number.
		clusterMap = local
	}
	return clusterMap, result.Version, err
}

// publishMap adopts a committed map, from which it spreads by gossip. The members of
// the system shard get it first, because this node may be the one that it removes.
// So does a node that it removes, whose peers will refuse it the map.
// If pushes is not nil and the map removes no node, the push continues in pushes, for at most queryTimeout.
func (s *server) publishMap(ctx context.Context, clusterMap *placement.Map, pushes *sync.WaitGroup) error {
	if clusterMap.Version <= s.node.ClusterMap().Version {
		return nil
	}
	previous := s.node.ClusterMap()
	isNewlyRemoved := func(node placement.Node) bool {
		return node.State == placement.Removed && !isRemovedID(previous, node.ID)
	}
	targets := slices.DeleteFunc(slices.Clone(clusterMap.Nodes), func(node placement.Node) bool {
		return !isNewlyRemoved(node) && !slices.Contains(clusterMap.Shards[quorum.SystemShard].Members, node.ID)
	})
	pushToTargets := func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, queryTimeout)
		defer cancel()
		if err := joinErrors(s.pushMap(ctx, clusterMap, targets, 0)); err != nil {
			s.config.Logger.Warn("cluster map push incomplete; gossip continues", "version", clusterMap.Version, "error", err)
		}
	}
	if pushes == nil || slices.ContainsFunc(targets, isNewlyRemoved) {
		pushToTargets(ctx)
	} else {
		pushes.Go(func() { pushToTargets(context.WithoutCancel(ctx)) })
	}
	if err := s.node.AdoptMap(clusterMap); err != nil {
		return newError(connect.CodeUnavailable, "the cluster map is committed, but node %s cannot adopt it, so ask another node: %w", s.config.Name, err)
	}
	return nil
}
