package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"bunting.example/wqkv/internal/core/command"
)

// reporter is the part of testing.TB that rapid.T also implements.
type reporter interface {
	Helper()
	Fatalf(format string, args ...any)
}

// testShard drives a Store through its exported API and assigns log indexes.
type testShard struct {
	*Store
	index uint64
}

func newTestShard() *testShard { return &testShard{Store: NewStore()} }

func (s *testShard) execute(request command.Command) command.Result {
	// Stale fields show up if the store does not overwrite the result.
	result := command.Result{Status: command.StatusUnknown, Version: 99, Balance: 99, Value: []byte("stale")}
	encoded := request.AppendTo(nil)
	if request.Kind.IsRead() {
		s.Read(encoded, command.HashKey(request.Key), &result)
	} else {
		s.index++
		s.Apply(s.index, encoded, command.HashKey(request.Key), &result)
	}
	result.Value = slices.Clone(result.Value)
	return result
}

// overwriteKey puts value under a new request ID whose timestamp is the log index.
func (s *testShard) overwriteKey(key, value []byte) command.Result {
	id := command.BuildRequestID(int64(s.index), 0, s.index)
	return s.execute(command.Command{
		Kind: command.Put, Key: key, Value: value, RequestID: id,
		Condition: command.Condition{Overwrite: true},
	})
}

func (s *testShard) deleteKey(key []byte) {
	id := command.BuildRequestID(int64(s.index), 0, s.index)
	s.execute(command.Command{Kind: command.Delete, Key: key, RequestID: id, Condition: command.Condition{Overwrite: true}})
}

func (s *testShard) scanPage(t reporter, prefix string, cursor uint64, limit uint32) command.ScanPage {
	t.Helper()
	var page command.ScanPage
	result := s.execute(command.Command{
		Kind: command.Scan, Key: []byte(prefix),
		Scan: command.ScanArguments{Cursor: cursor, Limit: limit},
	})
	if err := page.Decode(result.Value); err != nil {
		t.Fatalf("decode scan page: %v", err)
	}
	if !page.Done && page.NextCursor <= cursor {
		t.Fatalf("scan made no progress: cursor %d, next cursor %d", cursor, page.NextCursor)
	}
	return page
}

func (s *testShard) scanAll(t reporter, prefix string, limit uint32) []command.ScanEntry {
	t.Helper()
	var entries []command.ScanEntry
	for page := (command.ScanPage{}); !page.Done; {
		page = s.scanPage(t, prefix, page.NextCursor, limit)
		entries = append(entries, page.Entries...)
	}
	return entries
}

func (s *Store) computeDigest() uint64 {
	view := s.OpenView()
	defer view.Release()
	return view.Digest()
}

func encodeView(t reporter, view *View) []byte {
	t.Helper()
	var stream bytes.Buffer
	if size, err := view.WriteTo(&stream); err != nil || size != int64(stream.Len()) {
		t.Fatalf("WriteTo = %d, %v; expected %d, nil", size, err, stream.Len())
	}
	return stream.Bytes()
}

func decodeStore(t reporter, stream []byte) *Store {
	t.Helper()
	store, err := ReadStore(bytes.NewReader(stream))
	if err != nil {
		t.Fatalf("ReadStore: %v", err)
	}
	return store
}

func listEntries(view *View) []command.ScanEntry {
	var entries []command.ScanEntry
	view.Range(func(key, value []byte, version uint64) bool {
		entries = append(entries, command.ScanEntry{Key: key, Value: value, Version: version})
		return true
	})
	return entries
}

func assertEntries(t reporter, actual, expected []command.ScanEntry) {
	t.Helper()
	if !slices.EqualFunc(actual, expected, func(a, b command.ScanEntry) bool {
		return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) && a.Version == b.Version
	}) {
		t.Fatalf("entries differ: %d actual, %d expected", len(actual), len(expected))
	}
}

func assertResult(t reporter, actual, expected command.Result) {
	t.Helper()
	actual.Message = ""
	if !bytes.Equal(actual.AppendTo(nil), expected.AppendTo(nil)) {
		t.Fatalf("result = %+.40v, expected %+.40v", actual, expected)
	}
}

func formatAccountKey(number int) []byte { return fmt.Appendf(nil, "account/%08d", number) }

// buildCollidingKey returns distinct keys with one hash: XXH3 multiplies the second
// word of this key by the XOR of the first word and a public constant, here zero.
func buildCollidingKey(number int) []byte {
	key := binary.LittleEndian.AppendUint64(nil, 0xbe4ba423396cfeb8)
	return append(binary.LittleEndian.AppendUint64(key, uint64(number)), "0123456789abcdef"...)
}
