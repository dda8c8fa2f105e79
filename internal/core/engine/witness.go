package engine

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

// Witnesses expose a disk rollback that leaves no local sign. A node numbers its
// flushes, its peers store the latest number that they saw, and after a restart it
// compares their numbers with the one on its disk.
type witnessState struct {
	// startNumber is what the disk contained at start, flushedNumber the last completed
	// flush, and lastNumber the last one assigned or skipped.
	startNumber, flushedNumber, lastNumber uint64
	// stored contains the numbers seen from peers. Every batch records all of them.
	stored []witnessedNumber
	// answered lists the peers that have returned their number to this process. It outlives their entries in
	// the peer set: a second answer would contain a number of this process, which looks like a rollback.
	answered []quorum.NodeID
	// waited counts only a small part of a long gap between ticks, so that a pause of this process makes no peer silent.
	waited, tickedAt time.Duration
	hasRaised        bool
	// isBehindWitness is true once a peer has returned a later number than startNumber, unless the disk was empty.
	isBehindWitness bool
	// hasOnlyLostReplicas suspends the storing of numbers. After a move of all directories by copy, those of a
	// discarded attempt would otherwise make a peer's second, complete copy look old.
	hasOnlyLostReplicas bool
	// isMarkerVerified is true once this process has told the flush marker that the disk is current.
	isMarkerVerified bool
	// saveAt is when to flush stored, if no batch has done so by then; 0 while the disk has all of it.
	saveAt time.Duration
}

// witnessFlushDelay bounds the flushes that a node without records of its own spends on its peers' numbers.
const witnessFlushDelay = 200 * time.Millisecond

// numberBatch returns the flush number of a batch. One without records has none of its own,
// or two idle peers would flush each other's numbers for ever.
func (w *witnessState) numberBatch(hasRecords bool) uint64 {
	if w.saveAt = 0; hasRecords {
		w.lastNumber++
	}
	return w.lastNumber
}

type witnessedNumber struct {
	node   quorum.NodeID
	number uint64
}

func (w *witnessState) findStored(node quorum.NodeID) *witnessedNumber {
	index := slices.IndexFunc(w.stored, func(stored witnessedNumber) bool { return stored.node == node })
	if index < 0 {
		index, w.stored = len(w.stored), append(w.stored, witnessedNumber{node: node})
	}
	return &w.stored[index]
}

func (w *witnessState) forget(node quorum.NodeID) {
	w.stored = slices.DeleteFunc(w.stored, func(stored witnessedNumber) bool { return stored.node == node })
}

func (w *witnessState) appendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, w.lastNumber), uint64(len(w.stored)))
	for _, stored := range w.stored {
		dst = binary.AppendUvarint(codec.AppendUint64(dst, uint64(stored.node)), stored.number)
	}
	return dst
}

func (w *witnessState) decode(reader *codec.Reader) {
	number := reader.Uvarint()
	*w = witnessState{startNumber: number, flushedNumber: number, lastNumber: number, stored: w.stored[:0]}
	for range reader.Count(reader.Len()) {
		w.stored = append(w.stored, witnessedNumber{quorum.NodeID(reader.Uint64()), reader.Uvarint()})
	}
}

func (e *Engine) fillWitnessFields(receiver *peer, header *frameHeader) {
	if receiver.hasWitnessed {
		header.flushNumber = e.witnesses.flushedNumber
	} else {
		// A number sent now could overwrite the evidence before it is compared.
		header.flags |= witnessRequestFlag
	}
	if receiver.flags&witnessRequestFlag != 0 {
		header.flags |= witnessReplyFlag
		header.witnessedBootID, header.witnessedNumber = receiver.bootID, e.witnesses.findStored(receiver.id).number
	}
}

func (e *Engine) acceptWitnessFields(sender *peer, header *frameHeader) {
	if stored := e.witnesses.findStored(sender.id); header.flushNumber > stored.number && !e.witnesses.hasOnlyLostReplicas {
		stored.number, e.witnesses.saveAt = header.flushNumber, cmp.Or(e.witnesses.saveAt, e.now.Monotonic+witnessFlushDelay)
	}
	if header.flags&witnessReplyFlag == 0 || header.witnessedBootID != e.bootID || sender.hasWitnessed {
		return
	}
	sender.hasWitnessed, e.witnesses.answered = true, append(e.witnesses.answered, sender.id)
	if header.witnessedNumber > e.witnesses.startNumber && !e.witnesses.hasRaised {
		e.setLostState(true)
		if e.witnesses.startNumber > 0 { // an empty disk is no rollback
			e.recordDiskRollback("is older than a flush that its peers witnessed")
			e.witnesses.isBehindWitness, e.log.needsWrite = true, true
		}
	}
	e.witnesses.lastNumber = max(e.witnesses.lastNumber, header.witnessedNumber)
}

