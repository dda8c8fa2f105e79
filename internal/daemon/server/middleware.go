package server

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/daemon/node"
	"bunting.example/wqkv/internal/frontend/dataapi"
	"bunting.example/wqkv/internal/frontend/port"
	"bunting.example/wqkv/internal/network/grant"
	"bunting.example/wqkv/internal/network/security"
)

// identifyCaller returns the caller's name and role. Without TLS, reaching the port is the credential.
func (s *server) identifyCaller(request *http.Request) (string, security.Role) {
	if !s.config.TLS.IsSet() {
		return "", security.RoleNode
	}
	return security.Identify(request.TLS)
}

type permitContextKey struct{}

// attachCaller lets next call mayReadPrefix.
func (s *server) attachCaller(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		name, role := s.identifyCaller(request)
		if role >= security.RoleRead {
			request = request.WithContext(context.WithValue(request.Context(), permitContextKey{}, s.grants.GetPermit(name, role)))
		}
		next.ServeHTTP(writer, request)
	})
}

// mayReadPrefix reports whether the caller in ctx may read the keys that start with prefix. Without attachCaller it is false.
func mayReadPrefix(ctx context.Context, prefix string) bool {
	permit, hasReadRole := ctx.Value(permitContextKey{}).(grant.Permit)
	return hasReadRole && permit.Allows(grant.Read, prefix)
}

// requireExportGrant ignores the request's prefix, because a shard's rows come with the transfers in transit of all its keys.
func (s *server) requireExportGrant(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := s.grants.GetPermit(s.identifyCaller(request)).CheckKeys(grant.Export, ""); err != nil {
			port.WriteError(writer, request, connect.NewError(connect.CodePermissionDenied, err))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func (s *server) getSessionAccess(request *http.Request) node.Access {
	switch _, role := s.identifyCaller(request); {
	case role >= security.RoleAdmin:
		return node.AccessAdmin
	case role == security.RoleWrite:
		return node.AccessWrite
	}
	return node.AccessRead
}

func (s *server) requireRole(required security.Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		name, role := s.identifyCaller(request)
		var refusal *connect.Error
		if required > security.RoleNone {
			refusal = s.admitConnection(request, name, role)
		}
		switch {
		case refusal != nil:
			writer.Header().Set("Connection", "close")
			port.WriteError(writer, request, refusal)
		case role >= required:
			if required == security.RoleAdmin && role == security.RoleAdmin {
				s.config.Logger.Info("admin request", "caller", name, "path", request.URL.Path, "remote", request.RemoteAddr)
			}
			next.ServeHTTP(writer, request)
		case role == security.RoleNone && len(request.TLS.VerifiedChains) > 0 && security.CheckName(name) != nil:
			port.WriteError(writer, request, connect.NewError(connect.CodeUnauthenticated, security.CheckName(name)))
		case role == security.RoleNone:
			port.WriteError(writer, request, newError(connect.CodeUnauthenticated, "a client certificate with role %s is required", required))
		default:
			port.WriteError(writer, request, newError(connect.CodePermissionDenied, "certificate %q has role %s; this request requires role %s", name, role, required))
		}
	})
}

func newError(code connect.Code, format string, arguments ...any) *connect.Error {
	return connect.NewError(code, fmt.Errorf(format, arguments...))
}

func shortenDeadline(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	callerDeadline, _ := ctx.Deadline()
	return context.WithDeadline(ctx, dataapi.ComputeDeadline(time.Now(), callerDeadline, timeout))
}
