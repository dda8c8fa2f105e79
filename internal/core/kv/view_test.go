package kv_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/iotest"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/stateformat"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// buildSampleShard returns a shard with two pages and a bucket of two segments.
func buildSampleShard() *kvtest.Shard {
	shard := kvtest.NewLegacyShard()
	for number := range 260 {
		shard.OverwriteKey(kvtest.FormatAccountKey(number%110), []byte("42"))
	}
	shard.Execute(command.FenceArguments{VersionFloor: 1000, HorizonMs: 5}.BuildCommand())
	return shard
}

func assertReadError(t *testing.T, stream []byte, expected error) {
	t.Helper()
	if _, err := kv.ReadStore(bytes.NewReader(stream)); !errors.Is(err, expected) {
		t.Fatalf("ReadStore of %d bytes: error = %v, expected %v", len(stream), err, expected)
	}
}

func TestReadStoreRejectsCorruptionAtEveryOffset(t *testing.T) {
	stream := kvtest.EncodeView(t, buildSampleShard().OpenView())
	for offset := range stream {
		assertReadError(t, stream[:offset], stateformat.ErrCorrupt)
		stream[offset] ^= 1 << (offset % 8)
		assertReadError(t, stream, stateformat.ErrCorrupt)
		stream[offset] ^= 1 << (offset % 8)
	}
	assertReadError(t, append(stream, 0), stateformat.ErrCorrupt)
}

func TestReadStoreRejectsInvalidBlocksWithValidChecksums(t *testing.T) {
	const firstPage, firstSegment = 2, 5
	for name, mutate := range map[string]func(blocks [][]byte){
		"pages swapped":     func(blocks [][]byte) { slices.Reverse(blocks[firstPage : firstPage+2]) },
		"segments swapped":  func(blocks [][]byte) { slices.Reverse(blocks[firstSegment : firstSegment+2]) },
		"empty page":        func(blocks [][]byte) { blocks[firstPage] = nil },
		"duplicate key":     func(blocks [][]byte) { blocks[firstPage] = bytes.Repeat(blocks[firstPage][:31], 2) },
		"truncated record":  func(blocks [][]byte) { blocks[firstPage] = blocks[firstPage][:30] },
		"truncated outcome": func(blocks [][]byte) { blocks[firstSegment] = blocks[firstSegment][:14] },
	} {
		t.Run(name, func(t *testing.T) {
			blocks := kvtest.SplitBlocks(kvtest.EncodeView(t, buildSampleShard().OpenView()))
			mutate(blocks)
			assertReadError(t, kvtest.JoinBlocks(blocks), stateformat.ErrCorrupt)
		})
	}
}

func TestReadStoreDistinguishesOtherErrors(t *testing.T) {
	blocks := kvtest.SplitBlocks(kvtest.EncodeView(t, kv.NewStore().OpenView()))
	blocks[0][len(blocks[0])-1] = kv.FormatVersion + 1
	assertReadError(t, kvtest.JoinBlocks(blocks), kv.ErrNewerFormat)
	if _, err := kv.ReadStore(iotest.ErrReader(io.ErrClosedPipe)); !errors.Is(err, io.ErrClosedPipe) || errors.Is(err, stateformat.ErrCorrupt) {
		t.Fatalf("error = %v, expected only the reader's error", err)
	}
}

func TestWriteToReportsErrors(t *testing.T) {
	view := buildSampleShard().OpenView()
	reader, writer := io.Pipe()
	_ = reader.Close()
	if _, err := view.WriteTo(writer); !errors.Is(err, io.ErrClosedPipe) {
		t.Fatalf("error = %v, expected %v", err, io.ErrClosedPipe)
	}
	view.Release()
	if _, err := view.WriteTo(io.Discard); !errors.Is(err, kv.ErrReleased) {
		t.Fatalf("error = %v, expected %v", err, kv.ErrReleased)
	}
}

func TestVersionOffsetSurvivesRoundTrip(t *testing.T) {
	shard := buildSampleShard()
	shard.Store = kvtest.DecodeStore(t, kvtest.EncodeView(t, shard.OpenView()))
	kvtest.AssertResult(t, shard.OverwriteKey([]byte("key"), nil), command.Result{Version: 1001})
	if actual, expected := shard.OpenView().GetVersionOffset(), 1001-shard.Index; actual != expected {
		t.Fatalf("GetVersionOffset = %d, expected %d", actual, expected)
	}
}

// A change of the hashes or of the record layout would make replicas of two
// releases disagree, and must come with a new formatVersion.
func TestDigestIsStableAcrossReleases(t *testing.T) {
	if actual, expected := buildSampleShard().ComputeDigest(), uint64(0xfa0953ce8b5118f8); actual != expected {
		t.Fatalf("digest = %#x, expected %#x", actual, expected)
	}
}

func TestViewsAreReadableDuringWrites(t *testing.T) {
	shard := buildSampleShard()
	var readers sync.WaitGroup
	for round := range 40 {
		view := shard.OpenView()
		expected := view.Digest()
		readers.Go(func() {
			defer view.Release()
			var stream bytes.Buffer
			_, writeErr := view.WriteTo(&stream)
			if store, err := kv.ReadStore(&stream); writeErr != nil || err != nil || kvtest.ComputeStoreDigest(store) != expected {
				t.Errorf("round %d: view changed (write error %v, read error %v)", round, writeErr, err)
			}
		})
		for number := range 500 {
			shard.OverwriteKey(kvtest.FormatAccountKey(number), make([]byte, (round+number)%5))
			shard.DeleteKey(kvtest.FormatAccountKey(number * round % 500))
		}
	}
	readers.Wait()
}

// FuzzReadStore replaces one block and recomputes the checksums, so that the
// input reaches the structural checks. Any accepted store must be usable.
func FuzzReadStore(f *testing.F) {
	blocks := kvtest.SplitBlocks(kvtest.EncodeView(f, buildSampleShard().OpenView()))
	for index, block := range blocks {
		f.Add(uint(index), block)
	}
	f.Fuzz(func(t *testing.T, index uint, block []byte) {
		mutated := slices.Clone(blocks)
		mutated[index%uint(len(blocks))] = block
		store, err := kv.ReadStore(bytes.NewReader(kvtest.JoinBlocks(mutated)))
		if err != nil {
			if !errors.Is(err, stateformat.ErrCorrupt) && !errors.Is(err, kv.ErrNewerFormat) {
				t.Fatalf("unclassified error: %v", err)
			}
			return
		}
		shard := &kvtest.Shard{Store: store}
		for _, entry := range shard.ScanAll(t, "", 50) {
			actual := shard.Execute(command.Command{Kind: command.Get, Key: entry.Key})
			kvtest.AssertResult(t, actual, command.Result{Value: entry.Value, Version: entry.Version})
		}
		for number := range 300 {
			shard.OverwriteKey(kvtest.FormatAccountKey(number%110), []byte("42"))
		}
	})
}
