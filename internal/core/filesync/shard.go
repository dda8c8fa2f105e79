package filesync

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/prefetch"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/historyfile"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/core/shardpolicy"
)

const (
	// resendInterval is how long an offer or a report waits for its echo, beyond the round trip.
	resendInterval = 200 * time.Millisecond
	// pollInterval delays what no input announces, such as a full tail. A poll at every tick took 2% of a node's CPU time.
	pollInterval = 100 * time.Millisecond
)

// Store is the replicated state whose files a Shard keeps.
type Store interface {
	// CanPropose reports whether the leader may log one of the entries below. They return its index.
	CanPropose() bool
	ProposeFreeze(kind archive.Kind, tail uint64, drainBytes int64) uint64
	// ProposeSplit returns the excess of a frozen tail to the tail, if the shard's protocol version has that entry.
	ProposeSplit(kind archive.Kind, tail uint64) (index uint64, isProposed bool)
	ProposeAddFile(file archive.Descriptor) uint64
}

// State is a replica's applied state. It is zero while the replica has none.
type State struct {
	outcome.ArchiveStatus
	History      HistoryStatus
	AppliedIndex uint64
	// MaxFrozenBytes bounds a frozen tail that is built without a split.
	MaxFrozenBytes int64
	// PinnedCatalogs are those of backups in progress.
	PinnedCatalogs []historyfile.Catalogs
}

// Shard has the files of one replica. Its driver calls Observe and Advance whenever IsDue.
type Shard struct {
	node    *Node
	replica *replica.Replica
	store   Store
	state   State
	// placement is the shard's entry in the cluster map.
	placement placement.Shard
	// isStateContinuous means that the next State results from applying entries to state.
	isStateContinuous bool

	// baseCatalog is that of the last State that was not continuous. It lists every file of oldQueue.
	baseCatalog catalogID

	inventory     inventory
	flushedCommit flushedCommit
	// pinnedNames has the files of state.PinnedCatalogs. It is nil until a deletion needs it.
	pinnedNames map[archive.Name]bool
	member
	copier
	expiry expiryFollower
	// coordinator is nil unless this replica leads, and has had anything to coordinate in this term.
	coordinator *coordinator

	// hasInput asks for an Advance in this iteration, and hasWork for one on the next tick.
	// Longer delays need neither, because an idle shard is ticked every few seconds.
	hasInput, hasWork bool
	// hasSkippedTick keeps the shard ticking until pollAt, when Advance sees what it has applied meanwhile.
	hasSkippedTick bool
	pollAt         time.Duration
}

// Attach makes s part of node.
func (s *Shard) Attach(node *Node, consensus *replica.Replica, store Store) {
	s.node = node
	s.replica = consensus
	s.store = store
	node.shards = append(node.shards, s)
}

// SetPlacement follows each change of the cluster map.
func (s *Shard) SetPlacement(intended placement.Shard) { s.placement = intended }

// Tick makes Advance due, after the entries that this iteration applies. Without work, it does so once in pollInterval.
func (s *Shard) Tick() {
	s.hasInput = s.hasInput || s.hasWork || !s.node.isListed || s.getNow() >= s.pollAt
	s.hasSkippedTick = !s.hasInput
}

// IsDue reports that Advance has an input.
func (s *Shard) IsDue() bool {
	return s.hasInput || s.coordinator != nil && s.coordinator.awaitedIndex <= s.replica.GetLog().GetAppliedIndex()
}

// PrefetchIsDue prefetches the fields that IsDue reads first.
func (s *Shard) PrefetchIsDue() { prefetch.Value(&s.coordinator) }

// IsIdle reports that Advance has no work until the next input, or for a few seconds.
func (s *Shard) IsIdle() bool { return !s.NeedsNextTick() && !s.hasSkippedTick }

// NeedsNextTick reports that Advance has work that must not wait for pollInterval.
func (s *Shard) NeedsNextTick() bool { return s.hasInput || s.hasWork }

// NoteStateReplaced follows a state copy or the loss of the replica.
func (s *Shard) NoteStateReplaced() {
	s.isStateContinuous = false
	s.completeIndex = 0
	s.newFilesIndex = 0
	s.flushedCommit = flushedCommit{}
	s.expiry = expiryFollower{}
	s.hasInput = true
}

// Observe passes the applied state. It may be omitted while an apply job owns that.
func (s *Shard) Observe(state State) {
	s.omitExpiredFiles(&state)
	s.node.tailBytes += state.sumTailBytes() - s.state.sumTailBytes()
	s.node.frozenBytes += state.sumFrozenBytes() - s.state.sumFrozenBytes()
	s.isStateContinuous = s.isStateContinuous && state.AppliedIndex >= s.state.AppliedIndex
	if !state.Catalog.IsSame(&s.state.Catalog) {
		s.observeCatalog(archive.OutcomeKind, state.AppliedIndex, func(added, removed fileVisitor) {
			state.Catalog.VisitChanges(&s.state.Catalog, added, removed)
		})
	}
	if !state.History.Catalog.IsSame(&s.state.History.Catalog) {
		s.observeCatalog(archive.HistoryKind, state.AppliedIndex, func(added, removed fileVisitor) {
			state.History.Catalog.VisitChanges(&s.state.History.Catalog, added, removed)
		})
	}
	s.observePins(state.PinnedCatalogs)
	s.state = state
	if !s.isStateContinuous {
		s.baseCatalog = s.getCatalogID()
	}
	s.isStateContinuous = s.hasState()
}

