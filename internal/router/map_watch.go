package router

// A client that misses a change of every address that it knows has lost the cluster for good. So it
// learns of new maps without waiting for a call to fail: by pings while it has a connection, and otherwise by fetching.

import (
	"slices"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/core/placement"
)

const (
	mapCheckInterval = time.Second
	// alertMapCheckInterval applies after a session has ended, as when its node restarts at another address.
	alertMapCheckInterval = 100 * time.Millisecond
	// Without a connection, the map is fetched once per idleRefreshPerNode for each of its nodes:
	// a larger map costs more, and its nodes take longer to move.
	idleRefreshPerNode = 400 * time.Millisecond
	// rollbackDelay exceeds the time in which a new map reaches all nodes.
	rollbackDelay = 3 * time.Second
)

// mapWatcher is used by runTicks, except for hasSessionEnded.
type mapWatcher struct {
	hasSessionEnded atomic.Bool
	// contactedAt is the time of the latest ping or fetch.
	checkedAt, contactedAt time.Duration
}

func (r *Router) noteSessionEnd() {
	r.watcher.hasSessionEnded.Store(true)
	notify(r.tickRequests)
}

// watchMap looks for another map, if a check is due.
func (r *Router) watchMap(now time.Duration) {
	watcher, current, interval := &r.watcher, r.fetcher.current.Load(), mapCheckInterval
	if current == nil {
		watcher.contactedAt = now
		return
	}
	if watcher.hasSessionEnded.Load() {
		interval = alertMapCheckInterval
	}
	if now-watcher.checkedAt < interval {
		return
	}
	watcher.checkedAt = now
	hasSessionEnded, isConnected := watcher.hasSessionEnded.Swap(false), r.core.PingNextNode(now)
	// The node that served an older map also answers pings with its version, so they cannot expose it.
	isMapDoubtful := r.fetcher.contradictedAt.Load() != 0 || hasSessionEnded && r.fetcher.withdrawn.Load() != nil
	if isMapDoubtful || !isConnected && (hasSessionEnded || now-watcher.contactedAt >= time.Duration(len(current.Nodes))*idleRefreshPerNode) {
		r.requestMapRefresh(urgentRefreshInterval)
	} else if !isConnected {
		return
	}
	watcher.contactedAt = now
}

// adoptMap takes a newer map at once. It takes an older or different one, as after a rollback of
// the cluster, only once every fetch for rollbackDelay has returned one: a single node may lag.
func (f *mapFetcher) adoptMap(fetched *placement.Map, now time.Duration) {
	switch current, withdrawn := f.current.Load(), f.withdrawn.Load(); {
	case current == nil || fetched.Version > current.Version:
		if withdrawn != nil && fetched.Version >= withdrawn.Version {
			f.withdrawn.Store(nil)
		}
	case fetched.Version == current.Version && slices.Equal(fetched.Nodes, current.Nodes):
		fetched = current
	case f.contradictedAt.CompareAndSwap(0, int64(now)) || now-time.Duration(f.contradictedAt.Load()) < rollbackDelay:
		return
	case withdrawn == nil || current.Version > withdrawn.Version:
		f.withdrawn.Store(current)
	}
	f.contradictedAt.Store(0)
	f.current.Store(fetched)
}
