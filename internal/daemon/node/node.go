// Package node drives one engine with real clocks, disks and sockets.
//
// One goroutine, the event loop, owns the engine and never blocks on I/O. Every other
// goroutine reaches the engine through the inbox.
package node

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shard"
	"bunting.example/wqkv/internal/daemon/fault"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/network/poll"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/network/transport/mesh"
	"bunting.example/wqkv/internal/router"
)

// ErrClosed reports a call on a node that is shutting down.
var ErrClosed = errors.New("node is closed")

// Config configures Open.
type Config struct {
	Name, ClusterName, DataDirectory string
	// RuntimeDirectory is on tmpfs and receives the flush marker. If it is empty, no start is verified.
	RuntimeDirectory string
	// AdmittedClusterID is the cluster that an empty directory may join from the start, or 0.
	AdmittedClusterID identity.ClusterID
	// FirstMap is the map of a request from GetReopenRequests, or nil. It only selects the node's ID.
	FirstMap *placement.Map
	// IsCopyAdmitted lets Open replay a copied directory. Otherwise it returns a *CopyError.
	IsCopyAdmitted bool
	// FS replaces the operating system's file system in tests.
	FS storage.FS
	// Dialer contains the credentials for other nodes. Its Wrap is ignored.
	Dialer transport.Dialer
	// Faults is nil unless fault injection is enabled.
	Faults *fault.Injector
	// Engine's budgets are lowered to their shares of MemoryLimitBytes. Archive.FilterBytes of 0 selects its share.
	Engine engine.Options
	// The node refuses new data near MemoryLimitBytes and below MinFreeDiskBytes. Zero selects
	// the default: 90% of the container's or machine's memory, and 256 MiB.
	MemoryLimitBytes, MinFreeDiskBytes int64
	// MaxProtocolVersion is the operator's limit, or 0 for none.
	MaxProtocolVersion protocol.Version
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Node is one running member of a cluster. Its methods are safe for concurrent use.
type Node struct {
	config Config
	id     quorum.NodeID
	bootID uint64
	logger *slog.Logger
	store  storage.Store
	mesh   *mesh.Mesh
	router *router.Router
	inbox  *inbox
	loop   *eventLoop

	maps        mapState
	admission   admissionState
	disk        diskQueues
	reserve     diskReserve
	marker      markerState
	applyJobs   chan *shard.ApplyJob
	stateCopies stateCopyLimits
	archive     archiveHost
	traffic     trafficCounters
	statusLimit *semaphore.Weighted
	// freeSpace is the last measurement of watchResources, or nil.
	freeSpace atomic.Pointer[engine.FreeSpace]
	// growth belongs to the event loop.
	growth growthWindow
	// loadSamples belongs to the event loop. It contains the latest totals, oldest first.
	loadSamples []RecentLoad
	// hasLogDamage is true from the replay of a damaged log until the recovery from it.
	hasLogDamage atomic.Bool
	// hasNotedRollback belongs to the event loop. isRollbackUnsaved is true from then until the next flush begins.
	hasNotedRollback  bool
	isRollbackUnsaved atomic.Bool
	// duplicateCheck precedes the first dial of a frame connection.
	duplicateCheck duplicateCheck
	// sessionCount numbers the client sessions.
	sessionCount                         atomic.Uint64
	peerErrors, clientErrors, diskErrors logLimiter

	// ctx ends when Close begins.
	ctx    context.Context
	cancel context.CancelFunc
	// tasks counts the goroutines that Close waits for; taskMutex orders additions before the wait.
	tasks     sync.WaitGroup
	taskMutex sync.Mutex
	closeOnce func() error
}

// Open restores the node from its data directory and starts it. It opens no listener:
// serve SessionHandler and PeerHandler.
func Open(config Config) (*Node, error) {
	if err := config.applyResourceDefaults(); err != nil {
		return nil, err
	}
	debug.SetMemoryLimit(min(config.MemoryLimitBytes, debug.SetMemoryLimit(-1)))
	bootID := drawNonzeroID()
	store, err := storage.Open(storage.Options{
		Directory: config.DataDirectory, ClusterName: config.ClusterName, NodeName: config.Name, BootID: bootID, FS: config.FS,
	})
	if err != nil {
		return nil, err
	}
	n := &Node{
		config:      config,
		admission:   admissionState{reopenRequests: make(chan *placement.Map, 1)},
		bootID:      bootID,
		logger:      cmp.Or(config.Logger, slog.Default()),
		store:       store,
		applyJobs:   make(chan *shard.ApplyJob, maxQueuedApplyJobs),
		statusLimit: semaphore.NewWeighted(1),
		stateCopies: newStateCopyLimits(),
	}
	if err := n.start(); err != nil {
		return nil, errors.Join(err, n.closeStore())
	}
	return n, nil
}

func (n *Node) start() error {
	if err := n.resolveID(); err != nil {
		return err
	}
	if err := n.checkCopy(); err != nil {
		return err
	}
	n.Admit(n.config.AdmittedClusterID)
	stored, err := n.loadMap()
	if err != nil {
		return err
	}
	n.attachMarker() // the store may be bound although its map is lost
	if err := n.openArchive(); err != nil {
		return err
	}
	n.logger.Info("replaying the log", "data_directory", n.config.DataDirectory)
	restored, err := engine.Restore(n.store, runtime.GOMAXPROCS(0), n.config.Engine.RetainedLogBudgetBytes)
	if err != nil {
		return fmt.Errorf("restore data directory %s: %w", n.config.DataDirectory, err)
	}
	n.logger.Info("replayed the log", "verified", restored.Report.Verified, "old_or_copied", restored.Report.Copied, "damaged", restored.Report.Damaged)
	if len(restored.CorruptShards) > 0 {
		n.logger.Error("checkpoints are corrupt or missing; peers restore their shards", "shards", restored.CorruptShards)
	}
	isDamaged := restored.Report.Damaged || len(restored.CorruptShards) > 0
	n.loadLogDamage(isDamaged)
	poller, err := poll.New()
	if err != nil {
		return err
	}
	if n.disk, err = newDiskQueues(); err != nil {
		poller.Close()
		return err
	}
	n.inbox = &inbox{poller: poller}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.duplicateCheck.pending, n.duplicateCheck.markPassed = context.WithCancel(context.Background())
	n.closeOnce = sync.OnceValue(n.shutDown)
	n.mesh = mesh.New(mesh.Config{
		Self:             n.id,
		Dial:             n.dialPeer,
		DropsTo:          n.config.Faults.DropsTo,
		Deliver:          n.inbox.pushFrame,
		NoteConnected:    n.notePeerConnected,
		NoteDisconnected: n.notePeerDisconnected,
		GetName:          n.getNodeName,
		TickInterval:     time.Second,
		Logger:           n.logger,
	})
	n.loop = &eventLoop{node: n, startTime: time.Now(), stopped: make(chan struct{})}
	n.loop.credits = newCreditCarrier(n.loop)
	engineConfig := engine.Config{Self: n.id, BootID: n.bootID, Options: n.config.Engine, CreditCarrier: n.loop.credits}
	_, _ = cryptorand.Read(engineConfig.Secret[:]) // it never fails
	n.loop.engine = engine.New(engineConfig, n.loop, restored, n.loop.readClock())
	n.inheritClocks()
	// A leader may choose this node for a join by its first frame, before the loop's first report of its usage.
	space, _ := n.measureFreeSpace(0, false)
	n.loop.engine.SetFreeSpace(space)
	if stored != nil {
		n.installMap(n.loop.engine, stored)
	}
	n.router = n.newRouter()
	n.startTask(n.loop.run)
	n.startTask(func() {
		if n.saveLogDamage(isDamaged) {
			n.startTask(n.watchLogDamage)
			n.runFlusher()
		}
	})
	n.startTask(n.runApplyJobs)
	n.startTask(n.watchResources)
	n.startTask(n.observeEngine)
	n.startTask(n.watchFiles)
	n.startTask(n.scrubFiles)
	n.startTask(n.scrubArchive)
	n.startTask(n.watchArchiveDirectory)
	return nil
}

// BootID returns the random ID of this run of the node.
func (n *Node) BootID() uint64 { return n.bootID }

// Router returns the embedded routing client, which has admin access.
func (n *Node) Router() *router.Router { return n.router }

// Close stops the node and releases its data directory. Call HandOverLeadership first
// for a graceful shutdown.
func (n *Node) Close() error { return n.closeOnce() }

func (n *Node) shutDown() error {
	n.taskMutex.Lock()
	n.cancel()
	n.taskMutex.Unlock()
	n.inbox.close()
	n.router.Close()
	n.mesh.Close()
	n.tasks.Wait()
	n.inbox.poller.Close()
	n.disk.flusherPoller.Close()
	return errors.Join(n.releaseDiskReserve(), n.releaseMapReserve(), n.closeStore())
}

// beginTask makes Close wait for a call of n.tasks.Done. It returns false if Close has begun.
func (n *Node) beginTask() bool {
	n.taskMutex.Lock()
	defer n.taskMutex.Unlock()
	if n.ctx.Err() != nil {
		return false
	}
	n.tasks.Add(1)
	return true
}

// startTask runs task on a goroutine that Close waits for, unless Close has begun.
func (n *Node) startTask(task func()) {
	if n.beginTask() {
		go func() {
			defer n.tasks.Done()
			task()
		}()
	}
}

func drawNonzeroID() uint64 { return 1 + rand.Uint64N(math.MaxUint64) }

// logLimiter lets a recurring error through once in 10 seconds.
// It uses the monotonic clock, so that a jump of the wall clock hides no error.
type logLimiter struct{ nextAt atomic.Pointer[time.Time] }

func (l *logLimiter) allowEntry() bool {
	now, next := time.Now(), l.nextAt.Load()
	return (next == nil || !now.Before(*next)) && l.nextAt.CompareAndSwap(next, new(now.Add(10*time.Second)))
}
