// Package kvtest drives stores without replication, for the tests of package kv and of the packages of its state.
package kvtest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/secret"
)

// Reporter is the part of testing.TB that rapid.T also implements.
type Reporter interface {
	Helper()
	Name() string
	Fatalf(format string, args ...any)
}

// Shard drives a Store through its exported API and assigns log indexes.
type Shard struct {
	*kv.Store
	Index uint64
	Files Files
}

// NewShard returns an empty shard of a new cluster, with one secret for all keys.
func NewShard() *Shard {
	return &Shard{Store: NewStore(secret.Range{LastHash: math.MaxUint64, Secret: secret.Secret{0xff}})}
}

// NewLegacyShard returns an empty shard with the rules of protocol version 2.
func NewLegacyShard() *Shard { return &Shard{Store: kv.NewStore()} }

// NewStore returns an empty store of a new cluster. Its next entry may have the index 1.
func NewStore(own secret.Range) *kv.Store {
	store := kv.NewStore()
	for _, entry := range []command.Command{BuildSetVersion(), own.BuildCommand()} {
		store.Apply(1, entry.AppendTo(nil), 0, new(command.Result))
	}
	return store
}

// BuildSetVersion returns the entry that converts a store to the latest protocol version.
func BuildSetVersion() command.Command {
	return command.SetVersionArguments{Version: protocol.Latest}.BuildCommand()
}

// Execute applies or reads request. It checks a write against the archive first, as a leader does.
func (s *Shard) Execute(request command.Command) command.Result {
	return s.ExecuteChecked(request, s.CheckWrite(request))
}

// ExecuteChecked is Execute with a check that may have been made earlier.
func (s *Shard) ExecuteChecked(request command.Command, check command.Check) command.Result {
	// Stale fields show up if the store does not overwrite the result.
	result := command.Result{Status: command.StatusUnknown, Version: 99, Balance: 99, Value: []byte("stale")}
	encoded := command.AppendChecked(nil, request.AppendTo(nil), check)
	if request.Kind.IsRead() {
		s.Read(encoded, command.HashKey(request.Key), &result)
	} else {
		s.Index++
		s.Apply(s.Index, encoded, command.HashKey(request.Key), &result)
	}
	result.Value = slices.Clone(result.Value)
	return result
}

// OverwriteKey puts value under a new request ID whose timestamp is the log index.
func (s *Shard) OverwriteKey(key, value []byte) command.Result {
	id := command.BuildRequestID(int64(s.Index), 0, s.Index)
	return s.Execute(command.Command{
		Kind: command.Put, Key: key, Value: value, RequestID: id,
		Condition: command.Condition{Overwrite: true},
	})
}

func (s *Shard) DeleteKey(key []byte) {
	id := command.BuildRequestID(int64(s.Index), 0, s.Index)
	s.Execute(command.Command{Kind: command.Delete, Key: key, RequestID: id, Condition: command.Condition{Overwrite: true}})
}

func (s *Shard) ScanPage(t Reporter, prefix string, cursor uint64, limit uint32) command.ScanPage {
	t.Helper()
	var page command.ScanPage
	result := s.Execute(command.Command{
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

func (s *Shard) ScanAll(t Reporter, prefix string, limit uint32) []command.ScanEntry {
	t.Helper()
	var entries []command.ScanEntry
	for page := (command.ScanPage{}); !page.Done; {
		page = s.ScanPage(t, prefix, page.NextCursor, limit)
		entries = append(entries, page.Entries...)
	}
	return entries
}

func (s *Shard) ComputeDigest() uint64 { return ComputeStoreDigest(s.Store) }

func ComputeStoreDigest(s *kv.Store) uint64 {
	view := s.OpenView()
	defer view.Release()
	return view.Digest()
}

func EncodeView(t Reporter, view *kv.View) []byte {
	t.Helper()
	var stream bytes.Buffer
	if size, err := view.WriteTo(&stream); err != nil || size != int64(stream.Len()) {
		t.Fatalf("WriteTo = %d, %v; expected %d, nil", size, err, stream.Len())
	}
	return stream.Bytes()
}

func DecodeStore(t Reporter, stream []byte) *kv.Store {
	t.Helper()
	store, err := kv.ReadStore(bytes.NewReader(stream))
	if err != nil {
		t.Fatalf("ReadStore: %v", err)
	}
	return store
}

func ListEntries(view *kv.View) []command.ScanEntry {
	var entries []command.ScanEntry
	view.Range(func(key, value []byte, version uint64) bool {
		entries = append(entries, command.ScanEntry{Key: key, Value: value, Version: version})
		return true
	})
	return entries
}

func AssertEntries(t Reporter, actual, expected []command.ScanEntry) {
	t.Helper()
	if !slices.EqualFunc(actual, expected, func(a, b command.ScanEntry) bool {
		return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) && a.Version == b.Version
	}) {
		t.Fatalf("entries differ: %d actual, %d expected", len(actual), len(expected))
	}
}

func AssertResult(t Reporter, actual, expected command.Result) {
	t.Helper()
	actual.Message = ""
	if !bytes.Equal(actual.AppendTo(nil), expected.AppendTo(nil)) {
		t.Fatalf("result = %+.40v, expected %+.40v", actual, expected)
	}
}

func FormatAccountKey(number int) []byte { return fmt.Appendf(nil, "account/%08d", number) }

// BuildCollidingKey returns distinct keys with one hash: XXH3 multiplies the second
// word of this key by the XOR of the first word and a public constant, here zero.
func BuildCollidingKey(number int) []byte {
	key := binary.LittleEndian.AppendUint64(nil, 0xbe4ba423396cfeb8)
	return append(binary.LittleEndian.AppendUint64(key, uint64(number)), "0123456789abcdef"...)
}

func (s *Shard) RunSnapshotStep(t *testing.T, request command.SnapshotRequest) command.SnapshotAnswer {
	t.Helper()
	answer, err := command.DecodeSnapshotAnswer(s.Execute(request.BuildCommand()).Value)
	if err != nil {
		t.Fatal(err)
	}
	return answer
}

func (s *Shard) ImportKey(arguments command.ImportArguments, key, value string) command.Result {
	request := command.Command{Kind: command.Import, Key: []byte(key), Value: []byte(value), Import: arguments}
	request.RequestID = command.BuildRequestID(int64(s.Index), 0, s.Index)
	return s.Execute(request)
}

// ReloadStore replaces the store by its own view, as a restart does.
func (s *Shard) ReloadStore(t *testing.T) {
	t.Helper()
	view := s.OpenView()
	defer view.Release()
	s.Store = DecodeStore(t, EncodeView(t, view))
	if s.ComputeDigest() != view.Digest() {
		t.Fatal("the digest of the loaded store differs from the view's")
	}
}
