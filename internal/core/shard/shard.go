// Package shard joins one replica to one kv.Store. It turns client requests into proposals and read
// barriers, applies the committed entries, answers the requests, and owns the store's checkpoints.
// Like the replica it does no I/O: its driver calls any number of inputs and then Flush.
//
// Invariants:
//   - Every submitted request is answered exactly once.
//   - A write that has entered the log is answered with its result or as unknown, never as refused.
//   - Through getStore, the store is the result of the entries up to the replica's applied index.
package shard

import (
	"time"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/coordinator"
	"bunting.example/wqkv/internal/core/feed"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/historyfile"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/lookup"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/core/secret"
)

// Host is what a shard needs from its node. No method does I/O or calls
// back into the shard, and pointers other than views are borrowed for the call.
type Host interface {
	Respond(ticket Ticket, result *command.Result)
	// GetName returns a node's name for messages.
	GetName(node quorum.NodeID) string
	// SendCredit is that of engine.Host. It also carries the read that probes a destination.
	SendCredit(destination quorum.ShardID, credit *command.Command)
	coordinator.Sender
	// GetRoundTrip returns the time in which the node of a shard's leader answers this node, or 0 if that is unknown.
	GetRoundTrip(destination quorum.ShardID) time.Duration
	// FindMajorityLoss reports whether half of a shard's intended members are known to be down, and since when the last of them is.
	FindMajorityLoss(id quorum.ShardID) (since time.Duration, isLost bool)
	// DescribeResourceLimit returns the message of a refusal for memory or disk space.
	DescribeResourceLimit() string
	// GetStampMs returns the node's own wall-clock time, or 0 before protocol version 3.
	GetStampMs() int64
	ClockHost
	// IsForRestore is that of placement.Settings.
	IsForRestore() bool
	// StartStateCopy streams source.OpenView() to a peer, after header. It returns false if the node has no capacity for it.
	StartStateCopy(source *Shard, to quorum.NodeID, header *replica.Message) bool
	// StartArchiveJob is that of engine.Host.
	StartArchiveJob(job *filesync.Job)
	// EncodeAppliedIndexes returns the Value of the result of a ListAppliedIndexes.
	EncodeAppliedIndexes() []byte
	// ReleaseCheckpoint deletes a checkpoint once the open batch is flushed.
	ReleaseCheckpoint(id uint64)
}

// Env is the state that all shards of a node share.
type Env struct {
	replica.Env
	Host    Host
	Files   filesync.Node
	Lookups lookup.Node
	// HistoryIndexes serves every reader of the node's history files.
	HistoryIndexes historyfile.IndexCache
	FeedBatches    feed.BatchCache
	// BaseLatency is the lowest recent round trip plus flush of the median peer, or 0.
	BaseLatency time.Duration
	// Budget paces the node's background work.
	Budget admission.CPUBudget
	// MaxTailBytes and MaxNodeTailBytes are those of engine.Options.
	MaxTailBytes, MaxNodeTailBytes int64
	// DataShardCount is 0 until the node has a map. Secret is for the shards that have none when this process leads them.
	DataShardCount int
	Secret         secret.Secret
	// Settings and MapVersion are those of the node's map, which may be older than a shard's log: see getSettings.
	Settings   command.Settings
	MapVersion uint64
	Payments   coordinator.Node
	// PendingRequests, PendingWeight and PendingBytes measure the requests that are submitted and not answered.
	PendingRequests, PendingWeight, PendingBytes int
	// CreditsInFlight counts the calls of Host.SendCredit without a result.
	CreditsInFlight int
	// CreditResendBudget is the number of credits that shards may still send in this tick. Without it, the credits that a
	// new leader adopts would stall its node, and the takeover that follows would stall the next.
	CreditResendBudget int
	// Refusals counts the requests that a limit has refused.
	Refusals uint64
	// LostClockTime is the wall time that the clocks of led shards have not counted.
	LostClockTime time.Duration
	// IsJumpBackPending is true from a backward jump of the agreed time until it has lasted.
	IsJumpBackPending bool

	deadlines admission.DeadlineWindow
	expiry    expiryBudget
	pages     pageQueue
	feed      feedState
	// maxOutboxCount is the number of links from which a shard opens no more.
	maxOutboxCount int64
	// destinations is indexed by shard.
	destinations []destinationState
	// sharedCredits has the credits to all of them.
	sharedCredits admission.InFlight
	// freeReadBatches are shared, so that the last is likely to be in the CPU's cache.
	freeReadBatches []*readBatch
	// result and credit live here because they would otherwise escape to the heap.
	result command.Result
	credit command.Command
	// checkedBody is the result of the last checkWrite.
	checkedBody []byte
	// timedBody is that of the last addChangeTime.
	timedBody []byte
}

// Shard is one node's copy of a shard.
type Shard struct {
	servingState
	checkpoint checkpointState
	deliveries deliveries
	payments   paymentLeader
	clock      shardClock
	files      filesync.Shard
	// cancellationsAtLimit counts those that this leader has proposed since it last had capacity for a write.
	cancellationsAtLimit int
}

