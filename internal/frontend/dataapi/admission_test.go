package dataapi

import (
	"testing"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/network/security"
)

func TestShardThatFillsAdmissionLimitBlocksNoOtherShard(t *testing.T) {
	service := newFixture(t, security.RoleRead).service
	_, err := service.config.Router.LoadMap(t.Context())
	requireNoError(t, err)
	service.config.MaxPendingRequests = 2
	for index, step := range []struct {
		shard      quorum.ShardID
		isAdmitted bool
	}{{1, true}, {1, true}, {1, false}, {2, true}, {2, false}} {
		if err := service.beginRequest("Get", step.shard); (err == nil) != step.isAdmitted {
			t.Errorf("request %d, to shard %d, returned %v; expected isAdmitted=%t", index, step.shard, err, step.isAdmitted)
		}
	}
}
