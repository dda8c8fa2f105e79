// Package feedcursor is the format of the cursor of Watch, which export and backup print too.
//
// A cursor has one point of each shard's history. It names no node and no log index, so it outlives failovers, moves
// and restarts. journal/history-feed.md has the design.
package feedcursor

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"strings"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
)

// formatVersion is the first byte. It also keeps the text from starting with a hyphen, like a flag.
const formatVersion = 1

// ErrMalformed is the error of Parse.
var ErrMalformed = errors.New("cursor is not one that Watch, export or backup returned, or it is truncated")

// Point is the end of a prefix of a shard's records. A historyfile.Point converts to it.
type Point struct{ Position, Sum uint64 }

// Filter selects the keys that start with Prefix, and whose hash is from FirstHash through LastHash.
type Filter struct {
	Prefix              string
	FirstHash, LastHash uint64
}

// BuildFilter returns the filter of one of partitionCount equal ranges of hashes. partitionIndex must be below partitionCount.
func BuildFilter(prefix string, partitionIndex, partitionCount uint32) Filter {
	filter := Filter{Prefix: prefix, LastHash: math.MaxUint64}
	filter.FirstHash, _ = bits.Div64(uint64(partitionIndex), 0, uint64(partitionCount))
	if partitionIndex+1 < partitionCount {
		nextHash, _ := bits.Div64(uint64(partitionIndex+1), 0, uint64(partitionCount))
		filter.LastHash = nextHash - 1
	}
	return filter
}

// Covers reports whether f selects every key that other does.
func (f Filter) Covers(other Filter) bool {
	return strings.HasPrefix(other.Prefix, f.Prefix) && f.FirstHash <= other.FirstHash && other.LastHash <= f.LastHash
}

// Cursor says that its consumer has every change of the keys of Filter up to the points of Shards.
type Cursor struct {
	ClusterID uint64
	Filter    Filter
	// Shards has all data shards, the first at index 0. Those without keys of Filter are zero.
	Shards []command.FeedProgress
}

// FormatSnapshot returns the cursor of a snapshot of all keys. points has all data shards, the first at index 0.
func FormatSnapshot(clusterID uint64, points []Point) string {
	cursor := Cursor{ClusterID: clusterID, Filter: BuildFilter("", 0, 1)}
	for _, point := range points {
		cursor.Shards = append(cursor.Shards, command.FeedProgress{Position: point.Position, Sum: point.Sum})
	}
	return cursor.String()
}

// String returns about 16 characters for each shard. They end with a hash, so that an altered cursor cannot skip changes.
func (c *Cursor) String() string {
	encoded := codec.AppendBytes(codec.AppendUint64([]byte{formatVersion}, c.ClusterID), c.Filter.Prefix)
	encoded = codec.AppendUint64(codec.AppendUint64(encoded, c.Filter.FirstHash), c.Filter.LastHash)
	for _, shard := range c.Shards {
		encoded = shard.AppendTo(encoded)
	}
	return base64.RawURLEncoding.EncodeToString(codec.AppendUint64(encoded, command.HashKey(encoded)))
}

// Parse accepts only what Cursor.String returns.
func Parse(text string) (Cursor, error) {
	const hashBytes = 8
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(encoded) <= hashBytes {
		return Cursor{}, ErrMalformed
	}
	fields := encoded[:len(encoded)-hashBytes]
	if fields[0] != formatVersion || binary.LittleEndian.Uint64(encoded[len(fields):]) != command.HashKey(fields) {
		return Cursor{}, ErrMalformed
	}
	reader := codec.NewReader(fields[1:])
	cursor := Cursor{ClusterID: reader.Uint64()}
	cursor.Filter = Filter{Prefix: string(reader.Bytes()), FirstHash: reader.Uint64(), LastHash: reader.Uint64()}
	for reader.Len() > 0 && reader.Err() == nil {
		cursor.Shards = append(cursor.Shards, command.ReadFeedProgress(&reader))
	}
	if reader.Finish() != nil {
		return Cursor{}, ErrMalformed
	}
	return cursor, nil
}
