package router

import (
	"testing"

	"bunting.example/wqkv/internal/router/routertest"
)

func TestLocateShardFollowsTheLeaderAndSkipsADeadOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	shard := f.cluster.FindShard(testKey)
	f.setLeader(f.replicas[2])
	if location, err := f.router.LocateShard(t.Context(), shard); err != nil || location.Leader.ID != f.replicas[2].ID {
		t.Fatalf("location is %+v with error %v; expected leader %d", location, err, f.replicas[2].ID)
	}
	f.replicas[2].Kill()
	routertest.WaitUntil(t, "the killed node has closed its connections", func() bool { return f.replicas[2].SessionCount.Load() == 0 })
	if location, err := f.router.LocateShard(t.Context(), shard); err != nil || location.Reader.ID == f.replicas[2].ID {
		t.Fatalf("location is %+v with error %v; expected a live reader", location, err)
	}
}
