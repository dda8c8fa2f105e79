package feedcursor

import (
	"math"
	"reflect"
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

func TestCursorRoundTripsAndRefusesAlterations(t *testing.T) {
	cursor := Cursor{ClusterID: 7, Filter: BuildFilter("account/", 1, 3), Shards: []command.FeedProgress{
		{}, {Position: 1 << 40, Sum: math.MaxUint64}, {Position: 2, Sum: 3, InSnapshot: true, SnapshotHash: 9},
	}}
	text := cursor.String()
	if parsed, err := Parse(text); err != nil || !reflect.DeepEqual(parsed, cursor) {
		t.Fatalf("Parse returned %+v, %v; expected %+v", parsed, err, cursor)
	}
	for index := range len(text) - 1 {
		altered := []byte(text)
		altered[index] ^= 1
		for _, malformed := range []string{text[:index], string(altered)} {
			if _, err := Parse(malformed); err == nil {
				t.Errorf("Parse accepted %q for %q", malformed, text)
			}
		}
	}
}

// Users keep cursors across upgrades.
func TestCursorFormatIsStable(t *testing.T) {
	const expected = "AQcAAAAAAAAAAAAAAAAAAAAA__________8CAgAAAAAAAADYBAQAAAAAAAAAN09QYnH_LCg"
	if text := FormatSnapshot(7, []Point{{Position: 1, Sum: 2}, {Position: 300, Sum: 4}}); text != expected {
		t.Errorf("cursor is %q; expected %q", text, expected)
	}
}

func TestPartitionsAreDisjointAndSplit(t *testing.T) {
	for count := uint32(1); count < 50; count++ {
		nextHash := uint64(0)
		for index := range count {
			filter := BuildFilter("a", index, count)
			if filter.FirstHash != nextHash || filter.LastHash < filter.FirstHash {
				t.Fatalf("partition %d of %d is %+v; expected it to start at %d", index, count, filter, nextHash)
			}
			nextHash = filter.LastHash + 1
			if !filter.Covers(BuildFilter("ab", 2*index, 2*count)) || !filter.Covers(BuildFilter("a", 2*index+1, 2*count)) {
				t.Errorf("partition %d of %d does not cover its halves", index, count)
			}
			if filter.Covers(BuildFilter("", index, count)) || filter.Covers(BuildFilter("a", index+1, count+1)) && index+1 < count {
				t.Errorf("partition %d of %d covers other keys", index, count)
			}
		}
		if nextHash != 0 {
			t.Errorf("the last of %d partitions ends before hash %d", count, nextHash)
		}
	}
}
