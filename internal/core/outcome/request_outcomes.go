package outcome

// A restore expires the request IDs from before its own time. So a backup has the outcomes of those that are dated
// after its start. Each is its bucket's number, followed by the outcome as a byte string.

import (
	"encoding/binary"
	"iter"
	"math"
	"sort"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
)

func (s *View) countBucketsBefore(fromMs int64) int {
	return sort.Search(len(s.buckets), func(index int) bool { return s.buckets[index].number >= fromMs/bucketWidthMs })
}

// IterateRequestOutcomes yields the outcomes from the bucket of fromMs on. Each is valid until the next one.
func (s *View) IterateRequestOutcomes(fromMs int64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var encoded []byte
		for _, source := range s.buckets[s.countBucketsBefore(fromMs):] {
			for _, data := range source.segments {
				for current := range iterateOutcomes(data) {
					if encoded = codec.AppendBytes(binary.AppendUvarint(encoded[:0], uint64(source.number)), []byte(current)); !yield(encoded) {
						return
					}
				}
			}
		}
	}
}

func readRequestOutcome(reader *codec.Reader) (bucketNumber int64, stored storedOutcome) {
	bucketNumber, stored = int64(reader.Count(math.MaxInt64/bucketWidthMs-1)), reader.Bytes()
	if len(stored) == 0 || len(getFirstOutcome(stored)) != len(stored) {
		reader.Fail()
	}
	return bucketNumber, stored
}

// CutRequestOutcome splits a run of IterateRequestOutcomes after its first element.
func CutRequestOutcome(data []byte) (first, rest []byte, err error) {
	reader := codec.NewReader(data)
	readRequestOutcome(&reader)
	size := len(data) - reader.Len()
	return data[:size], data[size:], reader.Err()
}

// RestoreRequestIDs adds the outcomes that the store lacks, and reports whether all are well formed.
func (s *State) RestoreRequestIDs(request *command.RestoreArguments) bool {
	for reader := codec.NewReader(request.Records); reader.Len() > 0; {
		number, stored := readRequestOutcome(&reader)
		if reader.Err() != nil {
			return false
		}
		digest := Digest{Identity: Identity{Hash: stored.identity()}, RequestMs: number * bucketWidthMs}
		if !s.IsTimestampExpired(digest.RequestMs+bucketWidthMs-1) && s.requests.findOutcome(&digest) == nil {
			s.CheckRestoredFingerprint(stored.decode().Fingerprint)
			s.requests.addOutcome(number, stored, nil)
		}
	}
	return true
}
