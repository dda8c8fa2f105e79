package node

// A leader that hears a new boot ID supersedes the node's earlier process, which then counts as lost state.
// So a process dials no frame connection while another one answers at its address in the cluster map.
// Accepted connections need no check, since the peer has dialed that address.

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// duplicateCheckTimeout bounds the delay if the address drops packets, as that of a replaced machine can.
	duplicateCheckTimeout = 2 * time.Second
	// duplicateCheckInterval is the time for which all dials share a failed check.
	duplicateCheckInterval = 50 * time.Millisecond
)

type duplicateCheck struct {
	mutex     sync.Mutex
	hasPassed bool
	// err is the result until retryAt.
	err     error
	retryAt time.Time
}

// checkNoDuplicate returns ErrDuplicate or ErrIsolated until one check has found no other process of this node.
// The node must have a map.
func (n *Node) checkNoDuplicate(ctx context.Context) error {
	check := &n.duplicateCheck
	check.mutex.Lock()
	defer check.mutex.Unlock()
	if check.hasPassed || time.Now().Before(check.retryAt) {
		return check.err
	}
	deadline := time.Now().Add(duplicateCheckTimeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	_, err := n.CheckAddress(ctx, n.ClusterMap().FindNode(n.id).Address)
	if errors.Is(err, ErrDuplicate) || errors.Is(err, ErrIsolated) && time.Now().Before(deadline) {
		check.err, check.retryAt = err, time.Now().Add(duplicateCheckInterval)
	} else {
		check.err, check.hasPassed = nil, true
	}
	return check.err
}
