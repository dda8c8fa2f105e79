package main

import (
	"fmt"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/loadgen"
)

const bucketsPerSecond = 10

var refusalName = command.StatusExhausted.String()

// outcomeCounts describes the operations that started in an interval, and the successes that completed in it.
type outcomeCounts struct {
	successMicros, refusalMicros    *hdrhistogram.Histogram
	otherFailures                   map[string]int64
	completedCount, completedWrites int64
	// contendedCount of the failures used up their timeout with the workload's conflicts, and timeoutCount otherwise.
	// lateRefusalCount of both have the status of a refusal.
	timeoutCount, lateRefusalCount, contendedCount int64
}

func newOutcomeCounts() *outcomeCounts {
	maxMicros := time.Minute.Microseconds()
	return &outcomeCounts{successMicros: hdrhistogram.New(1, maxMicros, 2), refusalMicros: hdrhistogram.New(1, maxMicros, 2), otherFailures: map[string]int64{}}
}

func (c *outcomeCounts) countOtherFailures() (count int64) {
	for _, failureCount := range c.otherFailures {
		count += failureCount
	}
	return count
}

func (c *outcomeCounts) countFailures() int64 {
	return c.refusalMicros.TotalCount() + c.countOtherFailures()
}

func (c *outcomeCounts) countUncontendedFailures() int64 { return c.countFailures() - c.contendedCount }

func (c *outcomeCounts) countOffered() int64 { return c.successMicros.TotalCount() + c.countFailures() }

func getPercentileMs(micros *hdrhistogram.Histogram, percentile float64) float64 {
	return float64(micros.ValueAtPercentile(percentile)) / 1000
}

// outcomeLog is one client's outcomes. Unlike a generator's timeline, it times refusals, and resolves tenths of a second.
type outcomeLog struct {
	mutex   sync.Mutex
	buckets []*outcomeCounts
}

func (l *outcomeLog) findBucket(sinceOrigin time.Duration) *outcomeCounts {
	index := int(sinceOrigin * bucketsPerSecond / time.Second)
	for len(l.buckets) <= index {
		l.buckets = append(l.buckets, newOutcomeCounts())
	}
	return l.buckets[index]
}

func (l *outcomeLog) recordOutcome(outcome loadgen.Outcome) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if outcome.Failure == "" && outcome.Completed >= 0 {
		bucket := l.findBucket(outcome.Completed)
		if bucket.completedCount++; outcome.IsWrite {
			bucket.completedWrites++
		}
	}
	if outcome.Started < 0 || outcome.Failure == loadgen.FailureOverflow {
		return
	}
	bucket, micros := l.findBucket(outcome.Started), min(outcome.Completed-outcome.Started, time.Minute).Microseconds()
	if outcome.IsContended {
		bucket.contendedCount++
	} else if outcome.IsTimedOut {
		bucket.timeoutCount++
	}
	if outcome.IsTimedOut && outcome.Failure == refusalName {
		bucket.lateRefusalCount++
	}
	switch outcome.Failure {
	case "":
		_ = bucket.successMicros.RecordValue(micros)
	case refusalName:
		_ = bucket.refusalMicros.RecordValue(micros)
	default:
		bucket.otherFailures[outcome.Failure]++
	}
}

// sumOutcomes describes an interval of finished logs, in seconds.
func sumOutcomes(logs []*outcomeLog, fromSecond, toSecond float64) *outcomeCounts {
	sum := newOutcomeCounts()
	for _, log := range logs {
		for index := int(fromSecond*bucketsPerSecond + 0.5); index < min(int(toSecond*bucketsPerSecond+0.5), len(log.buckets)); index++ {
			bucket := log.buckets[index]
			sum.successMicros.Merge(bucket.successMicros)
			sum.refusalMicros.Merge(bucket.refusalMicros)
			for cause, count := range bucket.otherFailures {
				sum.otherFailures[cause] += count
			}
			sum.contendedCount += bucket.contendedCount
			sum.timeoutCount += bucket.timeoutCount
			sum.lateRefusalCount += bucket.lateRefusalCount
			sum.completedCount += bucket.completedCount
			sum.completedWrites += bucket.completedWrites
		}
	}
	return sum
}

// formatLatency returns p50 and p99 of the successes.
func (c *outcomeCounts) formatLatency() string {
	return fmt.Sprintf("%.1f/%.1f ms", getPercentileMs(c.successMicros, 50), getPercentileMs(c.successMicros, 99))
}
