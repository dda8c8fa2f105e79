package server

// An empty node that reuses a removed node's name learns its ID from its first map; node/node_id.go says why it is opened again.

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/identity"
)

// reopenRequest is the error with which serve ends for that.
type reopenRequest struct {
	firstMap *placement.Map
	// listener queues the connections meanwhile. A peer's dial can cause the request while `wqkv node add` still has calls to make.
	listener net.Listener
}

func (*reopenRequest) Error() string { return "the node's first cluster map gives it another ID" }

// waitForReopenRequest normally returns a *reopenRequest, or nil once ctx ends.
func (s *server) waitForReopenRequest(ctx context.Context) error {
	select {
	case firstMap := <-s.node.GetReopenRequests():
		listener, err := duplicateListener(s.socket.(syscall.Conn))
		if err != nil {
			return fmt.Errorf("keep the port open: %w", err)
		}
		return &reopenRequest{firstMap, listener}
	case <-ctx.Done():
		return nil
	}
}

// reopenNode replaces s.node by one that has adopted firstMap. After an error s.node is closed.
func (s *server) reopenNode(firstMap *placement.Map) error {
	s.config.Logger.Info("the name belonged to a removed node, so this node joins under a new ID")
	if err := s.node.Close(); err != nil {
		return err
	}
	reopened, err := s.openNode(false, firstMap)
	if err != nil {
		return err
	}
	s.node = reopened
	s.node.Admit(identity.ClusterID(firstMap.ClusterID))
	if err := s.node.AdoptMap(firstMap); err != nil {
		return errors.Join(err, s.node.Close())
	}
	return nil
}

// isSuccessor reports whether the node called name took that name from a removed node.
func isSuccessor(clusterMap *placement.Map, name string) bool {
	return clusterMap.FindNodeByName(name).ID != placement.DeriveNodeID(name)
}

// admitSuccessors admits empty nodes with reused names, and returns once each has been opened again with its map.
//
// A peer can deliver that map at any moment after the admission, and the node then closes the connections that it has
// accepted. So a lost connection is expected here. Only a refused one shows a stopped node, since the port stays open.
func (s *server) admitSuccessors(ctx context.Context, clusterMap *placement.Map, successors []placement.Node) error {
	_, callErrors := callEach(ctx, successors, actionTimeout, func(ctx context.Context, successor placement.Node) (struct{}, error) {
		for {
			err := s.offerFirstMap(ctx, clusterMap, successor)
			if err == nil || !isSilence(err) || errors.Is(err, syscall.ECONNREFUSED) || !timeutil.Sleep(ctx, retryInterval) {
				return struct{}{}, err
			}
		}
	})
	return joinErrors(callErrors)
}

// offerFirstMap returns nil if successor serves with a map. Each of its calls is idempotent.
func (s *server) offerFirstMap(ctx context.Context, clusterMap *placement.Map, successor placement.Node) error {
	targets := []placement.Node{successor}
	if err := s.callAdmitNode(ctx, clusterMap, targets); err != nil {
		return err
	}
	if err := s.pushMap(ctx, clusterMap, targets, 0)[0]; err != nil {
		return err
	}
	info, err := s.fetchNodeInfo(ctx, successor.Address)
	if err == nil && !info.Initialized {
		return newError(connect.CodeUnavailable, "node %s has not yet opened its directory under its new ID", successor.Name)
	}
	return err
}