type fileVisitor = func(*archive.Descriptor)

func (s *Shard) observeCatalog(kind archive.Kind, appliedIndex uint64, visitChanges func(added, removed fileVisitor)) {
	s.node.countInventory(&s.inventory, -1)
	// A state that replaces the previous one may be older, and then its log will list the removed files again.
	var addedAt time.Duration
	var deletableIndex uint64
	if s.isStateContinuous {
		addedAt = s.getNow()
		deletableIndex = appliedIndex
	}
	visitChanges(
		func(added *archive.Descriptor) { s.inventory.listFile(added, addedAt) },
		func(removed *archive.Descriptor) { s.inventory.unlistFile(removed, deletableIndex) })
	s.node.countInventory(&s.inventory, 1)
	if s.coordinator != nil {
		s.coordinator.noteCatalogChange(kind)
	}
}

// Advance acts on the inputs and the time since the last call.
func (s *Shard) Advance() {
	s.hasInput = false
	s.hasWork = false
	s.hasSkippedTick = false
	if !s.node.isListed || s.replica.IsHalted() {
		s.coordinator = nil
		return
	}
	s.pollAt = s.getNow() + pollInterval
	s.advanceMember()
	// The leader is a member too, and its own offers and reports take no time.
	for s.advanceCoordinator(); s.hasInput; s.advanceCoordinator() {
		s.hasInput = false
		s.advanceMember()
	}
}

// Receive handles a message for which IsMessage is true. It ignores a malformed one.
func (s *Shard) Receive(from quorum.NodeID, message *replica.Message) {
	if !s.node.isListed {
		return
	}
	s.hasInput = true
	switch message.Kind {
	case OfferMessage:
		s.receiveOffer(from, message)
	case ReportMessage:
		if s.engageCoordinator() && message.Term == s.coordinator.term {
			s.coordinator.receiveReport(from, message)
		}
	case ReleaseRequest:
		s.routeReleaseRequest(from, message)
	case ReleaseReply:
		s.receiveReleaseReply(message.RPCID)
	case FileQuery:
		if s.engageCoordinator() {
			s.coordinator.answerFileQuery(from, message)
		}
	case ObsoleteFiles:
		s.receiveObsoleteFiles(from, message)
	case ExpiryRequest:
		s.answerExpiryRequest(from, message.Term)
	case ExpiryReply:
		s.receiveExpiry(message)
	case DamageNotice:
		if len(message.Payload) == len(archive.Name{}) {
			s.NoteDamage(archive.Name(message.Payload))
		}
	}
}

// NotePeerRestart forgets what an earlier process of node has reported: the new one may have another disk.
func (s *Shard) NotePeerRestart(node quorum.NodeID) {
	if s.coordinator != nil {
		s.coordinator.forgetMember(node)
	}
}

func (s *Shard) hasState() bool { return s.state.AppliedIndex > 0 }

func (s *Shard) getNow() time.Duration { return s.node.env.Now }

func (s *Shard) getSelf() quorum.NodeID { return s.node.env.Self }

func (s *Shard) getHealth(node quorum.NodeID) shardpolicy.Health {
	return s.node.env.Node.GetHealth(node)
}

func (s *Shard) isIntended(node quorum.NodeID) bool {
	return slices.Contains(s.replica.ListIntendedMembers(), node)
}

func (s *Shard) getResendTime(to quorum.NodeID) time.Duration {
	return s.getNow() + resendInterval + s.getHealth(to).RoundTrip
}

func (s *Shard) send(to quorum.NodeID, message replica.Message) {
	message.Shard = s.replica.GetShard()
	if to == s.getSelf() {
		s.Receive(to, &message)
	} else {
		s.node.env.Node.Send(to, &message)
	}
}

func (s *Shard) startJob(kind JobKind, run func(archive.Disk), finish func()) {
	s.node.host.StartArchiveJob(s.buildJob(kind, run, finish))
}

func (s *Shard) buildJob(kind JobKind, run func(archive.Disk), finish func()) *Job {
	return &Job{Kind: kind, Shard: s.replica.GetShard(), Run: run, Finish: func() {
		s.hasInput = true
		finish()
	}}
}

func (s *Shard) getKey(name archive.Name) archive.Key {
	return archive.Key{Shard: s.replica.GetShard(), Name: name}
}
