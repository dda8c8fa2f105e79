package replica

// The entries that a member misses during a state copy can exceed any memory limit. The leader therefore moves those that
// a catching-up member needs to its disk, as the backlog, and never delays a write for that member.
// The other members keep one too, since any may lead next; see catch_up_notice.go.
//
// The backlog's segments are committed and consecutive, and the last one ends at the base of the log.

import (
	"math"
	"slices"
	"sort"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// After a state copy a member may lag by backlogStateFactor times the state, or backlogRetentionFactor times
	// RetainedLogBytes. One that lags further is slower than the shard's writes.
	backlogStateFactor     = 4
	backlogRetentionFactor = 40
	// backlogSilenceTimeout keeps a short pause of the member from wasting its state copy.
	backlogSilenceTimeout = 15 * time.Second
)

// BacklogStore keeps runs of entries on the node's disk until the process ends. No method does I/O or calls back.
type BacklogStore interface {
	// WriteBacklog may read entries until it calls NoteBacklogWrite. It returns 0 if the node cannot take them.
	WriteBacklog(shard quorum.ShardID, entries []byte) (id uint64)
	// ReadBacklog is followed by NoteBacklogRead.
	ReadBacklog(shard quorum.ShardID, id uint64)
	DeleteBacklog(id uint64)
}

type backlogSegment struct {
	id        uint64
	base      Position
	lastIndex uint64
	// The offsets count the bytes of the backlog since it was last empty.
	startOffset, endOffset int
	// entries is nil while they are only on disk.
	entries              []byte
	isWritten, isReading bool
}

type backlog []backlogSegment

// findSegmentAfter returns the index of the first segment with entries after the log index, or len(b).
func (b backlog) findSegmentAfter(index uint64) int {
	return sort.Search(len(b), func(candidate int) bool { return b[candidate].lastIndex > index })
}

func (b backlog) findSegment(id uint64) int {
	return slices.IndexFunc(b, func(segment backlogSegment) bool { return segment.id == id })
}

// getBacklogBase returns the index after which a leader can send every entry.
func (r *Replica) getBacklogBase() uint64 {
	if segments := r.backlog; len(segments) > 0 {
		return segments[0].base.Index
	}
	return r.log.base.Index
}

// countLagBytes returns the size of the entries after index, rounded up to whole segments of the backlog.
func (r *Replica) countLagBytes(index uint64) int {
	sizeBytes, segments := r.log.countBytesAfter(index), r.backlog
	if index < r.log.base.Index && len(segments) > 0 {
		sizeBytes += segments[len(segments)-1].endOffset - segments[segments.findSegmentAfter(index)].startOffset
	}
	return sizeBytes
}

// findPositionUpTo returns the last known position at or before index, or the base of the log if there is none.
func (r *Replica) findPositionUpTo(index uint64) Position {
	if segments := r.backlog; index < r.log.base.Index && index >= r.getBacklogBase() {
		return segments[segments.findSegmentAfter(index)].base
	}
	return r.log.getPosition(max(index, r.log.base.Index))
}

// findBacklogStart returns the index after which entries are worth keeping on disk, or math.MaxUint64.
func (r *Replica) findBacklogStart() uint64 {
	lowest := uint64(math.MaxUint64)
	if r.env.Backlogs == nil || r.IsHalted() || r.env.Node.GetHealth(r.env.Self).Limited {
		return lowest
	}
	keepEntries := func(after uint64, limitBytes int64) {
		if after >= r.getBacklogBase() && after <= r.log.last.Index && int64(r.countLagBytes(after)) <= limitBytes {
			lowest = min(lowest, after)
		}
	}
	dataBytes := r.application.EstimateDataBytes()
	copyLimitBytes := max(backlogStateFactor*dataBytes, backlogRetentionFactor*int64(r.env.RetainedLogBytes))
	for index := range r.members.peers {
		member := &r.members.peers[index]
		if member.notice.asksForEntries(r.env.Now) {
			keepEntries(max(member.notice.index, r.replicatedIndex), copyLimitBytes)
		}
		switch {
		case !r.IsLeader() || index == r.members.selfIndex:
		case member.stateCopyIndex != 0 && (member.state == sendingStateCopy || r.env.Now-member.repliedAt < backlogSilenceTimeout):
			keepEntries(member.getWindowStart(), copyLimitBytes)
		case r.getPolicy().Receivers.Has(index) && !member.window.isOverdue(r.env.Now):
			// A state copy is written and read back, so it costs about as much as a backlog of twice the state's size.
			keepEntries(member.getWindowStart(), 2*dataBytes)
		}
	}
	return lowest
}

