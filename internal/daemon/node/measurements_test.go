package node

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

func TestHistogramBoundsAreInclusive(t *testing.T) {
	for duration, expectedIndex := range map[time.Duration]int{
		0: 0, FirstBucketBound: 0, FirstBucketBound + 1: 1, time.Millisecond: 3, time.Millisecond + 1: 4,
		8192 * time.Millisecond: BoundedBucketCount - 1, time.Hour: BoundedBucketCount,
	} {
		var histogram Histogram
		if histogram.observe(duration); histogram.Buckets[expectedIndex] != 1 {
			t.Errorf("%v gave buckets %v, expected a count at index %d", duration, histogram.Buckets, expectedIndex)
		}
	}
}

func BenchmarkRecordRequest(b *testing.B) {
	var measurements Measurements
	for index := 0; b.Loop(); index++ {
		measurements.recordRequest(command.Get+command.Kind(index&3), command.StatusOK, time.Duration(index&0xffffff))
	}
}
