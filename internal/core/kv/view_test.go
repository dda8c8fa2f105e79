package kv

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/iotest"

	"bunting.example/wqkv/internal/core/command"
)

// buildSampleShard returns a shard with two pages and a bucket of two segments.
func buildSampleShard() *testShard {
	shard := newTestShard()
	for number := range 260 {
		shard.overwriteKey(formatAccountKey(number%110), []byte("42"))
	}
	shard.execute(command.FenceArguments{VersionFloor: 1000, HorizonMs: 5}.BuildCommand())
	return shard
}

func splitBlocks(stream []byte) [][]byte {
	reader := blockReader{input: bufio.NewReader(bytes.NewReader(stream))}
	var blocks [][]byte
	for block, err := reader.readBlock(0); err == nil; block, err = reader.readBlock(0) {
		blocks = append(blocks, block)
	}
	return blocks
}

func joinBlocks(blocks [][]byte) []byte {
	var stream bytes.Buffer
	writer := blockWriter{output: bufio.NewWriter(&stream)}
	for _, block := range blocks {
		writer.writeBlock(block)
	}
	_ = writer.output.Flush() // bytes.Buffer does not fail.
	return stream.Bytes()
}

func assertReadError(t *testing.T, stream []byte, expected error) {
	t.Helper()
	if _, err := ReadStore(bytes.NewReader(stream)); !errors.Is(err, expected) {
		t.Fatalf("ReadStore of %d bytes: error = %v, expected %v", len(stream), err, expected)
	}
}

func TestReadStoreRejectsCorruptionAtEveryOffset(t *testing.T) {
	stream := encodeView(t, buildSampleShard().OpenView())
	for offset := range stream {
		assertReadError(t, stream[:offset], ErrCorrupt)
		stream[offset] ^= 1 << (offset % 8)
		assertReadError(t, stream, ErrCorrupt)
		stream[offset] ^= 1 << (offset % 8)
	}
	assertReadError(t, append(stream, 0), ErrCorrupt)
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
			blocks := splitBlocks(encodeView(t, buildSampleShard().OpenView()))
			mutate(blocks)
			assertReadError(t, joinBlocks(blocks), ErrCorrupt)
		})
	}
}

func TestReadStoreDistinguishesOtherErrors(t *testing.T) {
	blocks := splitBlocks(encodeView(t, NewStore().OpenView()))
	blocks[0][len(blocks[0])-1] = formatVersion + 1
	assertReadError(t, joinBlocks(blocks), ErrNewerFormat)
	if _, err := ReadStore(iotest.ErrReader(io.ErrClosedPipe)); !errors.Is(err, io.ErrClosedPipe) || errors.Is(err, ErrCorrupt) {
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
	if _, err := view.WriteTo(io.Discard); !errors.Is(err, errReleased) {
		t.Fatalf("error = %v, expected %v", err, errReleased)
	}
}

func TestVersionOffsetSurvivesRoundTrip(t *testing.T) {
	shard := buildSampleShard()
	shard.Store = decodeStore(t, encodeView(t, shard.OpenView()))
	assertResult(t, shard.overwriteKey([]byte("key"), nil), command.Result{Version: 1001})
	if actual, expected := shard.OpenView().GetVersionOffset(), 1001-shard.index; actual != expected {
		t.Fatalf("GetVersionOffset = %d, expected %d", actual, expected)
	}
}

// A change of the hashes or of the record layout would make replicas of two
// releases disagree, and must come with a new formatVersion.
func TestDigestIsStableAcrossReleases(t *testing.T) {
	if actual, expected := buildSampleShard().computeDigest(), uint64(0xfa0953ce8b5118f8); actual != expected {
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
			if store, err := ReadStore(&stream); writeErr != nil || err != nil || store.computeDigest() != expected {
				t.Errorf("round %d: view changed (write error %v, read error %v)", round, writeErr, err)
			}
		})
		for number := range 500 {
			shard.overwriteKey(formatAccountKey(number), make([]byte, (round+number)%5))
			shard.deleteKey(formatAccountKey(number * round % 500))
		}
	}
	readers.Wait()
}

// FuzzReadStore replaces one block and recomputes the checksums, so that the
// input reaches the structural checks. Any accepted store must be usable.
func FuzzReadStore(f *testing.F) {
	blocks := splitBlocks(encodeView(f, buildSampleShard().OpenView()))
	for index, block := range blocks {
		f.Add(uint(index), block)
	}
	f.Fuzz(func(t *testing.T, index uint, block []byte) {
		mutated := slices.Clone(blocks)
		mutated[index%uint(len(blocks))] = block
		store, err := ReadStore(bytes.NewReader(joinBlocks(mutated)))
		if err != nil {
			if !errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrNewerFormat) {
				t.Fatalf("unclassified error: %v", err)
			}
			return
		}
		shard := &testShard{Store: store}
		for _, entry := range shard.scanAll(t, "", 50) {
			actual := shard.execute(command.Command{Kind: command.Get, Key: entry.Key})
			assertResult(t, actual, command.Result{Value: entry.Value, Version: entry.Version})
		}
		for number := range 300 {
			shard.overwriteKey(formatAccountKey(number%110), []byte("42"))
		}
	})
}
