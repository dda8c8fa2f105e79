package sim

import (
	"math/rand/v2"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/planner"
)

const (
	millisecond = time.Millisecond
	// shortRecoveryTimeout exceeds two retransmission intervals, which a silence timer needs to keep running.
	shortRecoveryTimeout = 450 * millisecond
)

// scenario contains the parameters of one run.
type scenario struct {
	// nodeCount includes spareCount nodes that only a later map names.
	nodeCount, spareCount, zoneCount, dataShardCount int
	settings                                         placement.Settings
	options                                          engine.Options
	segmentBytes                                     int64

	networkLatency, diskLatency time.Duration
	// wakeLatency lets inputs accumulate, so that an iteration handles several.
	wakeLatency time.Duration
	costs       cpuCosts
	// sharedCPUCount is zero if each node has its own CPU.
	sharedCPUCount int
	// zones, if set, has a letter for each node and overrides zoneCount.
	zones string
	// machines, if set, has a letter for each node.
	machines string
	// coreCounts, if set, gives the nodes different speeds and capacities.
	coreCounts []int
	// hasWeakLeaders makes every node a preferred leader, in proportion to its capacity.
	hasWeakLeaders bool
	// isOracleOff leaves the checks to the clients in load.go.
	isOracleOff bool
	// samplesReplicas requires isOracleOff; see observeActiveReplicas.
	samplesReplicas bool

	clientCount, keyCount, readPercent int
	// routerCount clients use the production router, in addition to clientCount.
	routerCount     int
	requestInterval time.Duration
	// keyedPercent of the writes have an idempotency key, and undatedPercent of those no first_sent_at.
	keyedPercent, undatedPercent int
	// paymentInterval is zero if no client uses transfers.
	paymentInterval time.Duration
	// ledgerInterval is zero unless the run has the payments of ledger_clients.go instead.
	ledgerInterval time.Duration
	// routesAllCredits keeps credits and payment steps out of the frames of peers.
	routesAllCredits bool
	// routedCreditTimeout replaces creditTimeout in the embedded routers, unless it is 0.
	routedCreditTimeout time.Duration
	// snapshotInterval applies only with payments.
	snapshotInterval time.Duration

	faults                       []fault
	faultDuration, faultInterval time.Duration
	// hasSeveralOldDisks lets a minority of each table lose data without a sign, instead of one node.
	hasSeveralOldDisks bool
	// defersStateLoads makes nodes install most state copies before they load them, as if they were short of memory.
	defersStateLoads bool
	// stateCopyDelay is how long a state copy is in transit. With refusesStateCopies it then fails.
	stateCopyDelay     time.Duration
	refusesStateCopies bool
	// protocolVersion is that of the first map, or zero for the latest.
	protocolVersion protocol.Version
	// raisesVersion makes the fault phase raise it to the latest.
	raisesVersion bool
	// hasTinyArchive means that files arise often. With variesArchiveOptions, each process draws its own limits.
	hasTinyArchive, variesArchiveOptions bool
	// hasSlowFetches slows the fetch of each file that is not listed, for the whole run.
	hasSlowFetches bool
	// historyRetention is the one that the operator wants, or zero. An upgraded cluster gets it after the raise.
	historyRetention time.Duration
	// reweightInterval is zero if no tables are forced.
	reweightInterval time.Duration
}

// buildProductionScenario has the production options, one zone, and no clients or faults.
func buildProductionScenario(nodeCount, replicaCount, dataShardCount int) scenario {
	return scenario{
		nodeCount: nodeCount, zoneCount: 1, dataShardCount: dataShardCount, options: engine.DefaultOptions(),
		settings:       placement.Settings{ReplicaCount: replicaCount},
		networkLatency: millisecond / 2, diskLatency: millisecond, wakeLatency: millisecond / 2,
	}
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// drawScenario enables a random subset of the faults: one that is always on would mask the others.
func drawScenario(random *rand.Rand) scenario {
	s := scenario{
		spareCount: pick(random, 0, 0, 0, 1), zoneCount: pick(random, 1, 1, 3), dataShardCount: pick(random, 1, 1, 1, 2),
		settings: placement.Settings{
			ReplicaCount:     pick(random, 5, 5, 5, 5, 6, 7),
			RequestRetention: pick(random, time.Second, time.Minute),
			RebuildDelay:     pick(random, 200*millisecond, time.Minute),
		},
		options:        engine.DefaultOptions(),
		segmentBytes:   pick[int64](random, 2<<10, 8<<10),
		networkLatency: pick(random, millisecond/5, millisecond, 4*millisecond),
		diskLatency:    pick(random, millisecond/5, 2*millisecond, 8*millisecond),
		wakeLatency:    pick(random, millisecond/10, millisecond, 2*millisecond),

		clientCount: 2 + random.IntN(5), keyCount: pick(random, 1, 2, 5), readPercent: pick(random, 30, 60, 85),
		requestInterval: pick(random, 10*millisecond, 30*millisecond, 100*millisecond), keyedPercent: 30,

		faultDuration:    pick(random, time.Second, 1500*millisecond, 3*time.Second),
		faultInterval:    pick(random, 30*millisecond, 100*millisecond, 300*millisecond),
		reweightInterval: pick(random, 0, 15*millisecond, 50*millisecond, 200*millisecond),
	}
	if s.paymentInterval = pick(random, 0, 0, 0, 10*millisecond, 50*millisecond); s.paymentInterval > 0 {
		s.snapshotInterval = pick(random, 100*millisecond, 500*millisecond)
		s.dataShardCount, s.keyCount, s.settings.IdempotencyRetention = pick(random, 1, 2, 2), max(s.keyCount, 2), idempotencyRetention
		s.undatedPercent = 70
	} else {
		s.settings.IdempotencyRetention = shortRetention
	}
	s.routerCount = pick(random, 1, 2, 3)
	s.nodeCount = s.settings.ReplicaCount + pick(random, 0, 0, 1) + s.spareCount
	s.options.RecoveryTimeout = pick(random, 0, shortRecoveryTimeout, shortRecoveryTimeout)
	s.options.Hedging = random.IntN(4) > 0
	s.options.MinLogBytes = pick[int64](random, 1<<10, 4<<10, 1<<20)
	s.options.RetainedLogBytes = pick(random, 64, 512, 1<<20)
	s.options.RetainedLogBudgetBytes = pick(random, 128, 1<<20, 1<<20)
	s.options.MaxIterationWeight = pick(random, 1, 1000, 1000)
	s.options.ShardsPerTick = 1
	if s.routerCount == 1 {
		s.options.LargeWriteBytes = 1 // every Put passes the window
	}
	s.options.MaxPendingRequests = pick(random, 3, 1000, 1000, 1000)
	if random.IntN(2) == 0 {
		s.options.Mechanisms = planner.Mechanisms{MoveVotes: random.IntN(2) == 0, MoveLeaders: random.IntN(4) > 0, MoveReplicas: random.IntN(2) == 0}
	}
	for enabledPercent := pick(random, 15, 30, 60); len(s.faults) == 0; {
		for _, candidate := range faults {
			if random.IntN(100) < enabledPercent {
				s.faults = append(s.faults, candidate)
			}
		}
	}
	return s
}
