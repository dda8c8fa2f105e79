package port

import (
	"net/http"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/network/identity"
)

// CheckTarget returns an error if request names another cluster or node than actual.
func CheckTarget(request *http.Request, actual identity.Identity) error {
	expected, err := identity.ParseHeader(request.Header)
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := expected.CheckMatch(actual); err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return nil
}

// RequireTarget refuses requests that are meant for another node, and identifies this node to those that name a cluster.
func RequireTarget(next http.Handler, getIdentity func() identity.Identity) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get(identity.ClusterHeader) != "" {
			getIdentity().SetHeader(writer.Header())
		}
		if err := CheckTarget(request, getIdentity()); err != nil {
			// The next attempt resolves the address again, or lets a load balancer choose another node.
			writer.Header().Set("Connection", "close")
			WriteError(writer, request, err)
			return
		}
		next.ServeHTTP(writer, request)
	})
}
