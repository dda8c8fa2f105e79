package replica

import (
	"encoding/binary"
	"math"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/quorum"
)

// A replica's durable state is its last base record and the records after it. A base
// record names a checkpoint that is already durable, and shares a batch with the
// entries after that checkpoint, so the log alone decides atomically what the state is.
type recordKind uint8

const (
	baseRecord recordKind = iota + 1
	stateRecord
	entriesRecord
	// incarnationsRecord follows a base record that has incarnations.
	incarnationsRecord
	// shutdownRecord, from protocol version 6 on, is repeated after each base record until it is discarded.
	shutdownRecord recordKind = 184
	// shutdownIntentRecord is repeated in the same way.
	shutdownIntentRecord recordKind = 185
)

type hardState struct {
	Term        uint64
	VotedFor    quorum.NodeID
	VotedBootID uint64
	Lost        bool
	// Tombstone is a committed position at or after the latest entry that removed this replica.
	Tombstone Position
}

func (s *hardState) appendTo(dst []byte) []byte {
	dst = codec.AppendUint64(binary.AppendUvarint(dst, s.Term), uint64(s.VotedFor))
	return s.Tombstone.appendTo(codec.AppendBool(codec.AppendUint64(dst, s.VotedBootID), s.Lost))
}

func readHardState(reader *codec.Reader) hardState {
	return hardState{
		Term: reader.Uvarint(), VotedFor: quorum.NodeID(reader.Uint64()), VotedBootID: reader.Uint64(),
		Lost: reader.Bool(), Tombstone: readPosition(reader),
	}
}

// Base describes the applied state in a checkpoint or state copy.
type Base struct {
	Position, ConfigPosition Position
	Config                   Config
	// incarnations is encoded separately, since protocol version 3 lacks it.
	incarnations incarnationList
}

func (b *Base) appendTo(dst []byte) []byte {
	return b.Config.appendTo(b.ConfigPosition.appendTo(b.Position.appendTo(dst)))
}

func readBase(reader *codec.Reader) Base {
	base := Base{Position: readPosition(reader), ConfigPosition: readPosition(reader), Config: readConfig(reader)}
	// A truncation would delete a table that is after the state. Only a replica without data has one.
	if index := base.Position.Index; index > math.MaxInt64 || index > 0 && base.ConfigPosition.Index > index {
		reader.Fail()
	}
	return base
}

// persistence is what the replica has put into batches.
type persistence struct {
	// pendingBase is the state of a checkpoint that is being written.
	pendingBase *Base
	// baseBatch and lastBatch contain this replica's base record and its latest record; 0 if there is none.
	baseBatch, lastBatch uint64
	savedIndex           uint64
	savedCommit          uint64
	savedAt              time.Duration
	// deferringSince is when isAwaitingFlush was last false.
	deferringSince time.Duration
	// While acknowledgedBatch is unflushed, its queue in Env has this replica's acknowledgement at acknowledgementIndex.
	acknowledgedBatch    uint64
	acknowledgementIndex int
	// shutdown has no witnesses unless the replica has a shutdown record. shutdownDiscardBatch discards the last one.
	shutdown             shutdown
	shutdownDiscardBatch uint64
	intent               shutdownIntent
}

func (r *Replica) beginRecord(kind recordKind) []byte {
	r.disk.lastBatch = r.env.OpenBatch
	return binary.AppendUvarint(append(r.env.Batch, byte(kind)), uint64(r.shard))
}

func (r *Replica) saveState() {
	if r.disk.baseBatch == 0 {
		r.saveBase(r.getAppliedBase(), 0)
		return
	}
	r.env.Batch = r.state.appendTo(r.beginRecord(stateRecord))
}

// saveEntries records the entries after savedIndex, which replace any saved there before, and the commit index.
func (r *Replica) saveEntries() {
	record := binary.AppendUvarint(binary.AppendUvarint(r.beginRecord(entriesRecord), r.disk.savedIndex), r.log.commitIndex)
	r.env.Batch = codec.AppendBytes(record, r.log.getRange(r.disk.savedIndex, r.log.last.Index))
	r.disk.savedIndex, r.disk.savedCommit, r.disk.savedAt = r.log.last.Index, r.log.commitIndex, r.env.Now
}

func (r *Replica) saveIdleCommit() {
	if r.disk.savedCommit < r.log.commitIndex && r.env.Now-r.disk.savedAt >= commitFlushDelay && r.disk.lastBatch <= r.env.FlushedBatch {
		r.saveEntries()
	}
}

