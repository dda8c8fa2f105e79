package kv

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
)

// View is the frozen state of a Store. Any goroutine may use it until Release.
type View struct {
	horizonMs       int64
	horizonGaps     []horizonGap
	lostHorizonMs   int64
	writtenOff      []command.ReportedTransfer
	versionOffset   uint64
	pages           []page
	buckets         []bucketView
	tombstones      []uint64
	keyedTombstones [][]keyedTombstone
	secrets         secretRanges
	restore         restoreState
	payments        paymentsView
	clock           Clock
	wallClock       wallClock
	liveViews       *atomic.Int32
	released        atomic.Bool
	// extraReferences counts the users of a savepoint besides the store.
	extraReferences atomic.Int32
	number          uint64
}

type bucketView struct {
	number   int64
	segments [][]byte
}

// OpenView freezes s by copying one slice header per few KiB of data. Until
// Release, the first write to each page of s copies that page.
func (s *Store) OpenView() *View {
	s.keys.advanceGeneration()
	s.keys.liveViews.Add(1)
	segmentCount := 0
	for index := range s.outcomes.buckets {
		segmentCount += len(s.outcomes.buckets[index].segments)
	}
	segments := make([][]byte, 0, segmentCount)
	buckets := make([]bucketView, len(s.outcomes.buckets))
	for index, source := range s.outcomes.buckets {
		start := len(segments)
		for _, current := range source.segments {
			segments = append(segments, current.data)
		}
		buckets[index] = bucketView{number: source.number, segments: segments[start:]}
	}
	return &View{
		horizonMs:       s.horizonMs,
		horizonGaps:     s.horizonGaps,
		lostHorizonMs:   s.lostHorizonMs,
		writtenOff:      s.writtenOff,
		versionOffset:   s.versionOffset,
		pages:           slices.Clone(s.keys.pages),
		buckets:         buckets,
		tombstones:      s.tombstones.hashes,
		keyedTombstones: slices.Clone(s.keyedTombstones.runs),
		secrets:         s.secrets,
		restore:         s.restore,
		payments:        s.buildPaymentsView(),
		clock:           s.GetClock(),
		wallClock:       s.wallClock,
		number:          s.savepoints.number,
		liveViews:       &s.keys.liveViews,
	}
}

// Release lets the store modify its pages without copying. Later calls do nothing.
func (s *View) Release() {
	if s.extraReferences.Add(-1) < 0 && !s.released.Swap(true) {
		s.liveViews.Add(-1)
	}
}

// GetVersionOffset returns the difference between a version and its log index.
func (s *View) GetVersionOffset() uint64 { return s.versionOffset }

// GetRequestHorizonMs returns a time after the timestamp of every request ID that was ever applied.
func (s *View) GetRequestHorizonMs() int64 { return s.FindRequestHorizonMs(math.MaxInt64) }

// FindRequestHorizonMs is GetRequestHorizonMs without the request IDs of IterateRequestOutcomes(fromMs).
func (s *View) FindRequestHorizonMs(fromMs int64) int64 {
	horizonMs := s.horizonMs
	// A restore that ignored future request IDs has left their effects here. The next restore's own horizon covers only MaxRequestIDLead.
	if s.lostHorizonMs > s.horizonMs+command.MaxRequestIDLead.Milliseconds() {
		horizonMs = s.lostHorizonMs
	}
	if count := s.countBucketsBefore(fromMs); count > 0 {
		horizonMs = max(horizonMs, (s.buckets[count-1].number+1)*bucketWidthMs)
	}
	for _, unsettled := range s.payments.transfers { // they have no outcome yet
		horizonMs = max(horizonMs, unsettled.requestMs+1)
	}
	return horizonMs
}

// Range visits the keys in (hash, key) order until visit returns false. The
// slices must not be modified, and are valid until Release.
func (s *View) Range(visit func(key, value []byte, version uint64) bool) {
	s.assertLive()
	var buffer [slotCount]recordReference
	for _, source := range s.pages {
		for _, reference := range source.sortRecords(&buffer, nil, 0) {
			if current := source.getRecord(reference.offset); !visit(current.key(), current.value(), current.version()) {
				return
			}
		}
	}
}

// Digest hashes the keys, outcomes, horizon, version offset and sections. It adds up the
// hashes of the records, so it does not depend on their order or their pages.
func (s *View) Digest() uint64 {
	s.assertLive()
	var keySum, outcomeSum uint64
	for _, source := range s.pages {
		for offset := slotTableBytes; offset < len(source.data); {
			current := source.getRecord(offset)
			keySum += xxh3.Hash(current)
			offset += len(current)
		}
	}
	for _, source := range s.buckets {
		for _, data := range source.segments {
			for current := range iterateOutcomes(data) {
				outcomeSum += xxh3.Hash(current)
			}
		}
	}
	var encoded []byte
	for _, field := range []uint64{keySum, outcomeSum, uint64(s.horizonMs), s.versionOffset} {
		encoded = codec.AppendUint64(encoded, field)
	}
	for _, payload := range s.iterateSections {
		encoded = codec.AppendUint64(encoded, xxh3.Hash(payload))
	}
	return xxh3.Hash(encoded)
}

func (s *View) assertLive() {
	if s.released.Load() {
		panic(errReleased)
	}
}
