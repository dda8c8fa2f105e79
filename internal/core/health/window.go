package health

import "time"

// minimumWindow is the minimum of recent latency samples. Scheduling noise only
// adds latency, so the minimum rises only when every sample is slow. Buckets
// advance on samples, so a gap does not leave one outlier as the whole window.
type minimumWindow struct {
	// buckets[0] is the newest. Zero marks an empty bucket.
	buckets   [4]time.Duration
	bucketEnd time.Duration
}

// addSample records sample, which must be positive.
func (w *minimumWindow) addSample(sample, now time.Duration) {
	if now >= w.bucketEnd {
		copy(w.buckets[1:], w.buckets[:])
		w.buckets[0], w.bucketEnd = sample, now+bucketDuration
	}
	w.buckets[0] = min(w.buckets[0], sample)
}

// getMinimum returns zero if there are no samples.
func (w *minimumWindow) getMinimum() time.Duration {
	var minimum time.Duration
	for _, bucket := range w.buckets {
		minimum = pickLowerKnown(minimum, bucket)
	}
	return minimum
}

// pickLowerKnown returns the lower of two latencies, where zero means unknown.
func pickLowerKnown(first, second time.Duration) time.Duration {
	if first == 0 || second != 0 && second < first {
		return second
	}
	return first
}

// updateAverage returns an exponentially weighted average after sample.
func updateAverage(average, sample time.Duration) time.Duration {
	if average == 0 {
		return sample
	}
	return average + (sample-average)/4
}
