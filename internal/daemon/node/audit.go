package node

import (
	"log/slog"
	"net/http"
	"slices"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/network/security"
)

// buildAuditLogger returns nil unless request has a certificate with the admin role.
func (n *Node) buildAuditLogger(request *http.Request) *slog.Logger {
	if name, role := security.Identify(request.TLS); role == security.RoleAdmin {
		return n.logger.With("caller", name, "path", request.URL.Path, "remote", request.RemoteAddr)
	}
	return nil
}

// auditRequest logs the session's first command of each kind that requires the admin role. A restore sends millions.
func (s *session) auditRequest(shard quorum.ShardID, clusterMap *placement.Map) {
	if kind := s.decoded.Kind; getRequiredAccess(shard, &s.decoded, clusterMap) == AccessAdmin && !slices.Contains(s.auditedKinds, kind) {
		s.auditedKinds = append(s.auditedKinds, kind)
		s.auditLogger.Info("admin request", "command", kind.String(), "shard", shard)
	}
}
