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

func (s *State) readHorizonGaps(fields *codec.Reader) {
	for fields.Len() > 0 {
		gap := horizonGap{fields.Varint(), fields.Varint()}
		if gap.startMs < 0 || gap.startMs >= gap.endMs || gap.endMs > s.horizonMs || len(s.horizonGaps) == maxHorizonGaps {
			fields.Fail()
			return
		}
		s.horizonGaps = append(s.horizonGaps, gap)
	}
}

// IsTimestampExpired reports that the outcome of a request ID with the timestamp RequestMs may have been dropped.
func (s *State) IsTimestampExpired(requestMs int64) bool {
	return requestMs < s.horizonMs && !slices.ContainsFunc(s.horizonGaps, func(gap horizonGap) bool { return gap.contains(requestMs) })
}

// ExpireOutcomes drops the buckets below limitMs. Without keepsGaps it expires every timestamp below the horizon.
func (s *State) ExpireOutcomes(limitMs int64, keepsGaps bool) {
	if !keepsGaps {
		s.horizonMs, s.horizonGaps = max(s.horizonMs, limitMs), nil
		s.requests.dropExpiredBuckets(s.horizonMs)
		return
	}
	for _, dropped := range s.requests.buckets[:s.requests.countExpiredBuckets(limitMs)] {
		s.expireRange(dropped.number*bucketWidthMs, (dropped.number+1)*bucketWidthMs, limitMs)
	}
	s.requests.dropExpiredBuckets(limitMs)
}

// expireRange expires at least [startMs, endMs). It replaces horizonGaps, which views share.
func (s *State) expireRange(startMs, endMs, limitMs int64) {
	var gaps []horizonGap
	for _, gap := range append(slices.Clip(s.horizonGaps), horizonGap{s.horizonMs, startMs}) {
		if below := (horizonGap{gap.startMs, min(gap.endMs, startMs)}); below.endMs-below.startMs >= minHorizonGapMs {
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
	s.horizonMs, s.horizonGaps = max(s.horizonMs, endMs), gaps
}
