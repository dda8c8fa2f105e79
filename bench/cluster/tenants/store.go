package main

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/bench"
	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/placement"
	"bunting.example/wqkv/internal/router"
)

// tenantStore confines keys to some shards, by appending the first suffix that hashes into one of them.
type tenantStore struct {
	router     *router.Router
	clusterMap *placement.Map
	// isAllowed is indexed by shard.
	isAllowed []bool
}

// newTenantStore selects cellCount consecutive cells, or all if it is 0. Consecutive tenants begin at consecutive cells.
func newTenantStore(shared *router.Router, tenant, cellCount int) bench.Store {
	clusterMap := shared.GetMap()
	totalCells := slices.MaxFunc(clusterMap.Nodes, func(a, b placement.Node) int { return a.Cell - b.Cell }).Cell + 1
	store := &tenantStore{shared, clusterMap, make([]bool, len(clusterMap.Shards))}
	for index, shard := range clusterMap.Shards {
		distance := (clusterMap.FindNode(shard.Members[0]).Cell + totalCells - tenant%totalCells) % totalCells
		store.isAllowed[index] = cellCount == 0 || distance < cellCount
	}
	return store
}

func (s *tenantStore) Submit(request *command.Command, deadline time.Time, done func(*command.Result)) {
	placed := *request
	placed.Key = append(slices.Clip(request.Key), '/', '@', '@', '@')
	suffix := placed.Key[len(request.Key)+1:]
	for attempt := 0; ; attempt++ {
		suffix[0], suffix[1], suffix[2] = '@'|byte(attempt&63), '@'|byte(attempt>>6&63), '@'|byte(attempt>>12&63)
		if shard := s.clusterMap.FindShard(command.HashKey(placed.Key)); s.isAllowed[shard] {
			s.router.Submit(shard, &placed, deadline, done)
			return
		}
	}
}

// Close leaves the router to its owner.
func (s *tenantStore) Close() error { return nil }
