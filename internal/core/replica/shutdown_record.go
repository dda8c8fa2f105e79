package replica

// A replica that stops beside dead voters flushes a shutdown record, after which its process sends nothing. The record names
// the voters that were running, its witnesses. Under quorum rule E the disk then counts after a reboot, but only together
// with all of them: if it is an old image, one of them has the recovery entry of the process that ran in between.
//
// Each process on that disk sets quorum.Recorded in its replies until it has recovered, and sends the record in its recovery
// queries. It is never observed, because its record would stay valid on a disk that stores nothing.

import (
	"encoding/binary"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/quorum"
)

// shutdown is the content of a shutdownRecord. One without witnesses discards the record before it.
type shutdown struct {
	// position is the end of the log at the shutdown.
	position  Position
	witnesses []quorum.NodeID
}

func (s *shutdown) appendTo(dst []byte) []byte {
	return appendWitnesses(s.position.appendTo(dst), s.witnesses)
}

func readShutdown(reader *codec.Reader) shutdown {
	return shutdown{position: readPosition(reader), witnesses: readWitnesses(reader)}
}

func appendWitnesses(dst []byte, witnesses []quorum.NodeID) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(witnesses)))
	for _, witness := range witnesses {
		dst = codec.AppendUint64(dst, uint64(witness))
	}
	return dst
}

func readWitnesses(reader *codec.Reader) (witnesses []quorum.NodeID) {
	for range reader.Count(2 * quorum.MaxMembers) {
		witnesses = append(witnesses, quorum.NodeID(reader.Uint64()))
	}
	return witnesses
}

// reportedShutdown is the record on the disk of one incarnation.
type reportedShutdown struct {
	shutdown
	bootID, lineageID uint64
}

// HasShutdownRecord reports that a restart could find a shutdown record on the disk.
func (r *Replica) HasShutdownRecord() bool {
	return len(r.disk.shutdown.witnesses) > 0 || r.disk.shutdownDiscardBatch > r.env.FlushedBatch
}

// RecordShutdown halts the replica and adds a shutdown record to the open batch, if a reboot would
// make the shard wait for the members for which isAbsent holds. It reports whether it did so.
func (r *Replica) RecordShutdown(isAbsent func(quorum.NodeID) bool) bool {
	if !r.canRecordShutdown() {
		return false
	}
	witnesses := r.selectWitnesses(isAbsent)
	if len(witnesses) == 0 {
		return false
	}
	r.Halt("the node is shutting down")
	r.saveEntries()
	r.disk.shutdown = shutdown{position: r.log.last, witnesses: witnesses}
	r.saveShutdown()
	r.env.BatchUrgent = true
	return true
}

func (r *Replica) canRecordShutdown() bool {
	return r.env.ProtocolVersion >= protocol.Version6 && r.env.RecoveryTimeout != 0 && !r.env.DiskFailed && !r.IsHalted() && r.HasData()
}

// selectWitnesses returns none unless the disk is known to be current and has a shutdown intent, or its earlier record is still valid.
func (r *Replica) selectWitnesses(isAbsent func(quorum.NodeID) bool) []quorum.NodeID {
	flags := r.getFlags()
	switch {
	case flags&quorum.Lost != 0 || r.members.selfIndex < 0:
		return nil
	case flags&quorum.Recorded != 0:
		// Images of the earlier record may exist, so the witnesses stay. The new position covers this process's recovery entries.
		if r.isShutdownSuperseded(r.env.Self, r.getOwnShutdown()) {
			return nil
		}
		return r.disk.shutdown.witnesses
	case flags&(quorum.Recovering|quorum.Verified) == quorum.Recovering:
		return nil
	}
	witnesses := r.selectNewWitnesses(isAbsent)
	if !r.disk.intent.permitsRecord(witnesses) {
		return nil
	}
	return witnesses
}

