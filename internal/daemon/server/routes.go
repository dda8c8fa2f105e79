package server

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"net/http/pprof"

	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/daemon/node"
	"bunting.example/wqkv/internal/frontend/dataapi"
	"bunting.example/wqkv/internal/frontend/port"
	"bunting.example/wqkv/internal/monitoring/metrics"
	"bunting.example/wqkv/internal/monitoring/statuspage"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/network/transport"
)

const maxAdminRequestBytes = command.MaxMapBytes + 1<<10

const metricsPath = "/metrics"

func (s *server) buildPortConfig() port.Config {
	memoryLimitBytes, _ := s.node.GetResourceLimits()
	bufferBytes := cmp.Or(s.config.maxBufferBytes, port.ComputeBufferBytes(memoryLimitBytes))
	service := dataapi.New(dataapi.Config{
		Router: s.node.Router(), Timeout: s.config.RequestTimeout,
		MaxResponseBytes: cmp.Or(s.config.maxResponseBytes, int64(min(bufferBytes, dataapi.DefaultMaxResponseBytes))), IsAllowed: s.isAllowed, Grants: s.grants,
	})
	config := s.buildBasePortConfig(s.buildHandler(service), s.health, bufferBytes)
	config.SelectUnary = service.SelectUnary
	config.SelectJSON = service.SelectJSON
	config.UnchargedPathPrefix = node.PeerPathPrefix
	return config
}

// buildBasePortConfig returns the part of the port's configuration that needs no open node.
func (s *server) buildBasePortConfig(handler http.Handler, health *port.Health, bufferBytes int) port.Config {
	config := port.Config{
		Handler: handler, Health: health,
		ChecksHost:  port.IsLoopback(s.address) && !s.config.TLS.IsSet(),
		BufferBytes: bufferBytes, StallTimeout: s.config.stallTimeout,
		Logger: s.config.Logger,
	}
	if s.connections != nil {
		config.TLS = s.credential.BuildServerConfig()
		config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
			return security.BuildConnContext(ctx, conn, s.credential.GetLoadedExpiry())
		}
	}
	return config
}

// isAllowed reports whether buildHandler's handler would pass request to a path that requires the role.
func (s *server) isAllowed(request *http.Request, required security.Role) bool {
	name, role := s.identifyCaller(request)
	return role >= required && port.CheckTarget(request, s.node.GetIdentity()) == nil && s.admitConnection(request, name, role) == nil
}

// buildHandler lists every path with the lowest role that may call it. A service's
// prefix has the service's highest role, so a new method is not exposed by omission.
func (s *server) buildHandler(service *dataapi.Service) http.Handler {
	mux := http.NewServeMux()
	route := func(role security.Role, handler http.Handler, patterns ...string) {
		for _, pattern := range patterns {
			mux.Handle(pattern, s.requireRole(role, handler))
		}
	}

	service.AddRoutes(route)

	adminPath, admin := wqkvv1connect.NewAdminHandler(s, port.BuildHandlerOptions(maxAdminRequestBytes, port.JSONHooks{}))
	admin = s.attachCaller(port.CheckBody(admin, maxAdminRequestBytes))
	route(security.RoleAdmin, admin, adminPath)
	route(security.RoleNode, admin, wqkvv1connect.AdminInstallMapProcedure)
	route(security.RoleWrite, admin, wqkvv1connect.AdminGetImportGrantsProcedure)
	route(security.RoleMonitor, admin,
		wqkvv1connect.AdminGetNodeInfoProcedure, wqkvv1connect.AdminGetNodeStatusProcedure,
		wqkvv1connect.AdminGetClusterStatusProcedure, wqkvv1connect.AdminShowShardProcedure,
		wqkvv1connect.AdminGetSettingsProcedure)

	snapshotsPath, snapshots := wqkvv1connect.NewSnapshotsHandler(s, port.BuildHandlerOptions(maxAdminRequestBytes, port.JSONHooks{}))
	snapshots = port.CheckBody(snapshots, maxAdminRequestBytes)
	route(security.RoleAdmin, snapshots, snapshotsPath)
	route(security.RoleRead, s.requireExportGrant(snapshots), wqkvv1connect.SnapshotsReadShardRowsProcedure)

	cellPath, cell := wqkvv1connect.NewCellHandler(s, port.BuildHandlerOptions(maxAdminRequestBytes, port.JSONHooks{}))
	route(security.RoleNode, s.attachCaller(port.CheckBody(cell, maxAdminRequestBytes)), cellPath)

	route(security.RoleRead, s.node.SessionHandler(s.getSessionAccess, s.grants), transport.SessionPath, transport.MapPath)
	route(security.RoleNode, s.node.PeerHandler(), node.PeerPathPrefix)

	port.AddReflectionRoutes(route, append([]string{wqkvv1connect.AdminName}, dataapi.ServiceNames...)...)
	s.health.AddRoutes(mux)
	route(security.RoleMonitor, metrics.NewHandler(s.readMetricsState), "GET "+metricsPath)
	route(security.RoleMonitor, s.attachCaller(statuspage.NewHandler(s.config.Name, s.getStatusWithShards)), "GET /{$}")

	route(security.RoleAdmin, http.HandlerFunc(pprof.Index), "/debug/pprof/")
	route(security.RoleAdmin, http.HandlerFunc(pprof.Profile), "/debug/pprof/profile")
	route(security.RoleAdmin, http.HandlerFunc(pprof.Trace), "/debug/pprof/trace")
	return port.RequireTarget(mux, s.node.GetIdentity)
}
