package server

import (
	"net/http"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/identity"
	"bunting.example/wqkv/internal/wire"
)

// checkTarget returns an error if request names another cluster or node.
func (s *server) checkTarget(request *http.Request) error {
	expected, err := identity.ParseHeader(request.Header)
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := expected.CheckMatch(s.node.GetIdentity()); err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return nil
}

// requireTarget refuses requests that are meant for another node, and identifies this node to those that name a cluster.
func (s *server) requireTarget(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get(wire.ClusterHeader) != "" {
			s.node.GetIdentity().SetHeader(writer.Header())
		}
		if err := s.checkTarget(request); err != nil {
			// The next attempt resolves the address again, or lets a load balancer choose another node.
			writer.Header().Set("Connection", "close")
			writeError(writer, request, err)
			return
		}
		next.ServeHTTP(writer, request)
	})
}