// selectNewWitnesses returns the running voters if a reboot would make the shard wait for the members for which isAbsent holds.
func (r *Replica) selectNewWitnesses(isAbsent func(quorum.NodeID) bool) (witnesses []quorum.NodeID) {
	absent := r.members.collectNodes(func(node quorum.NodeID) bool { return node != r.env.Self && isAbsent(node) })
	selected := r.members.voters.SelectWitnesses(r.members.selfIndex, absent)
	for index, node := range r.members.voters.Nodes {
		if selected.Has(index) {
			witnesses = append(witnesses, node)
		}
	}
	return witnesses
}

func (r *Replica) saveShutdown() {
	r.env.Batch = r.disk.shutdown.appendTo(r.beginRecord(shutdownRecord))
}

// DiscardShutdownRecord follows the end of a recovery, whose entry supersedes every copy of the record, or an operator's word that no copy will be started.
func (r *Replica) DiscardShutdownRecord() {
	if len(r.disk.shutdown.witnesses) == 0 || r.IsHalted() {
		return
	}
	r.disk.shutdown = shutdown{}
	r.disk.shutdownDiscardBatch = r.env.OpenBatch
	r.saveShutdown()
}

func (r *Replica) getOwnShutdown() *reportedShutdown {
	return &reportedShutdown{r.disk.shutdown, r.recovery.bootID, r.env.LineageID}
}

// isShutdownSuperseded reports that another process may have recovered from a copy of the record, and acknowledged writes since.
func (r *Replica) isShutdownSuperseded(node quorum.NodeID, reported *reportedShutdown) bool {
	return r.incarnations.findOtherLineage(node, reported.lineageID).IsAfter(reported.position)
}

// attachShutdown adds this replica's record, if it has one, to a recovery query.
func (r *Replica) attachShutdown(query *Message) {
	if r.getFlags()&quorum.Recorded != 0 {
		query.BootID = r.recovery.bootID
		query.Flags = quorum.Recovering
		query.Payload = r.disk.shutdown.appendTo(nil)
	}
}

func (r *Replica) noteReportedShutdown(from quorum.NodeID, query *Message) {
	member := r.members.findPeer(from)
	if member == nil || len(query.Payload) == 0 {
		return
	}
	reader := codec.NewReader(query.Payload)
	reported := &reportedShutdown{readShutdown(&reader), query.BootID, query.LineageID}
	if err := reader.Finish(); err == nil {
		member.shutdown = reported
	}
}

// addShutdownRecords describes the records of the recorded members.
func (r *Replica) addShutdownRecords(replies *quorum.Replies, getBootID func(*peer) uint64) {
	records := &quorum.ShutdownRecords{}
	replies.Records = records
	for index := range r.members.peers {
		member := &r.members.peers[index]
		reported := member.shutdown
		if index == r.members.selfIndex {
			reported = r.getOwnShutdown()
		} else if reported == nil || reported.bootID != getBootID(member) {
			continue
		}
		witnesses, areMembers := r.members.findWitnesses(reported.witnesses)
		records.Witnesses[index] = witnesses
		if areMembers && !r.isShutdownSuperseded(member.node, reported) {
			records.Valid = records.Valid.With(index)
		}
	}
}

// findWitnesses returns the empty set if one of nodes is no longer a member: a quorum with
// the remaining witnesses need not meet one that was accompanied by the removed witness.
func (m *membership) findWitnesses(nodes []quorum.NodeID) (witnesses quorum.Set, areMembers bool) {
	if slices.ContainsFunc(nodes, func(node quorum.NodeID) bool { return m.findIndex(node) < 0 }) {
		return 0, false
	}
	return m.collectNodes(func(node quorum.NodeID) bool { return slices.Contains(nodes, node) }), true
}

// collectNodes returns the members for which isSelected holds.
func (m *membership) collectNodes(isSelected func(quorum.NodeID) bool) (selected quorum.Set) {
	for index, node := range m.voters.Nodes {
		if isSelected(node) {
			selected = selected.With(index)
		}
	}
	return selected
}

func getVoteBootID(member *peer) uint64 { return member.voteBootID }
