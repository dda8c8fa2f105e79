package hotkeys

import (
	"cmp"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// maxListedCount keys leave room for every one that has 1% of the requests.
	maxListedCount = 128
	// minSampleCount keeps out the keys of an even load, of which one heavy sample would claim hundreds of requests.
	minSampleCount = 4
)

// Window is the recent samples of a Tracker.
type Window struct {
	duration time.Duration
	periods  [periodCount]period
}

// Rate is the estimate for a key, or for a whole shard if Key is empty.
type Rate struct {
	Key   string
	Shard quorum.ShardID
	// PerSecond is indexed by Class.
	PerSecond [classCount]float64
}

func (r Rate) sumClasses() float64 {
	return r.PerSecond[Read] + r.PerSecond[Write] + r.PerSecond[Refusal]
}

// ListBusiest returns the busiest keys and shards, each with the busiest first.
func (w Window) ListBusiest() (keys, shards []Rate) {
	keys = w.estimateRates(func(sample Sample) (string, bool) { return sample.Key, sample.Key != "" })
	shards = w.estimateRates(func(Sample) (string, bool) { return "", true })
	return keys, shards
}

// estimateRates groups the samples by their shard and the result of getKey.
func (w Window) estimateRates(getKey func(Sample) (key string, isCounted bool)) (rates []Rate) {
	type subject struct {
		key   string
		shard quorum.ShardID
	}
	type total struct {
		sampleCount int
		perSecond   [classCount]float64
	}
	totals := map[subject]*total{}
	isExact := true
	for _, period := range w.periods {
		for _, sample := range period.samples {
			key, isCounted := getKey(sample)
			if !isCounted {
				continue
			}
			sum := totals[subject{key, sample.Shard}]
			if sum == nil {
				sum = &total{}
				totals[subject{key, sample.Shard}] = sum
			}
			sum.sampleCount++
			sum.perSecond[sample.Class] += float64(sample.Weight) / w.duration.Seconds()
			isExact = isExact && sample.Weight == 1
		}
	}
	for counted, sum := range totals {
		if isExact || sum.sampleCount >= minSampleCount {
			rates = append(rates, Rate{counted.key, counted.shard, sum.perSecond})
		}
	}
	slices.SortFunc(rates, func(a, b Rate) int {
		return cmp.Or(cmp.Compare(b.sumClasses(), a.sumClasses()), cmp.Compare(a.Key, b.Key), cmp.Compare(a.Shard, b.Shard))
	})
	return rates[:min(len(rates), maxListedCount)]
}
