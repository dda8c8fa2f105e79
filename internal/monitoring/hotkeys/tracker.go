// Package hotkeys estimates the request rates of a node's busiest keys and shards from a sample. It does no I/O.
//
// Each period starts by sampling every request, and halves the probability after every levelSampleCount samples.
// A sample stands for as many requests as its probability implies, so the estimate needs no forecast of the load:
// it is exact for a light one, and the work grows with the logarithm of a heavy one.
package hotkeys

import (
	"math/rand/v2"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

const (
	levelSampleCount = 256
	// periodCount periods, the open one included, are the window.
	periodCount = 5
)

// Class says how a request ended.
type Class uint8

// A rejected condition is a Write, and a missing key a Read.
const (
	Read Class = iota
	Write
	Refusal
	classCount
)

// Sample is one request.
type Sample struct {
	// Key is empty if the request names only a shard.
	Key   string
	Shard quorum.ShardID
	Class Class
	// Weight is the number of requests that the sample stands for.
	Weight uint32
}

type period struct {
	start time.Duration
	// samples is only appended to, so a Window can share it.
	samples []Sample
}

// Tracker belongs to one goroutine. The zero value's first period starts at time 0.
type Tracker struct {
	// skipCount requests pass before the next sample.
	skipCount uint32
	// drawnCount counts the samples of the open period, also those that have no result yet.
	drawnCount uint32
	// periods ends with the open one.
	periods [periodCount]period
}

// Skip counts a request, and reports that it is not sampled. Otherwise the caller calls DrawWeight.
func (t *Tracker) Skip() bool {
	if t.skipCount == 0 {
		return false
	}
	t.skipCount--
	return true
}

// DrawWeight returns the weight of the request that Skip has selected, and selects the next.
func (t *Tracker) DrawWeight() uint32 {
	weight := t.getInterval()
	t.drawnCount++
	// A fixed distance would miss a key that recurs with the same period.
	t.skipCount = rand.Uint32N(2*t.getInterval() - 1)
	return weight
}

// getInterval returns the mean distance between samples. It cannot overflow: that would take 2^39 requests in one period.
func (t *Tracker) getInterval() uint32 { return 1 << (t.drawnCount / levelSampleCount) }

// Record adds a sample whose result is known.
func (t *Tracker) Record(sample Sample) {
	open := &t.periods[periodCount-1]
	open.samples = append(open.samples, sample)
}

// StartPeriod drops the oldest period. A call each second keeps the window between 4 and 5 s.
func (t *Tracker) StartPeriod(now time.Duration) {
	copy(t.periods[:], t.periods[1:])
	t.periods[periodCount-1] = period{start: now, samples: make([]Sample, 0, t.drawnCount+t.drawnCount/8)}
	t.skipCount = 0
	t.drawnCount = 0
}

// GetWindow returns the samples, which another goroutine may summarize.
func (t *Tracker) GetWindow(now time.Duration) Window {
	return Window{duration: now - t.periods[0].start, periods: t.periods}
}
