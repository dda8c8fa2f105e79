package engine

import (
	"slices"
	"time"
)

const (
	// clockToleranceMs is the difference up to which two clocks agree.
	clockToleranceMs   = 60_000
	maxClockReadingAge = 2 * time.Second
)

// clusterClock is the median of the wall clocks of this node and its peers. The
// request horizon never falls, so a minority of wrong clocks must not raise it.
type clusterClock struct {
	// offsetMs converts the monotonic time. It is valid if isAgreed.
	offsetMs int64
	isAgreed bool
}

func (e *Engine) updateClock() {
	offsets := append(e.scratch.clocks[:0], e.now.UnixMs-e.now.Monotonic.Milliseconds())
	for _, known := range e.peerList {
		// An unreachable peer's last reading would outvote clocks that were corrected since.
		if known.receivedAt != 0 && e.now.Monotonic-known.receivedAt <= maxClockReadingAge {
			offsets = append(offsets, known.unixMs-known.receivedAt.Milliseconds())
		}
	}
	slices.Sort(offsets)
	median, agreeingCount := offsets[(len(offsets)-1)/2], 0
	for _, offset := range offsets {
		if max(offset-median, median-offset) <= clockToleranceMs {
			agreeingCount++
		}
	}
	e.clock = clusterClock{offsetMs: median, isAgreed: agreeingCount >= 3 && 2*agreeingCount > len(e.peerList)+1}
	e.scratch.clocks = offsets
}

func (e *Engine) getClusterTimeMs() int64 { return e.now.Monotonic.Milliseconds() + e.clock.offsetMs }

func (e *Engine) expireOutcomes() {
	if e.clock.isAgreed && e.clusterMap != nil {
		horizonMs := e.getClusterTimeMs() - e.clusterMap.RequestRetention.Milliseconds()
		for _, hosted := range e.shardList {
			hosted.ExpireOutcomes(horizonMs)
		}
	}
}
