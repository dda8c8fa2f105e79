package main

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/router"
)

// connectInterval keeps a small machine from starting more TLS handshakes than it can finish in time.
const connectInterval = 10 * time.Millisecond

// tenantStore confines keys to some shards, by appending the first suffix that hashes into one of them.
type tenantStore struct {
	router     *router.Router
	clusterMap *placement.Map
	// isAllowed is indexed by shard.
	isAllowed  []bool
	isConfined bool
}

// newTenantStore selects cellCount consecutive cells, or all if it is 0. Consecutive tenants begin at consecutive cells.
func newTenantStore(client *router.Router, tenant, cellCount int) *tenantStore {
	clusterMap := client.GetMap()
	totalCells := slices.MaxFunc(clusterMap.Nodes, func(a, b placement.Node) int { return a.Cell - b.Cell }).Cell + 1
	store := &tenantStore{client, clusterMap, make([]bool, len(clusterMap.Shards)), cellCount > 0}
	for index, shard := range clusterMap.Shards {
		distance := (clusterMap.FindNode(shard.Members[0]).Cell + totalCells - tenant%totalCells) % totalCells
		store.isAllowed[index] = cellCount == 0 || distance < cellCount
	}
	return store
}

// openConnections sends a read to each preferred leader of the tenant's shards, and does not wait for the answers.
func (s *tenantStore) openConnections() {
	isVisited := map[quorum.NodeID]bool{}
	for _, index := range rand.Perm(1 << 17) { // enough keys to reach every node
		key := strconv.AppendInt(nil, int64(index), 10)
		shard := s.clusterMap.FindShard(command.HashKey(key))
		if leader := s.clusterMap.Shards[shard].Members[0]; s.isAllowed[shard] && !isVisited[leader] {
			isVisited[leader] = true
			s.router.Submit(shard, &command.Command{Kind: command.Get, Key: key}, time.Now().Add(verifyTimeout), func(*command.Result) {})
			time.Sleep(connectInterval)
		}
	}
}

func (s *tenantStore) Submit(request *command.Command, deadline time.Time, done func(*command.Result)) {
	if !s.isConfined {
		s.router.Submit(s.router.FindShard(request.Key), request, deadline, done)
		return
	}
	placed := *request
	placed.Key = s.placeKey(request.Key)
	if len(request.Transfer.Destination) > 0 {
		placed.Transfer.Destination = s.placeKey(request.Transfer.Destination)
	}
	s.router.Submit(s.router.FindShard(placed.Key), &placed, deadline, done)
}

// placeKey returns key with its suffix.
func (s *tenantStore) placeKey(key []byte) []byte {
	placed := append(slices.Clip(key), '/', '@', '@', '@')
	suffix := placed[len(key)+1:]
	for attempt := 0; ; attempt++ {
		suffix[0], suffix[1], suffix[2] = '@'|byte(attempt&63), '@'|byte(attempt>>6&63), '@'|byte(attempt>>12&63)
		if s.isAllowed[s.clusterMap.FindShard(command.HashKey(placed))] {
			return placed
		}
	}
}

// Close leaves the router to its owner.
func (s *tenantStore) Close() error { return nil }
