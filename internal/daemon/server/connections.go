package server

import (
	"context"
	"errors"
	"net/http"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/frontend/port"
	"bunting.example/wqkv/internal/network/security"
)

const (
	// minPendingConnections reserves capacity for the handshakes of peers under a low client or memory limit.
	minPendingConnections = 1024
	// pendingConnectionBytes is the memory of a connection outside its account: goroutines, TLS and read buffers, and one header block.
	pendingConnectionBytes = 100 << 10
)

// computeMaxPendingCount keeps the connections that have shown no role within 1/port.BufferShare of the memory limit.
func (s *server) computeMaxPendingCount() int {
	memoryLimitBytes, _ := s.node.GetResourceLimits()
	return max(min(s.config.MaxClientConnections, int(memoryLimitBytes/port.BufferShare/pendingConnectionBytes)), minPendingConnections)
}

// trackConnections creates the connection table, and applies the deny list until ctx ends.
func (s *server) trackConnections(ctx context.Context) error {
	s.connections = security.NewConnectionTable(s.config.MaxClientConnections)
	if path := s.config.DenyListFile; path != "" {
		names, err := security.ReadDenyList(path)
		if err != nil {
			return err
		}
		s.connections.SetDeniedNames(names)
		go s.connections.WatchDenyList(ctx, path, s.config.Logger)
	}
	return nil
}

// admitConnection applies the deny list and the connection limit to an authenticated request.
// Refusing a request instead of the handshake gives every kind of client a readable error.
func (s *server) admitConnection(request *http.Request, name string, role security.Role) *connect.Error {
	if s.connections == nil || role == security.RoleNone {
		return nil
	}
	var err error
	if request.URL.Path == metricsPath {
		// A refused scrape would hide the limit, and count the node's shards as not serving.
		err = s.connections.CheckDenyList(name)
	} else {
		err = s.connections.Admit(request.Context(), name, role)
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, security.ErrDenied):
		return connect.NewError(connect.CodePermissionDenied, err)
	default:
		return connect.NewError(connect.CodeResourceExhausted, err)
	}
}
