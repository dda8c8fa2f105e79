package server

import (
	"cmp"
	"net/http"
	"net/http/pprof"
	"slices"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/h2server"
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

const metricsPath = "/metrics"

var readProcedures = []string{wqkvv1connect.KVGetProcedure, wqkvv1connect.KVBatchGetProcedure, wqkvv1connect.KVScanProcedure}

// buildUnarySelector selects the gRPC calls that bypass buildHandler's handler. It leaves
// to that handler every request that must be refused.
func (s *server) buildUnarySelector(service *dataService) h2server.UnarySelector {
	handlers := map[string]h2server.UnaryHandler{
		wqkvv1connect.KVGetProcedure:    getMethod.buildUnaryHandler(service),
		wqkvv1connect.KVPutProcedure:    putMethod.buildUnaryHandler(service),
		wqkvv1connect.KVDeleteProcedure: deleteMethod.buildUnaryHandler(service),
		wqkvv1connect.KVAddProcedure:    addMethod.buildUnaryHandler(service),
	}
	return func(request *http.Request) h2server.UnaryHandler {
		required := security.RoleWrite
		if slices.Contains(readProcedures, request.RequestURI) {
			required = security.RoleRead
		}
		name, role := s.identifyCaller(request)
		if role < required || s.checkBrowserRequest(request) != nil || s.checkTarget(request) != nil || s.admitConnection(request, name, role) != nil {
			return nil
		}
		return handlers[request.RequestURI]
	}
}

// buildHandler lists every path with the lowest role that may call it. A service's
// prefix has the service's highest role, so a new method is not exposed by omission.
func (s *server) buildHandler(service *dataService) http.Handler {
	mux := http.NewServeMux()
	route := func(role security.Role, handler http.Handler, patterns ...string) {
		for _, pattern := range patterns {
			mux.Handle(pattern, s.requireRole(role, handler))
		}
	}

	dataPath, data := wqkvv1connect.NewKVHandler(service,
		buildHandlerOptions(maxDataRequestBytes), connect.WithInterceptors(connect.UnaryInterceptorFunc(rejectUnknownFields)))
	budget := &responseBudget{limitBytes: cmp.Or(s.config.maxResponseBytes, defaultMaxResponseBytes)}
	data = limitResponses(checkBody(data, maxDataRequestBytes), budget)
	data = limitConcurrency(data, service.limiter)
	route(security.RoleWrite, data, dataPath)
	route(security.RoleRead, data, readProcedures...)

	adminPath, admin := wqkvv1connect.NewAdminHandler(s, buildHandlerOptions(maxAdminRequestBytes))
	admin = checkBody(admin, maxAdminRequestBytes)
	route(security.RoleAdmin, admin, adminPath)
	route(security.RoleNode, admin, wqkvv1connect.AdminInstallMapProcedure)
	route(security.RoleMonitor, admin,
		wqkvv1connect.AdminGetNodeInfoProcedure, wqkvv1connect.AdminGetNodeStatusProcedure,
		wqkvv1connect.AdminGetClusterStatusProcedure, wqkvv1connect.AdminShowShardProcedure)

	route(security.RoleRead, s.node.SessionHandler(s.getSessionAccess), wire.SessionPath, wire.MapPath)
	route(security.RoleNode, s.node.PeerHandler(), node.PeerPathPrefix)

	probeOptions := buildHandlerOptions(maxProbeRequestBytes)
	reflector := grpcreflect.NewStaticReflector(wqkvv1connect.KVName, wqkvv1connect.AdminName, grpchealth.HealthV1ServiceName)
	reflectionPath, reflection := grpcreflect.NewHandlerV1(reflector, probeOptions)
	route(security.RoleMonitor, reflection, reflectionPath)
	reflectionPath, reflection = grpcreflect.NewHandlerV1Alpha(reflector, probeOptions)
	route(security.RoleMonitor, reflection, reflectionPath)

	healthPath, health := grpchealth.NewHandler(healthChecker{s}, probeOptions)
	route(security.RoleNone, checkBody(health, maxProbeRequestBytes), healthPath)
	// The probes take any method: HAProxy's default is OPTIONS.
	route(security.RoleNone, http.HandlerFunc(serveLiveness), "/healthz")
	route(security.RoleNone, http.HandlerFunc(s.serveReadiness), "/readyz")
	route(security.RoleMonitor, metrics.NewHandler(s.takeMetricsSnapshot), "GET "+metricsPath)
	route(security.RoleMonitor, statuspage.NewHandler(s.config.Name, s.getStatusWithShards), "GET /{$}")

	route(security.RoleAdmin, http.HandlerFunc(pprof.Index), "/debug/pprof/")
	route(security.RoleAdmin, http.HandlerFunc(pprof.Profile), "/debug/pprof/profile")
	route(security.RoleAdmin, http.HandlerFunc(pprof.Trace), "/debug/pprof/trace")
	return s.guardAgainstBrowsers(s.requireTarget(mux))
}
