package clusterstatus

import (
	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/placement"
)

// listAPIVersionCaveats describes the last step of an upgrade from protocol version 4, from the time at which it is possible until it is done.
func listAPIVersionCaveats(status *wqkvv1.ClusterStatus) []string {
	if status.ProtocolVersion < uint32(protocol.Version5) || status.ApiVersion != placement.OldAPIVersion {
		return nil
	}
	return []string{"The upgrade is unfinished: api_version is 4. Run `wqkv settings set api_version=5`, which asks for a choice of idempotency_retention."}
}
