package sim

import (
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
)

const (
	// maxUnappliedRecordBytes covers the records of the entries that a leader admits before it sees a full tail,
	// if those are at most maxUnappliedCount.
	maxUnappliedRecordBytes = 8 << 10
	maxUnappliedCount       = 256
)

// tailHistory measures the outcomes of bursts. A leader judges a write by its applied tail, and after
// an outage it can append about twice its limit on pending requests before its first commit.
type tailHistory struct {
	// burstBytes is what the entries of bursts have added to the tails of outcomes, less all that has left the tails since.
	burstBytes int64
	// lastOutcomeBytes is the size of those tails before the last entry, which was of a burst if wasBurst.
	lastOutcomeBytes int64
	wasBurst         bool
}

// noteOutcomeBytes takes the size of the tails of outcomes before the application of next.
func (h *tailHistory) noteOutcomeBytes(outcomeBytes int64, next *logEntry) {
	addedBytes := outcomeBytes - h.lastOutcomeBytes
	if h.wasBurst || addedBytes < 0 {
		h.burstBytes = max(h.burstBytes+addedBytes, 0)
	}
	h.lastOutcomeBytes = outcomeBytes
	h.wasBurst = next.isOfBurst
}

// isInBurst reports that a leader may now append after parent an entry that maxUnappliedRecordBytes does not cover.
// The committed tail must still have room, and the backlog must be within the leader's own bound.
func (o *shardOracle) isInBurst(parent *logEntry) bool {
	options := &o.cluster.options
	uncommittedCount := int(parent.position.Index) - len(o.committed)
	return uncommittedCount > maxUnappliedCount && uncommittedCount/2 <= options.MaxPendingRequests &&
		o.store.GetOutcomes().GetTailBytes() <= options.MaxTailBytes
}

// checkTailBounds precedes the application of request. A frozen tail must fit a file, and
// the tails of either series must stay within two tails with their reserves.
func (o *shardOracle) checkTailBounds(request *command.Command, entry *logEntry) {
	c := o.cluster
	if c.protocolVersion != 0 { // a task from before the raise may have any size
		return
	}
	var frozenBytes, totalBytes [archive.KindCount]int64
	var frozenExtents [archive.KindCount]archive.Extent
	if frozen := o.store.GetOutcomes().GetFrozenTail(); frozen != nil {
		frozenBytes[archive.OutcomeKind] = frozen.CountBytes()
		frozenExtents[archive.OutcomeKind] = frozen.GetExtent()
	}
	if frozen := o.store.GetHistory().GetFrozenTail(); frozen != nil {
		frozenBytes[archive.HistoryKind] = frozen.CountBytes()
		frozenExtents[archive.HistoryKind] = frozen.GetExtent()
	}
	totalBytes[archive.OutcomeKind] = frozenBytes[archive.OutcomeKind] + o.store.GetOutcomes().GetTailBytes()
	totalBytes[archive.HistoryKind] = o.store.GetHistory().CountDataBytes()
	o.noteOutcomeBytes(totalBytes[archive.OutcomeKind], entry)
	totalBytes[archive.OutcomeKind] -= o.burstBytes
	maxTailBytes := c.options.MaxTailBytes
	for kind := range archive.KindCount {
		if totalBytes[kind] > 2*(2*maxTailBytes+maxUnappliedRecordBytes) {
			failf("shard %d has %d bytes in the tails of kind %d apart from bursts, and MaxTailBytes is %d", o.id, totalBytes[kind], kind, maxTailBytes)
		}
		if request.Kind == command.AddFile && request.GetAddFile().File.Extent == frozenExtents[kind] && frozenBytes[kind] > 2*maxTailBytes {
			failf("shard %d makes one file of a frozen tail of %d bytes, and MaxTailBytes is %d", o.id, frozenBytes[kind], maxTailBytes)
		}
	}
}
