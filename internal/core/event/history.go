package event

import (
	"cmp"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// Window is how long a summary accepts equal events. A fault moves hundreds of shards within it.
	Window = 2 * time.Second
	// maxSummariesPerKind is a limit per kind, so that flapping verdicts cannot evict a disk rollback.
	maxSummariesPerKind = 64
)

// History is the bounded record of one node's events. The zero value is ready, and it is not safe for concurrent use.
type History struct {
	now       time.Duration
	nowUnixMs int64
	// records contains each kind's summaries, oldest first.
	records      [kindCount][]record
	nextSequence uint64
	// droppedCount counts the events that were evicted before TakeClosed returned them.
	droppedCount int
}

type record struct {
	Summary
	// sequence orders records across kinds; the wall clock can step backward.
	sequence uint64
	closesAt time.Duration
	isTaken  bool
}

// SetTime sets the monotonic and the wall clock time of the following calls.
func (h *History) SetTime(now time.Duration, unixMs int64) { h.now, h.nowUnixMs = now, unixMs }

// RecordNodeEvent records an event that concerns no single shard. Such events are
// changes of state, whose order matters, so they are never summarized.
func (h *History) RecordNodeEvent(event Event) { h.appendRecord(event, h.now).Count = 1 }

// RecordShardEvent records an event of one shard.
func (h *History) RecordShardEvent(shard quorum.ShardID, event Event) {
	target := h.findOpenRecord(event)
	if target == nil {
		target = h.appendRecord(event, h.now+Window)
	}
	target.Count++
	target.LastUnixMs = h.nowUnixMs
	if len(target.Shards) < MaxListedShards && !slices.Contains(target.Shards, shard) {
		target.Shards = append(target.Shards, shard)
	}
}

func (h *History) findOpenRecord(event Event) *record {
	records := h.records[event.Kind]
	for index := range records {
		if candidate := &records[index]; !candidate.isTaken && h.now < candidate.closesAt && candidate.Event == event {
			return candidate
		}
	}
	return nil
}

func (h *History) appendRecord(event Event, closesAt time.Duration) *record {
	records := h.records[event.Kind]
	if len(records) == maxSummariesPerKind {
		if !records[0].isTaken {
			h.droppedCount += records[0].Count
		}
		records = slices.Delete(records, 0, 1)
	}
	h.nextSequence++
	records = append(records, record{
		Summary: Summary{Event: event, FirstUnixMs: h.nowUnixMs, LastUnixMs: h.nowUnixMs}, sequence: h.nextSequence, closesAt: closesAt,
	})
	h.records[event.Kind] = records
	return &records[len(records)-1]
}

// List returns a copy of the newest limitPerKind summaries of each kind, open ones included, oldest first.
func (h *History) List(limitPerKind int) []Summary {
	return h.copySummaries(limitPerKind, func(*record) bool { return true })
}

// TakeClosed returns, oldest first and once, the summaries whose window has ended, or all that remain if isFinal.
// droppedCount is the number of events that were evicted untaken since the last call.
func (h *History) TakeClosed(isFinal bool) (summaries []Summary, droppedCount int) {
	droppedCount, h.droppedCount = h.droppedCount, 0
	return h.copySummaries(maxSummariesPerKind, func(candidate *record) bool {
		if candidate.isTaken || h.now < candidate.closesAt && !isFinal {
			return false
		}
		candidate.isTaken = true
		return true
	}), droppedCount
}

func (h *History) copySummaries(limitPerKind int, selectRecord func(*record) bool) []Summary {
	var selected []*record
	for _, records := range h.records {
		for index := max(len(records)-limitPerKind, 0); index < len(records); index++ {
			if selectRecord(&records[index]) {
				selected = append(selected, &records[index])
			}
		}
	}
	slices.SortFunc(selected, func(a, b *record) int { return cmp.Compare(a.sequence, b.sequence) })
	summaries := make([]Summary, len(selected))
	for index, source := range selected {
		summaries[index] = source.Summary
		summaries[index].Shards = slices.Clone(source.Shards)
	}
	return summaries
}
