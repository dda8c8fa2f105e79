package admission

// Even the smallest ByteWindow can saturate a disk or the CPUs, and which rate is harmless depends on the machine.
// So beside small writes, large ones start at intervals that follow the latency of the small ones.
// journal/k336-large-write-pacing.md has the measurements.

import (
	"math"
	"time"
)

const (
	// Large writes are paced within pacingPeriod of a small write. pacingCredit covers the delay of a wake-up.
	pacingPeriod = 200 * time.Millisecond
	pacingCredit = 2 * time.Millisecond
	// The lowest rate is minPacedBytesPerSecond, and twice that for writes of doubleRateBytes, which ordinary loads have too.
	minPacedBytesPerSecond = 1 << 20
	doubleRateBytes        = 2 << 10
	// maxPacedBytes is the largest value of a key. A cluster map can be far larger.
	maxPacedBytes = 64 << 10
	// The rate is the lowest one, doubled up to maxDoublingCount times. It doubles once a second, and starts at initialDoublingCount after a pause.
	maxDoublingCount     = 6
	initialDoublingCount = 2
	// One stall, which may have another cause, halves it at most maxHalvingCount times.
	maxHalvingCount = 3
	// A small write is delayed by the part of its latency above delayFactor times the usual one. Writes that arrive
	// during such a time are delayed too, so halving the rate for each halvingDelay leaves 1 in 200 delayed.
	delayFactor  = 2
	halvingDelay = 5 * time.Millisecond
	// The usual latency is the one that usualExcessShare of the small writes exceed. Each of those raises it by usualLatencyStep.
	usualExcessShare = 0.1
	usualLatencyStep = 0.05
	// Large writes can cause delays for largeWriteEffectDuration, through checkpoints and the other leaders' writes.
	largeWriteEffectDuration = 2 * time.Second
	// A delay that outlasts slowRateTimeout below twice the lowest rate has another cause, and counts as usual.
	slowRateTimeout = 5 * time.Second
)

// WritePacer spaces large writes. The zero WritePacer is ready for use.
type WritePacer struct {
	doublingCount float64
	// aloneLatency has only the samples without large writes or at the lowest rate, and recentLatency has all.
	// The latter replaces it once a load has ended that had raised it.
	aloneLatency, recentLatency latencyQuantile
	// No large write starts before nextStartAt.
	smallWritesUntil, lastStartAt, nextStartAt time.Duration
	// slowSince is the time since which large writes have had less than twice the lowest rate.
	slowSince time.Duration
}

// latencyQuantile estimates the usual latency, from a positive first value.
type latencyQuantile time.Duration

func (q *latencyQuantile) addSample(latency time.Duration) {
	if latency > time.Duration(*q) {
		*q += latencyQuantile(float64(*q) * usualLatencyStep)
	} else {
		*q -= latencyQuantile(float64(*q) * usualLatencyStep * usualExcessShare)
	}
}

// NoteSmallWrite records the start of a write that is not paced, and that the paced ones may delay.
func (p *WritePacer) NoteSmallWrite(now time.Duration) {
	if now >= p.smallWritesUntil {
		p.slowSince = now
	}
	p.smallWritesUntil = now + pacingPeriod
}

// AddSmallWriteLatency takes the latency of a committed small write. Samples must not overlap in time.
func (p *WritePacer) AddSmallWriteLatency(latency, now time.Duration) {
	hasLargeWrites := p.hasLargeWrites(now)
	if !hasLargeWrites || p.doublingCount >= 1 {
		p.slowSince = now
	}
	if p.aloneLatency == 0 {
		p.aloneLatency = latencyQuantile(lateMargin)
		p.recentLatency = p.aloneLatency
	}
	if !hasLargeWrites || now-p.slowSince > slowRateTimeout {
		p.aloneLatency.addSample(latency)
	}
	p.recentLatency.addSample(latency)
	delay := latency - delayFactor*time.Duration(min(p.aloneLatency, p.recentLatency))
	if hasLargeWrites && delay > 0 {
		p.doublingCount = max(p.doublingCount-min(float64(delay)/float64(halvingDelay), maxHalvingCount), 0)
	}
}

// NoteLongWait reports a large write that has waited for so long that later ones would be refused. That is worse than the delay of small writes.
func (p *WritePacer) NoteLongWait() { p.doublingCount = max(p.doublingCount, initialDoublingCount) }

// GetStartTime returns when the next large write may start.
func (p *WritePacer) GetStartTime() time.Duration { return p.nextStartAt }

// StartWrite counts a large write.
func (p *WritePacer) StartWrite(sizeBytes int, now time.Duration) {
	if !p.hasLargeWrites(now) {
		p.doublingCount = max(p.doublingCount, initialDoublingCount)
	}
	elapsed := min(now-p.lastStartAt, pacingPeriod)
	p.lastStartAt = now
	if now < p.smallWritesUntil {
		p.doublingCount = min(p.doublingCount+elapsed.Seconds(), maxDoublingCount)
		p.nextStartAt = max(p.nextStartAt, now-pacingCredit) + time.Duration(float64(computePacedInterval(sizeBytes))/math.Exp2(p.doublingCount))
	}
}

// computePacedInterval returns the interval at the lowest rate.
func computePacedInterval(sizeBytes int) time.Duration {
	sizeBytes = min(sizeBytes, maxPacedBytes)
	return time.Duration(sizeBytes) * time.Second / minPacedBytesPerSecond * time.Duration(sizeBytes) / time.Duration(sizeBytes+doubleRateBytes)
}

func (p *WritePacer) hasLargeWrites(now time.Duration) bool {
	return p.lastStartAt != 0 && now-p.lastStartAt < largeWriteEffectDuration
}
