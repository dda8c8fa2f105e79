package filesync

// A replica has two series of files, its outcomes and its history. They share the inventory, the copies and the
// messages. This file has all that differs between them, apart from how a file is built.

import (
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/historyfile"
	"bunting.example/wqkv/internal/core/outcome"
)

// historyMergeFactor scales Options.MergedFileBytes for history, whose files are compressed and take less memory to build.
const historyMergeFactor = 2

// series is the applied state of one kind of file.
type series interface {
	getTails() tails
	// isTailFull uses limitBytes in place of options.TailBytes.
	isTailFull(limitBytes int64, options *Options) bool
	isMergeStep(extent archive.Extent) bool
	// planMerge passes isUnavailable to the policy.
	planMerge(s *Shard, isUnavailable func(*archive.Descriptor) bool) (extent archive.Extent, ok bool)
	// prepareBuild reports false unless extent is that of the frozen tail or of a merge step.
	prepareBuild(extent archive.Extent) (plan buildPlan, ok bool)
}

// tails describes the records of a series that are in no file.
type tails struct {
	// nextNumber is the number that the tail gets when it is frozen.
	nextNumber uint64
	tailBytes  int64
	// frozenExtent and frozenBytes are zero unless hasFrozen.
	hasFrozen    bool
	frozenExtent archive.Extent
	frozenBytes  int64
}

func (s *State) getSeries(kind archive.Kind) series {
	if kind == archive.HistoryKind {
		return (*historySeries)(&s.History)
	}
	return (*outcomeSeries)(&s.ArchiveStatus)
}

func (s *State) getTails(kind archive.Kind) tails { return s.getSeries(kind).getTails() }

func (s *State) isFrozenOversized(kind archive.Kind) bool {
	return s.getTails(kind).frozenBytes > s.MaxFrozenBytes
}

// sumTailBytes omits the frozen tails.
func (s *State) sumTailBytes() int64 { return s.TailBytes + s.History.TailBytes }

func (s *State) sumFrozenBytes() int64 {
	return (*outcomeSeries)(&s.ArchiveStatus).getTails().frozenBytes + (*historySeries)(&s.History).getTails().frozenBytes
}

// needsFile reports whether an AddFile for extent would be accepted.
func (s *State) needsFile(extent archive.Extent) bool {
	return s.getSeries(extent.Kind).isMergeStep(extent) || s.getTails(extent.Kind).frozenExtent == extent
}

type outcomeSeries outcome.ArchiveStatus

func (o *outcomeSeries) getTails() tails {
	if o.Frozen == nil {
		return tails{nextNumber: o.Catalog.GetLastTail() + 1, tailBytes: o.TailBytes}
	}
	return tails{
		nextNumber: o.Frozen.Number + 1, tailBytes: o.TailBytes,
		hasFrozen: true, frozenExtent: o.Frozen.GetExtent(), frozenBytes: o.Frozen.CountBytes(),
	}
}

func (o *outcomeSeries) isTailFull(limitBytes int64, _ *Options) bool {
	return o.TailBytes >= limitBytes || o.IsFreezeDue
}

func (o *outcomeSeries) isMergeStep(extent archive.Extent) bool {
	_, ok := o.Catalog.PrepareMerge(extent)
	return ok
}

func (o *outcomeSeries) planMerge(s *Shard, isUnavailable func(*archive.Descriptor) bool) (extent archive.Extent, ok bool) {
	policy := archive.MergePolicy{
		MaxYoungFilterBytes: max(s.GetFilterShareBytes()/2, 1),
		TierRunCount:        s.node.options.TierRunCount,
		FileBytes:           s.node.options.MergedFileBytes,
		IsUnavailable:       isUnavailable,
	}
	return policy.PlanMerge(&o.Catalog)
}

// HistoryStatus is to a replica's history what outcome.ArchiveStatus is to its outcomes.
type HistoryStatus struct {
	Catalog historyfile.Catalog
	// Frozen is nil unless a tail waits for its file.
	Frozen    *history.FrozenTail
	TailBytes int64
}

type historySeries HistoryStatus

func (h *historySeries) getTails() tails {
	if h.Frozen == nil {
		return tails{nextNumber: h.Catalog.GetLastTail() + 1, tailBytes: h.TailBytes}
	}
	return tails{
		nextNumber: h.Frozen.Number + 1, tailBytes: h.TailBytes,
		hasFrozen: true, frozenExtent: h.Frozen.GetExtent(), frozenBytes: h.Frozen.CountBytes(),
	}
}

func (h *historySeries) isTailFull(limitBytes int64, options *Options) bool {
	return h.TailBytes >= options.HistoryTailFactor*limitBytes
}

func (h *historySeries) isMergeStep(extent archive.Extent) bool {
	_, ok := h.Catalog.PrepareMerge(extent)
	return ok
}

func (h *historySeries) planMerge(s *Shard, isUnavailable func(*archive.Descriptor) bool) (extent archive.Extent, ok bool) {
	options := &s.node.options
	policy := historyfile.MergePolicy{
		TierFileCount: options.TierRunCount,
		RecordBytes:   historyMergeFactor * options.MergedFileBytes,
		IsUnavailable: isUnavailable,
	}
	return policy.PlanMerge(&h.Catalog)
}
