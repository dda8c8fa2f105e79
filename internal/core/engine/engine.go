package engine

import (
	"math/rand/v2"
	"time"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/planner"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/core/shard"
)

const (
	// fastTickInterval paces hedging and election timers, and runs only while one is pending.
	fastTickInterval = time.Millisecond
	// tickInterval is also how long a message or record that nobody waits for is delayed.
	tickInterval     = 20 * time.Millisecond
	evaluateInterval = 4 * time.Millisecond
	planInterval     = 50 * time.Millisecond
	// maintenanceInterval paces request expiry and the update of the peer set.
	maintenanceInterval = 500 * time.Millisecond
)

// Engine is one node's deterministic state. It is not safe for concurrent use.
type Engine struct {
	self    quorum.NodeID
	bootID  uint64
	options Options
	host    Host
	credits CreditCarrier
	now     Time
	env     shard.Env

	clusterMap *placement.Map
	monitor    *health.Monitor
	planner    *planner.Planner

	shardSet
	tickSet
	peerSet
	queue          requestQueue
	prefetcher     shardPrefetcher
	rounds         readRounds
	largeWrites    largeWrites
	log            logState
	witnesses      witnessState
	stateCopySends stateCopySendSet
	// backlogWriteCount counts the calls of Host.WriteBacklog without a result.
	backlogWriteCount int
	clock             clusterClock

	// isPlanUrgent is true if a led shard without a fast quorum has had an input since the last planning round.
	isPlanUrgent bool
	// isFirstStart is true until a node that started with an empty log has seen a map.
	isFirstStart    bool
	shuttingDown    bool
	shutdownBeganAt time.Duration
	// shutdownBatch contains the shutdown records, or is 0.
	shutdownBatch uint64
	intentRound   intentRound
	diskError     string
	resourceLimit string
	shardLimits   shardLimits
	counters      Counters
	events        eventState

	wakeAt, fastTickAt, tickAt, evaluateAt, planAt, maintainAt time.Duration
	scratch                                                    scratch
}

// New returns an engine whose replicas are all recovering.
func New(config Config, host Host, restored *Restored, now Time) *Engine {
	e := &Engine{self: config.Self, bootID: config.BootID, options: config.Options, host: host, credits: config.CreditCarrier, now: now}
	random := rand.New(rand.NewPCG(config.BootID, uint64(config.Self)))
	e.queue.limit = buildIterationLimit(config.Options.MaxIterationWeight)
	e.env.Payments.MaxSteps = config.Options.MaxPaymentSteps
	e.env.Host, e.env.Secret = (*replicaHost)(e), config.Secret
	e.env.Env = replica.Env{
		Node: (*replicaHost)(e), Backlogs: (*replicaHost)(e), Planner: (*replicaHost)(e), Self: e.self, Now: now.Monotonic, Rand: random,
		RecoveryTimeout:        e.options.RecoveryTimeout,
		RetainedLogBytes:       e.options.RetainedLogBytes,
		RetainedLogBudgetBytes: e.options.RetainedLogBudgetBytes,
		Hedging:                e.options.Hedging,
		LastRPCID:              random.Uint64() >> 1,
	}
	e.rounds.Init(&e.env.Env, (*roundHost)(e))
	e.env.MaxTailBytes = e.options.MaxTailBytes
	e.env.MaxNodeTailBytes = e.options.MaxNodeTailBytes
	e.env.SetLinkBudget(e.options.MaxLinkBytes, 0)
	e.env.FeedBatches.MaxBytes = e.options.FeedCacheBytes
	e.env.Files.Init(&e.env.Env, (*archiveHost)(e), e.options.Archive)
	e.env.Lookups.Init(e.self, e.bootID, e.options.Archive.FilterBytes, (*lookupHost)(e))
	healthConfig := health.DefaultConfig()
	healthConfig.BootID = config.BootID
	e.heartbeatInterval = healthConfig.HeartbeatInterval
	e.monitor = health.NewMonitor(e.self, healthConfig, now.Monotonic)
	e.planner = planner.New(e.self, e.options.Mechanisms, e.monitor)
	e.events.faults = map[quorum.NodeID]observedFault{}
	e.adoptRestored(restored)
	e.updatePeerSet()
	e.updateClock()
	return e
}

// SetTime starts an iteration.
func (e *Engine) SetTime(now Time) {
	e.queue.limit.noteIteration(e.queue.startedWeight, now.Monotonic-e.now.Monotonic)
	e.now, e.env.Now, e.queue.startedWeight = now, now.Monotonic, 0
	e.monitor.NoteIteration(now.Monotonic, e.wakeAt)
}

