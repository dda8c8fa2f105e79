package loadgen

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sys/cpu"
)

// latencyClass selects a histogram. Its numeric values are part of the result file format.
type latencyClass int

const (
	classRead latencyClass = iota
	classWrite
	classHot
	// classSendDelay is the generator's own lateness, sampled once per pacer wake-up.
	classSendDelay
	classCount
)

const (
	maxLatencyMicros  = int64(time.Hour / time.Microsecond)
	significantDigits = 2
	recorderShards    = 16
)

// Counts are the operation counts of one class in one second.
type Counts struct {
	// Succeeded and Failed go by intended send time, Completed (successes) by completion time.
	Succeeded, Failed, Completed int64
}

func (c *Counts) add(other Counts) {
	c.Succeeded += other.Succeeded
	c.Failed += other.Failed
	c.Completed += other.Completed
}

// Measurement contains the counts and latencies, in microseconds, of one class in one second.
type Measurement struct {
	Counts  Counts
	Latency Histogram
}

// Second contains a Measurement per latencyClass.
type Second [classCount]Measurement

// Merge adds the measurements of other.
func (s *Second) Merge(other *Second) {
	for class := range s {
		s[class].Counts.add(other[class].Counts)
		if source := other[class].Latency.packed; source != nil {
			s[class].Latency.getPacked().Merge(source)
		}
	}
}

// Histogram is a sparse latency histogram; the zero value is empty.
type Histogram struct{ packed *hdrhistogram.PackedHistogram }

func (h *Histogram) getPacked() *hdrhistogram.PackedHistogram {
	if h.packed == nil {
		h.packed = hdrhistogram.NewPacked(1, maxLatencyMicros, significantDigits)
	}
	return h.packed
}

// MarshalBinary returns the HdrHistogram V2 encoding.
func (h Histogram) MarshalBinary() ([]byte, error) { return h.getPacked().Encode() }

// UnmarshalBinary reverses MarshalBinary.
func (h *Histogram) UnmarshalBinary(encoded []byte) (err error) {
	h.packed, err = hdrhistogram.DecodePacked(encoded)
	return err
}

// recorder collects latencies by second. Completions arrive on the client's
// goroutines, so they go to dense histograms under one of several locks, which
// collect drains into the sparse timeline.
type recorder struct {
	// start and end delimit the measured interval, in ledger time.
	start, end time.Duration
	shards     [recorderShards]recorderShard
	timeline   []Second
	// failureCounts has the causes of the failures in timeline.
	failureCounts map[string]int64
	// localShards keeps a shard's cache lines on one processor.
	localShards   sync.Pool
	assignedCount atomic.Uint32
}

type recorderShard struct {
	mutex   sync.Mutex
	pending []*pendingSecond
	_       cpu.CacheLinePad
}

type pendingSecond struct {
	second        int
	counts        [classCount]Counts
	latencies     [classCount]*hdrhistogram.Histogram
	failureCounts map[string]int64
}

func (s *recorderShard) findSecond(sinceStart time.Duration) *pendingSecond {
	second := int(sinceStart / time.Second)
	for _, pending := range s.pending {
		if pending.second == second {
			return pending
		}
	}
	s.pending = append(s.pending, &pendingSecond{second: second, failureCounts: map[string]int64{}})
	return s.pending[len(s.pending)-1]
}

// sample is one finished operation; times are ledger times.
type sample struct {
	class               latencyClass
	intended, completed time.Duration
	latency             time.Duration
	failure             string // empty for a success
}

func (r *recorder) record(s sample) {
	shard, isCached := r.localShards.Get().(*recorderShard)
	if !isCached {
		shard = &r.shards[r.assignedCount.Add(1)%recorderShards]
	}
	defer r.localShards.Put(shard)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if s.failure == "" && s.completed >= r.start && s.completed < r.end {
		shard.findSecond(s.completed - r.start).counts[s.class].Completed++
	}
	if s.intended < r.start {
		return
	}
	pending := shard.findSecond(s.intended - r.start)
	if s.failure == "" {
		pending.counts[s.class].Succeeded++
	} else {
		pending.counts[s.class].Failed++
		pending.failureCounts[s.failure]++
	}
	if pending.latencies[s.class] == nil {
		pending.latencies[s.class] = hdrhistogram.New(1, maxLatencyMicros, significantDigits)
	}
	_ = pending.latencies[s.class].RecordValue(min(max(s.latency.Microseconds(), 1), maxLatencyMicros))
}

// collect moves all samples so far to the timeline, which it extends to secondCount. It has one caller at a time.
func (r *recorder) collect(secondCount int) {
	r.timeline = extendTimeline(r.timeline, secondCount)
	for index := range r.shards {
		shard := &r.shards[index]
		shard.mutex.Lock()
		drained := shard.pending
		shard.pending = nil
		shard.mutex.Unlock()
		for _, pending := range drained {
			r.timeline = extendTimeline(r.timeline, pending.second+1)
			for cause, count := range pending.failureCounts {
				r.failureCounts[cause] += count
			}
			for class, latencies := range pending.latencies {
				measurement := &r.timeline[pending.second][class]
				measurement.Counts.add(pending.counts[class])
				if latencies != nil {
					measurement.Latency.getPacked().MergeFrom(latencies)
				}
			}
		}
	}
}

func extendTimeline(timeline []Second, secondCount int) []Second {
	return append(timeline, make([]Second, max(secondCount-len(timeline), 0))...)
}

func countSeconds(duration time.Duration) int { return int((duration + time.Second - 1) / time.Second) }