func (r *Replica) saveBase(base Base, checkpointID uint64) {
	r.env.Batch = r.state.appendTo(base.appendTo(codec.AppendUint64(r.beginRecord(baseRecord), checkpointID)))
	if len(base.incarnations) > 0 {
		r.env.Batch = base.incarnations.appendTo(r.beginRecord(incarnationsRecord))
	}
	if len(r.disk.shutdown.witnesses) > 0 {
		r.saveShutdown()
	}
	if r.HasShutdownIntent() {
		r.saveShutdownIntent()
	}
	r.disk.baseBatch, r.disk.savedIndex = r.env.OpenBatch, base.Position.Index
	r.saveEntries()
}

// loadBase discards the log.
func (r *Replica) loadBase(base Base) {
	r.log.reset(r.env, base.Position)
	r.disk.pendingBase, r.incarnations = nil, base.incarnations
	r.isLoading = false
	r.dropBacklogSegments(len(r.backlog))
	r.members.configs = []loggedConfig{{base.Config, base.ConfigPosition}}
	r.activateConfig()
}

func (r *Replica) replaceState(base Base, checkpointID uint64) {
	r.loadBase(base)
	r.saveBase(base, checkpointID)
	r.application.NoteTruncation(0)
}

func (r *Replica) getAppliedBase() Base {
	return Base{
		Position: r.log.getPosition(r.log.appliedIndex), ConfigPosition: r.members.configs[0].position, Config: r.members.configs[0].Config,
		incarnations: r.listAppliedIncarnations(),
	}
}

// These keep a batch far below the store's limit of 1 GiB.
const (
	maxOpenBatchBytes   = 64 << 20
	maxPendingBaseBytes = 256 << 20
)

// IsDiskBehind reports that the replica must take no entry for now: too many wait for a flush, or
// for the end of a checkpoint, whose base record repeats them in one batch.
func (r *Replica) IsDiskBehind() bool {
	return len(r.env.Batch) > maxOpenBatchBytes || r.disk.pendingBase != nil && r.log.countBytesAfter(r.disk.pendingBase.Position.Index) > maxPendingBaseBytes
}

// GetBaseBatch returns the oldest batch that the replica needs, or 0.
func (r *Replica) GetBaseBatch() uint64 { return r.disk.baseBatch }

// BeginBase notes the applied state as that of a checkpoint, and retains the entries after it until FinishBase or AbandonBase.
func (r *Replica) BeginBase() {
	base := r.getAppliedBase()
	r.disk.pendingBase = &base
}

// FinishBase makes the durable checkpoint the replica's base. It returns false if a state copy or a removal has replaced the state since BeginBase.
func (r *Replica) FinishBase(checkpointID uint64) bool {
	base := r.disk.pendingBase
	if r.disk.pendingBase = nil; base != nil {
		r.saveBase(*base, checkpointID)
	}
	return base != nil
}

// AbandonBase ends a checkpoint that failed.
func (r *Replica) AbandonBase() { r.disk.pendingBase = nil }

// replyAfterFlush sends message, with the replica's present term and flags, once its records so far are durable.
func (r *Replica) replyAfterFlush(to quorum.NodeID, message Message) {
	message.Term, message.BootID, message.Flags = r.state.Term, r.recovery.bootID, r.getFlags()
	if r.env.DiskFailed {
		r.sendUnflushedCopy(to, message)
		return
	}
	if r.disk.lastBatch <= r.env.FlushedBatch && len(r.deferred) == 0 {
		r.deliverReply(to, &message)
		return
	}
	if message.Urgent && r.disk.lastBatch == r.env.OpenBatch {
		r.env.BatchUrgent = true
	}
	if !r.isAwaitingFlush() {
		r.disk.deferringSince = r.env.Now
	}
	r.sendUnflushedCopy(to, message)
	if !r.queueAcknowledgement(to, &message) {
		r.deferred.add(deferredReply{r.disk.lastBatch, to, message})
	}
}

// HasDeferredReplies reports whether the replica waits for NoteFlush.
func (r *Replica) HasDeferredReplies() bool { return len(r.deferred) > 0 }

// NoteFlush sends the replies that waited for batches up to Env.FlushedBatch.
func (r *Replica) NoteFlush() {
	count := 0
	// Delivering a vote to this replica itself can append to r.deferred.
	for ; count < len(r.deferred) && r.deferred[count].batch <= r.env.FlushedBatch; count++ {
		reply := r.deferred[count]
		r.deliverReply(reply.to, &reply.message)
	}
	r.deferred = r.deferred[:copy(r.deferred, r.deferred[count:])]
}

func (r *Replica) deliverReply(to quorum.NodeID, message *Message) {
	if message.isAcknowledgement() && message.Term == r.state.Term {
		r.recovery.flushedIndex = max(r.recovery.flushedIndex, message.Position.Index)
	}
	switch {
	case to != r.env.Self:
		r.transmit(to, message)
	case message.Kind == AppendReply:
		r.handleOwnAcknowledgement(message)
	default:
		r.handleVoteReply(to, message)
	}
}
