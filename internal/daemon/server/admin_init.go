package server

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/identity"
)

// Init keeps no state of its own. A new map goes first to the node with the lowest
// name, which accepts only one cluster, so of two concurrent calls at most one
// proceeds; and a later call that finds any initialized node pushes that node's map
// instead of building another.
func (s *server) Init(ctx context.Context, request *connect.Request[wqkvv1.InitRequest]) (*connect.Response[wqkvv1.InitResponse], error) {
	nodes, infos, err := s.discoverNodes(ctx, request.Msg.Addresses)
	if err != nil {
		return nil, err
	}
	for index, info := range infos {
		nodes[index].InitBootID = info.BootId
	}
	existing, err := s.fetchExistingMap(ctx, nodes, infos)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(nodes, func(a, b placement.Node) int { return cmp.Compare(a.Name, b.Name) })
	smallest := slices.MinFunc(infos, func(a, b *wqkvv1.NodeInfo) int { return cmp.Compare(a.CpuCount, b.CpuCount) })
	version := protocol.Latest
	for _, info := range infos {
		if err := checkVersion(info, protocol.Oldest); err != nil {
			return nil, err
		}
		version = min(version, getSupportedVersion(info))
	}
	clusterMap, err := buildInitialMap(s.config.ClusterName, request.Msg.Settings, nodes, placement.ChooseCellSize(int(smallest.CpuCount)), version)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if existing != nil {
		if !haveEqualInitArguments(existing, clusterMap) {
			return nil, newError(connect.CodeAlreadyExists, "cluster %q is already initialized with other nodes or settings; use `wqkv node add` to extend it", existing.ClusterName)
		}
		clusterMap = existing
	}
	for _, targets := range [][]placement.Node{nodes[:1], nodes[1:]} {
		if err := s.pushMap(ctx, clusterMap, targets); err != nil {
			return nil, annotateError(err, "init is incomplete and can be repeated")
		}
	}
	if existing != nil && existing.Version == 1 {
		if err := s.checkShardsCanStart(ctx, clusterMap); err != nil {
			return nil, err
		}
	}
	return connect.NewResponse(&wqkvv1.InitResponse{
		ClusterId: clusterMap.ClusterID,
		NodeCount: uint32(len(nodes)),
		Settings:  convertSettings(clusterMap),
		Resumed:   existing != nil,
	}), nil
}

// discoverNodes asks every address for its identity. All must answer and have this node's cluster name.
func (s *server) discoverNodes(ctx context.Context, addresses []string) ([]placement.Node, []*wqkvv1.NodeInfo, error) {
	if len(addresses) == 0 || len(addresses) > placement.MaxNodeCount {
		return nil, nil, newError(connect.CodeInvalidArgument, "addresses has %d entries, expected 1 to %d", len(addresses), placement.MaxNodeCount)
	}
	for _, address := range addresses {
		if err := validateAddress(address); err != nil {
			return nil, nil, err
		}
	}
	infos, callErrors := callEach(ctx, addresses, 3*queryTimeout, func(ctx context.Context, address string) (*wqkvv1.NodeInfo, error) {
		response, err := s.buildClient(identity.Target{Address: address}).GetNodeInfo(ctx, connect.NewRequest(&wqkvv1.GetNodeInfoRequest{}))
		if err != nil {
			return nil, annotateError(err, address)
		}
		if name := response.Msg.ClusterName; name != s.config.ClusterName {
			return nil, newError(connect.CodeFailedPrecondition, "%s has cluster name %q, expected %q", address, name, s.config.ClusterName)
		}
		return response.Msg, nil
	})
	if err := joinErrors(callErrors); err != nil {
		return nil, nil, err
	}
	nodes := make([]placement.Node, len(infos))
	for index, info := range infos {
		nodes[index] = placement.Node{Name: info.Name, Address: addresses[index], Zone: info.Zone, Machine: info.Machine, Capacity: int(info.Capacity)}
	}
	return nodes, infos, nil
}

