package router

import (
	"errors"
	"net/http"

	"bunting.example/wqkv/internal/transport"
)

// isDenial reports whether a node refused the credential.
func isDenial(err error) bool {
	refusal, isRefusal := errors.AsType[*transport.RefusalError](err)
	return isRefusal && (refusal.StatusCode == http.StatusUnauthorized || refusal.StatusCode == http.StatusForbidden)
}
