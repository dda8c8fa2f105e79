package dataapi

import (
	"context"
	"net/http"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/grant"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/router"
)

// caller is the connection of a request. The router has the server's own access, so every method checks permit before it calls it.
type caller struct {
	id     router.CallerID
	permit grant.Permit
}

type callerKey struct{}

func (s *Service) identifyCaller(request *http.Request) caller {
	identified := caller{id: router.GetCaller(request.Context())}
	if s.config.Grants != nil {
		identified.permit = s.config.Grants.GetPermit(security.Identify(request.TLS))
	}
	return identified
}

// attachCaller is for the handlers of connect, which get only a context.
func (s *Service) attachCaller(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), callerKey{}, s.identifyCaller(request))))
	})
}

// getCaller panics without attachCaller, since the zero caller may do everything.
func getCaller(ctx context.Context) caller { return ctx.Value(callerKey{}).(caller) }

// checkKeys returns permission_denied unless the caller may perform operation on each of keys, or of prefixes.
func (c caller) checkKeys(operation grant.Operation, keys ...string) *connect.Error {
	if err := c.permit.CheckKeys(operation, keys...); err != nil {
		return ConvertRouterError(&router.Error{Status: command.StatusDenied, Message: err.Error()})
	}
	return nil
}