func (e *Engine) tickWitnesses() {
	if saveAt := e.witnesses.saveAt; saveAt != 0 && e.now.Monotonic >= saveAt {
		e.log.needsWrite = true
	}
	if !e.env.HasHeardWitnesses {
		timeout, now := e.options.RecoveryTimeout, e.now.Monotonic
		e.witnesses.waited += min(now-cmp.Or(e.witnesses.tickedAt, now), max(timeout/10, tickInterval))
		e.witnesses.tickedAt = now
		e.env.HasHeardWitnesses = timeout > 0 && e.witnesses.waited > timeout || e.hasHeardAllWitnesses()
	}
	e.witnesses.hasOnlyLostReplicas = !e.witnesses.hasRaised &&
		!slices.ContainsFunc(e.shardList, func(s *hostedShard) bool { return s.HasData() && !s.Inspect().Lost })
	isAccepted := e.witnesses.hasRaised && e.witnesses.isMarkerVerified
	hasVolatileReplies := e.env.VolatileBatch > e.env.FlushedBatch
	if !isAccepted && !hasVolatileReplies && !slices.ContainsFunc(e.shardList, e.mayBeOutdatedOnDisk) {
		e.acceptDisk()
		e.markDiskVerified()
	}
}

// mayBeOutdatedOnDisk also covers a removed replica until its removal is flushed, since a restart would bring its data back.
func (e *Engine) mayBeOutdatedOnDisk(hosted *hostedShard) bool {
	if hosted.HasData() {
		return hosted.IsRecovering()
	}
	baseBatch, _ := hosted.GetDiskUsage()
	return baseBatch > e.env.FlushedBatch
}

func (e *Engine) hasHeardAllWitnesses() bool {
	return !slices.ContainsFunc(e.peerList, func(known *peer) bool { return !known.hasWitnessed })
}

// AwaitsWitnesses reports that a peer may still show the disk to lack a flush. A removed node never answers, although an old vote table may name it.
func (e *Engine) AwaitsWitnesses() bool {
	return !e.witnesses.hasRaised && slices.ContainsFunc(e.peerList, func(known *peer) bool { return !known.hasWitnessed && !e.isRemovedNode(known.id) })
}

func (e *Engine) isRemovedNode(id quorum.NodeID) bool {
	if e.clusterMap == nil {
		return false
	}
	node := e.clusterMap.FindNode(id)
	return node != nil && node.State == placement.Removed
}

// IsBehindWitness reports that a peer has shown the disk to lack a flush. The next batch erases that evidence.
func (e *Engine) IsBehindWitness() bool { return e.witnesses.isBehindWitness }

// acceptDisk ends the comparison of the disk with the numbers of earlier processes, also for later starts. Otherwise a
// witness that answers late would report a rollback that a recovery has repaired, or that an operator has accepted.
func (e *Engine) acceptDisk() {
	e.witnesses.hasRaised = true
	e.witnesses.lastNumber = max(e.witnesses.lastNumber, uint64(max(e.now.UnixMs, 0))*1000)
	e.log.needsWrite = e.log.needsWrite || len(e.shardList) > 0
}

// IsDiskVerified reports that the flush marker or a recovery has shown the disk to be current.
func (e *Engine) IsDiskVerified() bool { return e.env.IsDiskVerified }

// TrustDisk takes an operator's word that the disks of all nodes that receive id are current.
// Lost-state marks stay, and the disk is verified only once its replicas have recovered.
func (e *Engine) TrustDisk(id replica.TrustID) {
	for _, hosted := range e.shardList {
		hosted.Trust(id)
	}
}

func (h *replicaHost) MarkDiskUnverified() {
	h.witnesses.isMarkerVerified = false
	h.host.MarkDiskUnverified()
}

// markDiskVerified makes the disk verified, for this process and the next.
func (e *Engine) markDiskVerified() {
	e.env.IsDiskVerified, e.witnesses.isMarkerVerified = true, true
	e.host.MarkDiskVerified()
}
