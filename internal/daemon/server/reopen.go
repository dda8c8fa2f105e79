package server

// An empty node that reuses a removed node's name learns its ID from its first map; node/node_id.go says why it is opened again.

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"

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
