package sim

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/router/core"
)

// routerHost drives the production router core, and implements core.Host.
type routerHost struct {
	cluster *cluster
	core    *core.Core
	id      engine.ClientID
	// home is the node whose partitions the router shares.
	home *node
	// owner is the process that embeds the router, or nil for a client's router, which never crashes.
	owner *process
	// clusterMap is a client's cached map.
	clusterMap    *placement.Map
	isFetchingMap bool
	// tickSequence identifies the one scheduled tick that counts.
	tickSequence int
}

func (c *cluster) newRouter(home *node, owner *process, idleTimeout time.Duration) *routerHost {
	r := &routerHost{cluster: c, home: home, owner: owner, clusterMap: c.clusterMap}
	maxInFlight := 1000
	if c.isOracleOff {
		maxInFlight = router.DefaultMaxInFlight
	}
	c.lastRouterID++
	r.id = c.lastRouterID
	r.core = core.New(core.Config{MaxInFlight: maxInFlight, IdleTimeout: idleTimeout, Seed: c.random.Uint64()}, r)
	r.scheduleTick(core.TickInterval)
	return r
}

func (r *routerHost) isAlive() bool { return r.owner == nil || r.owner.isAlive() }

func (r *routerHost) readClock() time.Duration { return core.MinTime + r.cluster.now }

// schedule runs action after delay, unless the router has crashed. It waits for the end of a pause.
func (r *routerHost) schedule(delay time.Duration, action func()) {
	r.cluster.schedule(delay, func() {
		switch {
		case r.owner != nil && r.owner.isSuspended():
			r.schedule(pollInterval, action)
		case !r.isAlive():
		case r.owner != nil && r.owner.pauseCount > 0:
			r.schedule(pollInterval, action)
		default:
			action()
		}
	})
}

func (r *routerHost) scheduleTick(delay time.Duration) {
	r.tickSequence++
	sequence := r.tickSequence
	r.schedule(delay, func() {
		if sequence == r.tickSequence {
			delay := r.core.Tick(r.readClock())
			r.chargeTick(delay)
			r.scheduleTick(delay)
		}
	})
}

// chargeTick gives an embedded router at most a quarter of a CPU, since a real one ticks less often once it is slow.
func (r *routerHost) chargeTick(interval time.Duration) {
	if r.owner != nil {
		r.owner.otherWork += min(r.cluster.costs.routerTick*time.Duration(r.core.CountInFlight()), interval/4)
	}
}

func (r *routerHost) submit(shard quorum.ShardID, request *command.Command, timeout time.Duration, callback core.Callback) core.Handle {
	return r.core.Submit(shard, request, core.Options{Timeout: timeout, CanRelay: r.owner == nil}, r.readClock(), callback)
}

// GetMap implements core.Host.
func (r *routerHost) GetMap() *placement.Map {
	if r.owner != nil {
		return r.owner.clusterMap
	}
	return r.clusterMap
}

// ResumeTicks implements core.Host.
func (r *routerHost) ResumeTicks() { r.scheduleTick(0) }

// NoteStaleMap implements core.Host.
func (r *routerHost) NoteStaleMap() {
	if !r.isFetchingMap {
		r.isFetchingMap = true
		r.schedule(r.cluster.drawDuration(500*millisecond), func() { r.isFetchingMap, r.clusterMap = false, r.cluster.clusterMap })
	}
}

// StartDial implements core.Host.
func (r *routerHost) StartDial(session *core.Session) {
	c, target := r.cluster, r.cluster.findNode(session.GetNodeID())
	r.schedule(c.drawFrameDelay(r.home)+c.drawFrameDelay(target), func() {
		if r.GetMap().FindNode(target.id) == nil || target.process == nil || target.pauseCount > 0 || c.isBlocked(r.home, target) || c.isBlocked(target, r.home) {
			r.NoteStaleMap()
			r.schedule(pick(c.random, 0, c.drawDuration(time.Second)), func() { session.FailDial(errDialFailed, false, r.readClock()) })
			return
		}
		opened := &routerLink{router: r, server: target.process}
		opened.conn = session.Open(opened, r.readClock())
		c.routerLinks = append(slices.DeleteFunc(c.routerLinks, func(l *routerLink) bool { return l.isClosed }), opened)
	})
}
