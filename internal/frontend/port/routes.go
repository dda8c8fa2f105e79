package port

import (
	"net/http"

	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"bunting.example/wqkv/internal/network/security"
)

// RouteFunc serves patterns with handler, for callers with at least the role.
type RouteFunc func(role security.Role, handler http.Handler, patterns ...string)

// AddReflectionRoutes describes the named services and gRPC health.
func AddReflectionRoutes(route RouteFunc, serviceNames ...string) {
	options := BuildHandlerOptions(maxHealthRequestBytes, JSONHooks{})
	reflector := grpcreflect.NewStaticReflector(append([]string{grpchealth.HealthV1ServiceName}, serviceNames...)...)
	path, handler := grpcreflect.NewHandlerV1(reflector, options)
	route(security.RoleMonitor, handler, path)
	path, handler = grpcreflect.NewHandlerV1Alpha(reflector, options)
	route(security.RoleMonitor, handler, path)
}
