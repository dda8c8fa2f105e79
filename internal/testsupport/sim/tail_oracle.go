package sim

import (
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
)

// maxUnappliedRecordBytes covers the records of the entries that a leader admits before it sees a full tail.
const maxUnappliedRecordBytes = 8 << 10

// checkTailBounds precedes the application of request. A frozen tail must fit a file, and
// the tails of either series must stay within two tails with their reserves.
func (o *shardOracle) checkTailBounds(request *command.Command) {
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
	maxTailBytes := c.options.MaxTailBytes
	for kind := range archive.KindCount {
		if totalBytes[kind] > 2*(2*maxTailBytes+maxUnappliedRecordBytes) {
			failf("shard %d has %d bytes in the tails of kind %d, and MaxTailBytes is %d", o.id, totalBytes[kind], kind, maxTailBytes)
		}
		if request.Kind == command.AddFile && request.GetAddFile().File.Extent == frozenExtents[kind] && frozenBytes[kind] > 2*maxTailBytes {
			failf("shard %d makes one file of a frozen tail of %d bytes, and MaxTailBytes is %d", o.id, frozenBytes[kind], maxTailBytes)
		}
	}
}
