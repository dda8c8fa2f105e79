package server

import (
	"net/http"
	"net/http/pprof"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/metrics"
	"bunting.example/wqkv/internal/node"
	"bunting.example/wqkv/internal/security"
	"bunting.example/wqkv/internal/statuspage"
	"bunting.example/wqkv/internal/wire"
)

// Limits on one request message.
const (
	maxDataRequestBytes  = 1 << 20
	maxAdminRequestBytes = wire.MaxMapBytes + 1<<10
	maxProbeRequestBytes = 4 << 10
)

// buildHandler lists every path with the lowest role that may call it. A service's
// prefix has the service's highest role, so a new method is not exposed by omission.
func (s *server) buildHandler() http.Handler {
	mux := http.NewServeMux()
	route := func(role security.Role, handler http.Handler, patterns ...string) {
		for _, pattern := range patterns {
			mux.Handle(pattern, s.requireRole(role, handler))
		}
	}

	dataPath, data := wqkvv1connect.NewKVHandler(&dataService{s.node.Router(), s.config.RequestTimeout},
		buildHandlerOptions(maxDataRequestBytes), connect.WithInterceptors(connect.UnaryInterceptorFunc(rejectUnknownFields)))
	data = limitConcurrency(checkBody(data, maxDataRequestBytes), s.config.Engine.MaxPendingRequests)
	route(security.RoleWrite, data, dataPath)
	route(security.RoleRead, data,
		wqkvv1connect.KVGetProcedure, wqkvv1connect.KVBatchGetProcedure, wqkvv1connect.KVScanProcedure)

	adminPath, admin := wqkvv1connect.NewAdminHandler(s, buildHandlerOptions(maxAdminRequestBytes))
	admin = checkBody(admin, maxAdminRequestBytes)
	route(security.RoleAdmin, admin, adminPath)
	route(security.RoleNode, admin, wqkvv1connect.AdminInstallMapProcedure)
	route(security.RoleRead, admin,
		wqkvv1connect.AdminGetNodeInfoProcedure, wqkvv1connect.AdminGetNodeStatusProcedure,
		wqkvv1connect.AdminGetClusterStatusProcedure, wqkvv1connect.AdminShowShardProcedure)

	route(security.RoleRead, s.node.SessionHandler(s.getSessionAccess), wire.SessionPath, wire.MapPath)
	route(security.RoleNode, s.node.PeerHandler(), node.PeerPathPrefix)

	probeOptions := buildHandlerOptions(maxProbeRequestBytes)
	reflector := grpcreflect.NewStaticReflector(wqkvv1connect.KVName, wqkvv1connect.AdminName, grpchealth.HealthV1ServiceName)
	reflectionPath, reflection := grpcreflect.NewHandlerV1(reflector, probeOptions)
	route(security.RoleRead, reflection, reflectionPath)
	reflectionPath, reflection = grpcreflect.NewHandlerV1Alpha(reflector, probeOptions)
	route(security.RoleRead, reflection, reflectionPath)

	healthPath, health := grpchealth.NewHandler(healthChecker{s}, probeOptions)
	route(security.RoleNone, checkBody(health, maxProbeRequestBytes), healthPath)
	route(security.RoleNone, http.HandlerFunc(serveLiveness), "GET /healthz")
	route(security.RoleNone, http.HandlerFunc(s.serveReadiness), "GET /readyz")
	route(security.RoleRead, metrics.NewHandler(s.takeMetricsSnapshot), "GET /metrics")
	route(security.RoleRead, statuspage.NewHandler(s.config.Name, s.getStatusWithShards), "GET /{$}")

	route(security.RoleAdmin, http.HandlerFunc(pprof.Index), "/debug/pprof/")
	route(security.RoleAdmin, http.HandlerFunc(pprof.Profile), "/debug/pprof/profile")
	route(security.RoleAdmin, http.HandlerFunc(pprof.Trace), "/debug/pprof/trace")
	return s.guardAgainstBrowsers(mux)
}
