package node

// A leader that hears a new boot ID supersedes the node's earlier process, which then counts as lost state.
// So a process dials no frame connection while another one answers at its address in the cluster map.
// Accepted connections need no check, since the peer has dialed that address.

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// duplicateCheckTimeout is the time that the other peers get to contradict one that reached no process.
const duplicateCheckTimeout = 2 * time.Second

type duplicateCheck struct {
	// pending is canceled by markPassed.
	pending    context.Context
	markPassed context.CancelFunc
	// reportedAt is when a peer last reached another process.
	reportedAt atomic.Pointer[time.Time]
}

// checkNoDuplicate returns an error until the peers' answers have once shown no other process of this node.
// It asks the peer to be dialed, so that an unresponsive peer delays only its own connection. The node must have a map.
func (n *Node) checkNoDuplicate(ctx context.Context, peer quorum.NodeID) error {
	check := &n.duplicateCheck
	if check.pending.Err() != nil {
		return nil
	}
	clusterMap := n.ClusterMap()
	address := clusterMap.FindNode(n.id).Address
	ctx, cancel := context.WithTimeout(ctx, dialBackTimeout)
	defer cancel()
	defer context.AfterFunc(check.pending, cancel)()
	result, err := n.requestDialBack(ctx, peer, address)
	// The node may have moved since its directory was copied.
	if err == nil && result.MapVersion > clusterMap.Version && result.RegisteredAddress != address {
		address = result.RegisteredAddress
		result, err = n.requestDialBack(ctx, peer, address)
	}
	switch {
	case check.pending.Err() != nil:
	case err != nil:
		return err
	case result.BootID == n.bootID:
	case result.BootID != 0 || n.hasReachableDuplicate(ctx, address):
		now := time.Now()
		check.reportedAt.Store(&now)
		return ErrDuplicate
	default:
		if reportedAt := check.reportedAt.Load(); reportedAt != nil && time.Since(*reportedAt) < dialBackTimeout {
			return ErrDuplicate
		}
	}
	check.markPassed()
	return nil
}

// hasReachableDuplicate reports whether a peer reaches another process at address within duplicateCheckTimeout.
func (n *Node) hasReachableDuplicate(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, duplicateCheckTimeout)
	defer cancel()
	_, err := n.CheckAddress(ctx, address)
	return errors.Is(err, ErrDuplicate)
}