// servingState has the fields that most requests and messages read, so that they share few cache lines.
type servingState struct {
	replica *replica.Replica
	env     *Env
	// pendingWeight and pendingBytes are this shard's part of the totals in Env.
	pendingWeight, pendingBytes int
	reads
	writes
	turnQueues []turnQueue
	unapplied  unappliedKeys
	// isOversized is the result of the last SetOversizedMembers.
	isOversized bool
	// isSecretLogged means that this leader's log gives every key a secret.
	isSecretLogged bool
	versionEntry   versionEntry
	// historySettingIndex is that of this leader's last SetHistory, or 0.
	historySettingIndex uint64
	machine             stateMachine
	loggedSettings      loggedSettings
	closingPeriod       closingPeriod
}

func newShard(env *Env) *Shard {
	return &Shard{servingState: servingState{env: env, machine: stateMachine{store: kv.NewStore()}}}
}

// New returns a shard without data; see replica.New.
func New(env *Env, id quorum.ShardID) *Shard {
	s := newShard(env)
	s.replica = replica.New(&env.Env, (*application)(s), id)
	s.attachFiles()
	return s
}

// Create returns a member of a new shard; see replica.Create.
func Create(env *Env, id quorum.ShardID, table quorum.Table) *Shard {
	s := newShard(env)
	s.replica = replica.Create(&env.Env, (*application)(s), id, table)
	s.attachFiles()
	s.checkpoint.index = s.GetAppliedIndex()
	return s
}

// Restore applies the image's committed entries to checkpoint, which is nil if it
// could not be read. Calls for different shards may run in parallel. Attach must follow.
func Restore(image *replica.Image, id quorum.ShardID, checkpoint *Checkpoint) *Shard {
	s := newShard(&Env{})
	s.replica = image.Restore((*application)(s), id, checkpoint != nil)
	if checkpoint != nil {
		s.replaceStore(*checkpoint)
		s.checkpoint.index = image.CheckpointIndex
	}
	s.applyEntries()
	return s
}

// Attach makes a restored shard, recovering, part of the node that owns env.
func (s *Shard) Attach(env *Env) {
	s.env = env
	s.replica.Attach(&env.Env)
	s.attachFiles()
}

// IsAvailable reports that the shard has loaded data and has not stopped, so that it accepts requests.
func (s *Shard) IsAvailable() bool { return s.HasData() && !s.IsLoading() && !s.IsHalted() }

// Flush acts on the inputs since the last call. It leaves the committed entries that no request waits for to BeginApplyJob.
func (s *Shard) Flush() {
	s.replica.AdvanceCommit()
	if s.mustApply() {
		s.applyEntries()
	}
	s.proposeVersion()
	s.proposeSettings()
	s.proposeDefaultAsset()
	if s.files.IsDue() {
		s.observeFiles()
		s.files.Advance()
	}
	s.proposeDeferredReleases()
	s.routeQueuedWrites()
	s.replica.Flush()
	if !s.IsLeader() && len(s.waitingReads) > 0 {
		s.applyEntries() // a barrier may just have passed
	}
	s.advanceTransitLookups()
	s.advanceTurns()
	if !s.IsLeader() {
		s.routeQueuedWrites() // the replica may just have handed over, or given up a takeover
		s.routeWaitingReads()
	}
}

// NeedsFastTick reports whether a round or an election is in flight, or a request waits for another node.
func (s *Shard) NeedsFastTick() bool {
	return len(s.queuedWrites) > 0 || len(s.waitingReads) > 0 || s.replica.NeedsFastTick() || s.hasTurnWaiters()
}

// Tick does the periodic work. Call it about every 20 ms.
func (s *Shard) Tick() {
	s.replica.Tick()
	s.expireWrites()
	s.expireReads()
	s.tickPayments()
	s.advanceTransitLookups()
	s.files.Tick()
}

// Status is a copy of a shard's state.
type Status struct {
	replica.Status
	Store kv.Stats
	// StalledTransferCount, on the leader, counts the transfers whose destination has stopped answering.
	StalledTransferCount int
	// ExpiryLag is the time for which the oldest hold or idempotency key has been due to expire.
	ExpiryLag time.Duration
	Archive   filesync.Status
	// ResourceLimit, on the leader, is the reason for which the shard refuses new data.
	ResourceLimit string
	// HasPendingSettings, on the leader, means that the shard has yet to commit the settings of the node's map.
	HasPendingSettings bool
}

// GetStatus returns the state of the shard.
func (s *Shard) GetStatus() Status {
	stats := s.machine.getStore().Stats()
	stats.IsRestoring = s.isClosed()
	return Status{s.replica.GetStatus(), stats, s.deliveries.stalledCount, s.getExpiryLag(), s.files.GetStatus(), s.describeLimit(), s.hasPendingSettings()}
}

// Inspection is the part of a shard's state that the simulator checks after every iteration.
type Inspection struct {
	replica.Inspection
	CheckpointID uint64
	// HasPendingJob means that AppliedIndex counts entries that the store does not contain yet.
	HasPendingJob         bool
	HasOutdatedCheckpoint bool
}

// Inspect changes nothing, unlike GetStatus, which finishes a pending job.
func (s *Shard) Inspect() Inspection {
	return Inspection{s.replica.Inspect(), s.checkpoint.id, s.IsLoading() || s.machine.hasJob && s.machine.job.isPending(), s.HasOutdatedCheckpoint()}
}
