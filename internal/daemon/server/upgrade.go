package server

// The leader of the system shard raises the cluster's protocol version, in three steps.
//  1. Every node that is not removed reports that it supports the version. A dead node therefore delays
//     the raise until it returns or is removed: it may come back with an old binary.
//  2. Every node durably requires the version. An old binary then neither opens its data directory nor connects to it.
//  3. The version is committed to the map, unless the map has changed since step 1. Only now are new commands accepted.
//
// Without step 2 a node could be downgraded after step 1, or before it learns of step 3, and then skip new commands.
// If a node fails in between, a map without the version is committed. That excludes step 3, so each node that adopts it undoes step 2.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/network/identity"
)

// The interval doubles after each failed raise, since that costs a version of the map.
const raiseInterval, maxRaiseInterval = time.Second, time.Minute

// getMaxVersion returns the highest protocol version that this node agrees to.
func (s *server) getMaxVersion() protocol.Version {
	return max(s.config.MaxProtocolVersion, s.node.GetRequiredVersion())
}

// getSupportedVersion reads a node's report, in which version 1 has no such field, so that checkVersion can name it.
func getSupportedVersion(info *wqkvv1.NodeInfo) protocol.Version {
	return protocol.Version(min(max(info.MaxProtocolVersion, uint32(protocol.Version1)), uint32(protocol.Latest)))
}

// checkVersion returns an error unless the node that info describes supports version.
func checkVersion(info *wqkvv1.NodeInfo, version protocol.Version) error {
	if supported := getSupportedVersion(info); supported < version {
		return newError(connect.CodeFailedPrecondition, "node %q supports protocol version %d, expected %d: upgrade its binary, or raise its --max-protocol-version", info.Name, supported, version)
	}
	return nil
}

// watchProtocolVersion runs until ctx ends or the cluster is at this node's highest version.
func (s *server) watchProtocolVersion(ctx context.Context) {
	var blocker quorum.NodeID
	for interval, pendingSince := raiseInterval, time.Now(); timeutil.Sleep(ctx, interval); {
		clusterMap, version := s.node.ClusterMap(), s.getMaxVersion()
		if clusterMap.Supports(version) {
			return
		}
		if !s.node.IsRaisePending() {
			pendingSince = time.Now()
		} else if time.Since(pendingSince) > actionTimeout {
			s.cancelRaise(ctx, clusterMap) // the leader has died, and its successor may not know of the raise
		}
		if status, err := s.node.GetShardStatus(ctx, quorum.SystemShard); err != nil || !status.Serving || clusterMap == nil {
			continue
		}
		previous := blocker
		var err error
		if blocker, err = s.findBlocker(ctx, clusterMap, version, previous); err != nil {
			if blocker != previous {
				s.config.Logger.Info("the protocol version waits for a node", "version", version, "peer", s.getNodeName(blocker), "reason", err)
			}
			if s.node.IsRaisePending() {
				s.cancelRaise(ctx, clusterMap)
			}
		} else if err := s.raiseVersion(ctx, clusterMap, version); err != nil {
			s.config.Logger.Warn("cannot raise the protocol version", "version", version, "error", err)
			s.cancelRaise(ctx, clusterMap)
			interval = min(2*interval, maxRaiseInterval)
		}
	}
}

func (s *server) cancelRaise(ctx context.Context, checked *placement.Map) {
	if _, err := s.commitVersion(ctx, checked, checked.ProtocolVersion); err != nil {
		s.config.Logger.Warn("cannot cancel the raise of the protocol version", "error", err)
	}
}

// commitVersion commits the successor of checked with version, unless checked already has a successor.
func (s *server) commitVersion(ctx context.Context, checked *placement.Map, version protocol.Version) (*placement.Map, error) {
	return s.changeMap(ctx, func(current *placement.Map) (*placement.Map, error) {
		if current.Version != checked.Version {
			return current, nil // changeMap adopts it for the next round
		}
		return current.RaiseProtocolVersion(version), nil
	})
}

// findBlocker returns a node that does not confirm version. It asks the previous one first, so that an upgrade costs one call per round.
func (s *server) findBlocker(ctx context.Context, clusterMap *placement.Map, version protocol.Version, previous quorum.NodeID) (quorum.NodeID, error) {
	nodes := listCurrentNodes(clusterMap)
	for _, group := range [][]placement.Node{slices.DeleteFunc(slices.Clone(nodes), func(node placement.Node) bool { return node.ID != previous }), nodes} {
		_, callErrors := callEach(ctx, group, 3*queryTimeout, func(ctx context.Context, target placement.Node) (struct{}, error) {
			response, err := s.buildClient(identity.NewTarget(clusterMap, &target)).GetNodeInfo(ctx, connect.NewRequest(&wqkvv1.GetNodeInfoRequest{}))
			if err != nil {
				return struct{}{}, err
			}
			return struct{}{}, checkVersion(response.Msg, version)
		})
		if index := slices.IndexFunc(callErrors, func(err error) bool { return err != nil }); index >= 0 {
			return group[index].ID, callErrors[index]
		}
	}
	return 0, nil
}

func (s *server) raiseVersion(ctx context.Context, checked *placement.Map, version protocol.Version) error {
	_, callErrors := callEach(ctx, listCurrentNodes(checked), actionTimeout, func(ctx context.Context, target placement.Node) (struct{}, error) {
		if err := s.node.RequireVersionOn(ctx, &target, version, checked.Version); err != nil {
			return struct{}{}, fmt.Errorf("node %s: %w", target.Name, err)
		}
		return struct{}{}, nil
	})
	if err := joinErrors(callErrors); err != nil {
		return err
	}
	committed, err := s.commitVersion(ctx, checked, version)
	if err == nil && !committed.Supports(version) {
		return errors.New("the cluster map has changed meanwhile")
	} else if err == nil {
		s.config.Logger.Info("raised the cluster's protocol version", "version", version)
	}
	return err
}
