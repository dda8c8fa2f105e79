package admission

import "time"

const (
	// markDecayDivisor is the inverse of the weight of one answer in InFlight.markedShare.
	markDecayDivisor = 16
	// markLifetime is for how long unmarked answers must arrive to end a mark. Some requests take a path that passes the queue.
	markLifetime = 2 * Interval
)

// InFlight measures the begun work that a node has sent to one shard, or to all. Its count alone shows no overload, since
// a slow or dead destination raises it too. Only marks show that further work would wait. The zero InFlight is empty.
type InFlight struct {
	count      int
	throughput Throughput
	// markedAt is the time of the latest mark. isMarked is true from then until an answer arrives after markLifetime.
	markedAt time.Duration
	isMarked bool
	// markedShare is the smoothed share of the answers that had a mark.
	markedShare float32
}

// GetCount returns the number of requests without a result.
func (f *InFlight) GetCount() int { return f.count }

// AddRequest counts a request until RemoveRequest.
func (f *InFlight) AddRequest() { f.count++ }

// RemoveRequest ends one AddRequest.
func (f *InFlight) RemoveRequest() { f.count = max(f.count-1, 0) }

// NoteAnswer records a request that its destination has executed.
func (f *InFlight) NoteAnswer(isCongested bool, now time.Duration) {
	f.throughput.AddCompletion(1, now)
	f.noteMark(isCongested, now)
}

// NoteOverloadRefusal records a request that its destination had no capacity for.
func (f *InFlight) NoteOverloadRefusal(now time.Duration) { f.noteMark(true, now) }

func (f *InFlight) noteMark(isCongested bool, now time.Duration) {
	f.markedShare -= f.markedShare / markDecayDivisor
	if isCongested {
		f.markedShare += 1.0 / markDecayDivisor
		f.markedAt = now
	}
	f.isMarked = isCongested || f.isMarked && now-f.markedAt < markLifetime
}

// GetMarkTime returns the time of the latest mark or refusal, or 0.
func (f *InFlight) GetMarkTime() time.Duration { return f.markedAt }

// IsMarked reports whether one of the latest answers had a mark.
func (f *InFlight) IsMarked() bool { return f.isMarked }

// IsMostlyMarked reports whether over half of the recent answers had one.
func (f *InFlight) IsMostlyMarked() bool { return f.markedShare > 0.5 }

// ExceedsDelay reports whether the requests in flight take at least delay at the recent throughput.
func (f *InFlight) ExceedsDelay(delay time.Duration) bool {
	return f.count >= max(f.throughput.GetWeight(delay), minIntervalWeight)
}