// extendBacklog precedes the compaction of the log through index.
func (r *Replica) extendBacklog(index uint64) {
	for after := max(r.trimBacklog(), r.log.base.Index); after < index; {
		through := min(r.log.findIndexAtOffset(r.log.getEnd(after)+1+r.env.RetainedLogBytes/2), index)
		segment := backlogSegment{base: r.log.getPosition(after), lastIndex: through, entries: slices.Clone(r.log.getRange(after, through))}
		if segment.id = r.env.Backlogs.WriteBacklog(r.shard, segment.entries); segment.id == 0 {
			r.dropBacklogSegments(len(r.backlog))
			return
		}
		if count := len(r.backlog); count > 0 {
			segment.startOffset = r.backlog[count-1].endOffset
		}
		segment.endOffset = segment.startOffset + len(segment.entries)
		r.backlog, after = append(r.backlog, segment), through
	}
}

// trimBacklog frees the disk space and memory that no member needs, and returns findBacklogStart.
func (r *Replica) trimBacklog() (startIndex uint64) {
	startIndex = r.findBacklogStart()
	r.dropBacklogSegments(r.backlog.findSegmentAfter(startIndex))
	segments := r.backlog
	for index := range segments {
		if segment := &segments[index]; segment.isWritten && segment.entries != nil && !slices.ContainsFunc(r.members.peers, func(member peer) bool {
			return r.IsLeader() && member.nextIndex > segments[max(index-1, 0)].base.Index && member.nextIndex <= segment.lastIndex
		}) {
			segment.entries = nil
		}
	}
	return startIndex
}

// dropBacklogSegments leaves the deletion of an unwritten segment to NoteBacklogWrite.
func (r *Replica) dropBacklogSegments(count int) {
	for _, segment := range r.backlog[:count] {
		if segment.isWritten {
			r.env.Backlogs.DeleteBacklog(segment.id)
		}
	}
	r.backlog = slices.Delete(r.backlog, 0, count)
}

// sendBacklogSegment sends the rest of the segment with the member's next entry, unless that must first be read. It reads one segment ahead.
func (r *Replica) sendBacklogSegment(member *peer) (sent bool) {
	segments := r.backlog[r.backlog.findSegmentAfter(member.nextIndex-1):]
	for index := range min(len(segments), 2) {
		if segment := &segments[index]; segment.entries == nil && !segment.isReading {
			segment.isReading = true
			r.env.Backlogs.ReadBacklog(r.shard, segment.id)
		}
	}
	entries, previous := segments[0].entries, segments[0].base
	if entries == nil {
		return false
	}
	reader := codec.NewReader(entries)
	for previous.Index < member.nextIndex-1 {
		previous = Position{readEntry(&reader).term, previous.Index + 1}
	}
	member.nextIndex = segments[0].lastIndex + 1
	r.transmitAppend(member, previous, entries[len(entries)-reader.Len():], true)
	return true
}

// NoteBacklogWrite reports the end of a BacklogStore.WriteBacklog.
func (r *Replica) NoteBacklogWrite(id uint64, isWritten bool) {
	switch index := r.backlog.findSegment(id); {
	case index >= 0 && isWritten:
		r.backlog[index].isWritten = true
	default:
		r.env.Backlogs.DeleteBacklog(id)
		r.dropBacklogSegments(index + 1)
	}
}

// NoteBacklogRead passes the result of a BacklogStore.ReadBacklog, or nil after a failure.
func (r *Replica) NoteBacklogRead(id uint64, entries []byte) {
	index := r.backlog.findSegment(id)
	if index < 0 || entries == nil {
		r.dropBacklogSegments(index + 1)
		return
	}
	segment := &r.backlog[index]
	segment.entries, segment.isReading = entries, false
	for index := range r.members.peers {
		if member := &r.members.peers[index]; r.IsLeader() && index != r.members.selfIndex && member.nextIndex > segment.base.Index && member.nextIndex <= segment.lastIndex {
			r.sendCatchUp(member)
		}
	}
}