// SetMap adopts a cluster map that is newer than the current one.
func (e *Engine) SetMap(clusterMap *placement.Map) {
	if e.clusterMap != nil && clusterMap.Version <= e.clusterMap.Version {
		return
	}
	e.clusterMap, e.env.ProtocolVersion = clusterMap, clusterMap.ProtocolVersion
	e.env.DataShardCount = clusterMap.CountDataShards()
	e.env.Settings = clusterMap.GetShardSettings()
	e.env.MapVersion = clusterMap.Version
	e.planner.SetMap(clusterMap)
	e.env.FastTakeover = e.options.Mechanisms.MoveLeaders
	e.env.HealthEpoch++
	// Only the process that init contacted creates shards: a wiped node must never initialize itself again.
	// Its first map can be a later version, since its peers commit their advertised addresses at once.
	if own := clusterMap.FindNode(e.self); e.isFirstStart && clusterMap.HasInitialPlacement() && own != nil && own.InitBootID == e.bootID {
		e.createShards()
	}
	e.isFirstStart = false
	for _, hosted := range e.shardList {
		e.setIntendedMembers(hosted)
	}
	e.env.MembershipEpoch++
	e.activateAllShards()
	e.updatePeerSet()
	for id, affinity := range clusterMap.ComputeAffinities(e.self) {
		e.monitor.SetAffinity(id, affinity)
	}
	for index := range clusterMap.Nodes {
		e.monitor.SetZone(clusterMap.Nodes[index].ID, clusterMap.Nodes[index].Zone)
	}
}

// SetResourceLimit makes the node refuse new data for the given reason, or accept it again if that is empty.
func (e *Engine) SetResourceLimit(message string) { e.resourceLimit = message }

// BeginShutdown makes the node hand over the shards that it leads. IsHandoverDone reports the end.
func (e *Engine) BeginShutdown() {
	if e.shuttingDown {
		return
	}
	e.shuttingDown, e.shutdownBeganAt = true, e.now.Monotonic
	// A node that leads no shard can stop before its next heartbeat, and its peers would take that for a crash.
	for _, known := range e.peerList {
		known.isUrgent = true
	}
}

// ClearLostState removes the lost-state marks, on an operator's word that the data is complete.
// The disk stays unverified: that word says nothing about the other members of a quorum.
func (e *Engine) ClearLostState() {
	e.setLostState(false)
	e.acceptDisk()
	for _, hosted := range e.shardList {
		hosted.OverruleCommitReports()
	}
}

func (e *Engine) setLostState(lost bool) {
	for _, hosted := range e.shardList {
		hosted.SetLostState(lost)
	}
}

// Flush runs the timers that are due, emits all effects, and returns the time at which to call it again.
func (e *Engine) Flush() time.Duration {
	now := e.now.Monotonic
	e.startQueuedRequests()
	ticked := isDue(&e.tickAt, now, tickInterval)
	if isDue(&e.evaluateAt, now, evaluateInterval) || ticked {
		e.evaluateHealth()
	}
	e.writeBatch(false) // followers have recorded their entries on receipt
	e.advanceProbes(now - e.wakeAt)
	e.startSharedRound()
	// Replies that arrived during a pause must count before any timeout does.
	e.flushShards()
	e.finishSharedBarriers()
	e.startLargeWrites() // the commits have just made room
	e.env.Lookups.RunTimers()
	if ticked {
		e.tick()
	} else if e.isPlanUrgent {
		e.planShards()
	}
	if e.needsFastTick() && isDue(&e.fastTickAt, now, fastTickInterval) {
		e.fastTickShardSet()
	}
	e.flushShards()
	lookupsDueAt := e.env.Lookups.Flush()
	backgroundDueAt := e.env.StartBackgroundReads()
	e.writeBatch(ticked)
	if e.credits != nil {
		e.credits.SendCreditMessages()
	}
	e.sendFrames(ticked)
	e.wakeAt = e.tickAt
	if e.needsFastTick() {
		e.wakeAt = max(min(e.fastTickAt, e.tickAt), now+fastTickInterval/2)
	}
	e.wakeAt = e.limitToLargeWriteStart(min(e.wakeAt, lookupsDueAt, backgroundDueAt))
	// A timer that is due at once is 0, and the next iteration measures its lateness from wakeAt.
	e.wakeAt = max(e.limitToProbeDeadlines(e.wakeAt), now)
	if e.HasBacklog() {
		e.wakeAt = now
	}
	return e.wakeAt
}

func (e *Engine) tick() {
	now := e.now.Monotonic
	e.observeHealth()
	e.tickWitnesses()
	e.updateShutdownIntents()
	e.updateClock()
	if isDue(&e.maintainAt, now, maintenanceInterval) {
		e.updatePeerSet()
		e.updateShardLimits()
		e.env.SetLinkBudget(e.options.MaxLinkBytes, len(e.shardList))
	}
	e.env.CreditResendBudget = e.options.MaxIterationWeight
	e.env.BaseLatency = e.monitor.EstimateBaseLatency()
	e.env.Files.Tick()
	e.env.TickFeed()
	e.tickShards()
	if isDue(&e.planAt, now, planInterval) || e.isPlanUrgent {
		e.planShards()
	}
	e.maintainLog()
}

// isDue reports whether deadline has passed, and if so moves it one interval ahead.
func isDue(deadline *time.Duration, now, interval time.Duration) bool {
	if now < *deadline {
		return false
	}
	*deadline = now + interval
	return true
}
