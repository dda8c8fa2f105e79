package router

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/router/core"
	"bunting.example/wqkv/internal/router/routertest"
)

func TestRouterWithoutCallsFollowsTheMap(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	unconnected := New(Config{Endpoints: f.cluster.ListEndpoints()})
	defer unconnected.Close()
	if _, err := unconnected.LoadMap(t.Context()); err != nil {
		t.Fatal(err)
	}
	f.cluster.AddNode("n8")
	routertest.WaitUntil(t, "both routers have the new map", func() bool { return f.router.GetMap().Version == 2 && unconnected.GetMap().Version == 2 })
}

// moveAllNodes returns a later map in which no node has a valid address.
func moveAllNodes(clusterMap *placement.Map) *placement.Map {
	moved := clusterMap.RaiseProtocolVersion(clusterMap.ProtocolVersion)
	for index := range moved.Nodes {
		moved.Nodes[index].Address = fmt.Sprint("127.0.0.1:", 70000+index)
	}
	return moved
}

func TestCallFollowsRollbackOfTheMap(t *testing.T) {
	t.Parallel()
	cluster := routertest.NewCluster(t, 7, 4)
	r := New(Config{Endpoints: cluster.ListEndpoints(), Timeout: 20 * rollbackDelay})
	defer r.Close()
	r.fetcher.current.Store(moveAllNodes(cluster.GetMap()))
	if _, err := r.Do(t.Context(), buildAdd(testKey)); err != nil {
		t.Fatal(err)
	}
}

func TestLaggingNodeDoesNotRollBackTheMap(t *testing.T) {
	t.Parallel()
	older := routertest.NewCluster(t, 7, 4).GetMap()
	newer, now := moveAllNodes(older), core.MinTime
	var fetcher mapFetcher
	for index, fetched := range []*placement.Map{newer, older, newer, older} {
		now += rollbackDelay
		if fetcher.adoptMap(fetched, now); fetcher.current.Load() != newer {
			t.Fatalf("fetch %d left map version %d; expected %d", index, fetcher.current.Load().Version, newer.Version)
		}
	}
}

func TestCallReturnsToWithdrawnMapPastAStaleEndpoint(t *testing.T) {
	t.Parallel()
	cluster, stale := routertest.NewCluster(t, 7, 4), routertest.NewCluster(t, 7, 4)
	cluster.AddNode("n8")
	copy(stale.GetMap().Nodes[1:], moveAllNodes(stale.GetMap()).Nodes[1:])
	stale.ListNodes()[0].SetScript(replyWith(command.StatusRedirect, ""))
	r := New(Config{Endpoints: stale.ListEndpoints()[:1], Timeout: 20 * time.Second})
	defer r.Close()
	for index, fetched := range []*placement.Map{cluster.GetMap(), stale.GetMap(), stale.GetMap()} {
		r.fetcher.adoptMap(fetched, r.now()+time.Duration(index)*rollbackDelay)
	}
	if _, err := r.Do(t.Context(), buildAdd(testKey)); err != nil {
		t.Fatal(err)
	}
}