// fetchExistingMap returns the map of an initialized node, or nil if there is none.
func (s *server) fetchExistingMap(ctx context.Context, nodes []placement.Node, infos []*wqkvv1.NodeInfo) (*placement.Map, error) {
	first := slices.IndexFunc(infos, (*wqkvv1.NodeInfo).GetInitialized)
	if first < 0 {
		// If this node has a map, the call must not create a second cluster by accident.
		return s.node.ClusterMap(), nil
	}
	for _, info := range infos {
		if info.Initialized && info.ClusterId != infos[first].ClusterId {
			return nil, newError(connect.CodeFailedPrecondition, "nodes %q and %q belong to different clusters", infos[first].Name, info.Name)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, actionTimeout)
	defer cancel()
	existing, err := identity.FetchMap(ctx, s.dialer, nodes[first].Address, identity.ClusterID(infos[first].ClusterId))
	if err != nil {
		return nil, annotateError(err, "fetch cluster map")
	}
	return existing, nil
}

func buildInitialMap(clusterName string, settings *wqkvv1.ClusterSettings, nodes []placement.Node, defaultCellSize int, version protocol.Version) (*placement.Map, error) {
	clusterMap, err := placement.NewMap(placement.Config{
		ClusterID:       1,
		ClusterName:     clusterName,
		ProtocolVersion: version,
		ShardCount:      int(settings.GetShardCount()),
		Settings: placement.Settings{
			ReplicaCount:         int(settings.GetReplicaCount()),
			MinWriteCopies:       int(settings.GetMinWriteCopies()),
			FailureMargin:        int(settings.GetFailureMargin()),
			CellSize:             cmp.Or(int(settings.GetCellSize()), defaultCellSize),
			RequestRetention:     settings.GetRequestRetention().AsDuration(),
			RebuildDelay:         settings.GetRebuildDelay().AsDuration(),
			IdempotencyRetention: settings.GetIdempotencyRetention().AsDuration(),
		},
	}, nodes)
	if err != nil {
		return nil, err
	}
	// The boot IDs make the hash unique, and concurrent calls with equal arguments agree on it.
	clusterMap.ClusterID = max(xxh3.Hash(clusterMap.Encode()), 1)
	return clusterMap, nil
}

func haveEqualInitArguments(existing, requested *placement.Map) bool {
	initialNodes := slices.DeleteFunc(slices.Clone(existing.Nodes), func(node placement.Node) bool { return node.InitBootID == 0 })
	return existing.Settings == requested.Settings && len(existing.Shards) == len(requested.Shards) &&
		slices.EqualFunc(initialNodes, requested.Nodes, func(a, b placement.Node) bool { return a.Name == b.Name && a.Address == b.Address })
}

func convertSettings(clusterMap *placement.Map) *wqkvv1.ClusterSettings {
	return &wqkvv1.ClusterSettings{
		ReplicaCount:         uint32(clusterMap.ReplicaCount),
		ShardCount:           uint32(clusterMap.CountDataShards()),
		MinWriteCopies:       uint32(clusterMap.MinWriteCopies),
		FailureMargin:        uint32(clusterMap.FailureMargin),
		CellSize:             uint32(clusterMap.CellSize),
		RequestRetention:     durationpb.New(clusterMap.RequestRetention),
		RebuildDelay:         durationpb.New(clusterMap.RebuildDelay),
		IdempotencyRetention: durationpb.New(clusterMap.GetIdempotencyRetention()),
	}
}

func (s *server) pushMap(ctx context.Context, clusterMap *placement.Map, targets []placement.Node) error {
	message := &wqkvv1.InstallMapRequest{EncodedMap: clusterMap.Encode()}
	_, callErrors := callEach(ctx, targets, actionTimeout, func(ctx context.Context, target placement.Node) (struct{}, error) {
		// The target may be empty, so it has no cluster ID to check. It checks that of the map.
		client := s.buildClient(identity.Target{Identity: identity.Identity{NodeName: target.Name}, Address: target.Address})
		if _, err := client.InstallMap(ctx, connect.NewRequest(message)); err != nil {
			return struct{}{}, annotateError(err, "node "+target.Name)
		}
		return struct{}{}, nil
	})
	return joinErrors(callErrors)
}

func (s *server) InstallMap(_ context.Context, request *connect.Request[wqkvv1.InstallMapRequest]) (*connect.Response[wqkvv1.InstallMapResponse], error) {
	clusterMap, err := placement.Decode(request.Msg.EncodedMap)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := s.node.AdoptMap(clusterMap); err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return connect.NewResponse(&wqkvv1.InstallMapResponse{}), nil
}
