package transport

import (
	"errors"
	"net/http"
	"strings"
)

// NotInitializedPrefix begins the refusal of a node without a cluster map, in every release.
const NotInitializedPrefix = "node is not initialized"

// IsNotInitialized reports whether err means that a node belongs to no cluster yet.
func IsNotInitialized(err error) bool {
	refusal, isRefusal := errors.AsType[*RefusalError](err)
	return isRefusal && refusal.StatusCode == http.StatusServiceUnavailable && strings.HasPrefix(refusal.Message, NotInitializedPrefix)
}
