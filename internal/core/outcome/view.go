package outcome

import (
	"github.com/zeebo/xxh3"

	"bunting.example/wqkv/internal/core/command"
)

// View is a frozen State. Any goroutine may use it.
type View struct {
	requestHorizon
	version7HorizonMs int64
	lostHorizonMs     int64
	backupTimeMs      int64
	buckets           []bucketView
	// listsUnkeyedRecords is State.mayHaveUnkeyedRecords, which goes without saying below protocol version 5.
	listsUnkeyedRecords bool
	retentionState
	// table is nil from protocol version 5 on, unless it has records.
	table EarlierTableView
	archiveView
}

type bucketView struct {
	number   int64
	segments [][]byte
}

// OpenView copies one slice header for each segment. clockMs is the shard's clock.
func (s *State) OpenView(clockMs int64) View {
	view := View{
		requestHorizon:    s.requestHorizon,
		version7HorizonMs: s.version7HorizonMs,
		lostHorizonMs:     s.lostHorizonMs,
		backupTimeMs:      s.backupTimeMs,
		buckets:           s.requests.freezeBuckets(),
		retentionState:    s.retentionState,
		archiveView:       s.openView(),
	}
	view.listsUnkeyedRecords = s.mayHaveUnkeyedRecords && s.legacy == nil
	if s.table != nil {
		view.table = s.table.OpenView(clockMs)
	}
	return view
}

func (t *outcomeTable) freezeBuckets() []bucketView {
	segmentCount := 0
	for index := range t.buckets {
		segmentCount += len(t.buckets[index].segments)
	}
	segments := make([][]byte, 0, segmentCount)
	buckets := make([]bucketView, len(t.buckets))
	for index, source := range t.buckets {
		start := len(segments)
		for _, current := range source.segments {
			segments = append(segments, current.data)
		}
		buckets[index] = bucketView{number: source.number, segments: segments[start:]}
	}
	return buckets
}

// GetHorizonMs returns the lowest request ID timestamp that is accepted outside the horizon's gaps.
func (s *View) GetHorizonMs() int64 { return s.horizonMs }

// GetIdempotencyHorizonMs returns the HorizonMs that every shard of a restored cluster needs; use the highest of all shards.
func (s *View) GetIdempotencyHorizonMs() int64 { return s.idempotencyHorizonMs }

// FindRequestHorizonMs returns a time after every request ID that has or had an outcome, without those of IterateRequestOutcomes(fromMs).
func (s *View) FindRequestHorizonMs(fromMs int64) int64 {
	horizonMs := s.horizonMs
	// A restore that ignored future request IDs has left their effects here. The next restore's own horizon covers only MaxRequestIDLead.
	if s.lostHorizonMs > s.horizonMs+command.MaxRequestIDLead.Milliseconds() {
		horizonMs = s.lostHorizonMs
	}
	if count := s.countBucketsBefore(fromMs); count > 0 {
		horizonMs = max(horizonMs, (s.buckets[count-1].number+1)*bucketWidthMs)
	}
	return horizonMs
}

// SumHashes adds up the hashes of the outcomes of request IDs, so it does not depend on their order.
func (s *View) SumHashes() (sum uint64) {
	for _, source := range s.buckets {
		for _, data := range source.segments {
			for current := range iterateOutcomes(data) {
				sum += xxh3.Hash(current)
			}
		}
	}
	return sum
}
