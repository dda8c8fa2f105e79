package outcome

// Clocks that are far ahead raise the request horizon beyond the true time. So the store remembers the ranges
// below the horizon in which it has dropped no outcome, and still accepts their request IDs.
//
// Invariant: a timestamp that is expired stays expired, and that of every dropped outcome is.

import (
	"cmp"
	"encoding/binary"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
)

// These are part of the state machine: replicas with other values would diverge.
const (
	minHorizonGapMs = 60_000
	maxHorizonGaps  = 16
)

// requestHorizon is a set of expired timestamps of request IDs. It only grows.
type requestHorizon struct {
	// horizonMs is the lowest timestamp that is accepted outside horizonGaps.
	horizonMs int64
	// horizonGaps is in ascending order. It is replaced and never modified, so views share it.
	horizonGaps []horizonGap
}

// horizonGap is the range [startMs, endMs).
type horizonGap struct{ startMs, endMs int64 }

func (g horizonGap) contains(unixMs int64) bool { return g.startMs <= unixMs && unixMs < g.endMs }

// computeRelativeDistance returns the distance of g from unixMs, in widths of g.
func (g horizonGap) computeRelativeDistance(unixMs int64) int64 {
	return max(g.startMs-unixMs, unixMs-g.endMs) / (g.endMs - g.startMs)
}

func (g horizonGap) appendTo(dst []byte) []byte {
	return binary.AppendVarint(binary.AppendVarint(dst, g.startMs), g.endMs)
}

func (h *requestHorizon) readHorizonGaps(fields *codec.Reader) {
	for fields.Len() > 0 {
		gap := horizonGap{fields.Varint(), fields.Varint()}
		if gap.startMs < 0 || gap.startMs >= gap.endMs || gap.endMs > h.horizonMs || len(h.horizonGaps) == maxHorizonGaps {
			fields.Fail()
			return
		}
		h.horizonGaps = append(h.horizonGaps, gap)
	}
}

// IsTimestampExpired reports that the outcome of a request ID with the timestamp RequestMs may have been dropped.
func (h *requestHorizon) IsTimestampExpired(requestMs int64) bool {
	return requestMs < h.horizonMs && !slices.ContainsFunc(h.horizonGaps, func(gap horizonGap) bool { return gap.contains(requestMs) })
}

// ExpireOutcomes drops the buckets below limitMs. Without keepsGaps it expires every timestamp below the horizon.
func (s *State) ExpireOutcomes(limitMs int64, keepsGaps bool) {
	if !keepsGaps {
		s.horizonMs, s.horizonGaps = max(s.horizonMs, limitMs), nil
		s.requests.dropExpiredBuckets(s.horizonMs)
		return
	}
	for _, dropped := range s.requests.buckets[:s.requests.countExpiredBuckets(limitMs)] {
		s.expireBucket(dropped.number, limitMs, minHorizonGapMs)
	}
	s.requests.dropExpiredBuckets(limitMs)
}

// FenceRequestIDs expires every timestamp below limitMs. The gaps above it remain, which a repeated restore relies on.
func (s *State) FenceRequestIDs(limitMs int64) {
	s.expireRange(0, limitMs, limitMs, 1)
	s.requests.dropExpiredBuckets(limitMs)
}

func (h *requestHorizon) expireBucket(number, limitMs, minGapMs int64) {
	h.expireRange(number*bucketWidthMs, (number+1)*bucketWidthMs, limitMs, minGapMs)
}

// merge expires at least what other does.
func (h *requestHorizon) merge(other requestHorizon, limitMs int64) {
	var startMs int64
	for _, gap := range append(slices.Clip(other.horizonGaps), horizonGap{other.horizonMs, other.horizonMs}) {
		if startMs < gap.startMs {
			h.expireRange(startMs, gap.startMs, limitMs, 1)
		}
		startMs = gap.endMs
	}
}

// expireRange expires at least [startMs, endMs), and closes the gaps below it that are narrower than minGapMs.
// Of too many gaps, it closes the one that is least likely to contain limitMs.
func (h *requestHorizon) expireRange(startMs, endMs, limitMs, minGapMs int64) {
	var gaps []horizonGap
	for _, gap := range append(slices.Clip(h.horizonGaps), horizonGap{h.horizonMs, startMs}) {
		if below := (horizonGap{gap.startMs, min(gap.endMs, startMs)}); below.endMs-below.startMs >= minGapMs {
			gaps = append(gaps, below)
		}
		if above := (horizonGap{max(gap.startMs, endMs), gap.endMs}); above.startMs < above.endMs {
			gaps = append(gaps, above)
		}
	}
	if len(gaps) > maxHorizonGaps {
		// Corrected clocks return into the gap of their jump only while they are less than its width beyond it.
		closed := slices.MaxFunc(gaps, func(a, b horizonGap) int {
			return cmp.Compare(a.computeRelativeDistance(limitMs), b.computeRelativeDistance(limitMs))
		})
		gaps = slices.DeleteFunc(gaps, func(gap horizonGap) bool { return gap == closed })
	}
	h.horizonMs, h.horizonGaps = max(h.horizonMs, endMs), gaps
}
