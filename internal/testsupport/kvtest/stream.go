package kvtest

import (
	"bytes"
	"encoding/binary"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/stateformat"
)

// SplitBlocks returns the payloads of the blocks of a view stream.
func SplitBlocks(stream []byte) [][]byte {
	reader := stateformat.NewBlockReader(bytes.NewReader(stream))
	var blocks [][]byte
	for block, err := reader.ReadBlock(0); err == nil; block, err = reader.ReadBlock(0) {
		blocks = append(blocks, block)
	}
	return blocks
}

// JoinBlocks returns the stream of blocks, with valid checksums.
func JoinBlocks(blocks [][]byte) []byte {
	var stream bytes.Buffer
	writer := stateformat.NewBlockWriter(&stream)
	for _, block := range blocks {
		writer.WriteBlock(block)
	}
	_ = writer.Finish() // bytes.Buffer does not fail.
	return stream.Bytes()
}

// editBlocks replaces the store by one that is read from its edited stream.
func (s *Shard) editBlocks(t Reporter, edit func(blocks [][]byte) [][]byte) {
	view := s.OpenView()
	defer view.Release()
	s.Store = DecodeStore(t, JoinBlocks(edit(SplitBlocks(EncodeView(t, view)))))
}

// DropRequestOutcomes removes the outcomes of request IDs, and raises no horizon.
func (s *Shard) DropRequestOutcomes(t Reporter) {
	s.editBlocks(t, func(blocks [][]byte) [][]byte {
		header := codec.NewReader(blocks[1])
		fields := [...]uint64{header.Uvarint(), header.Uvarint(), header.Uvarint(), 0}
		start := 2 + int(fields[2])
		end := start
		for range header.Uvarint() {
			bucket := codec.NewReader(blocks[end])
			bucket.Uvarint()
			end += 1 + int(bucket.Uvarint())
		}
		blocks[1] = nil
		for _, field := range fields {
			blocks[1] = binary.AppendUvarint(blocks[1], field)
		}
		return slices.Delete(blocks, start, end)
	})
}

// MarkRestored makes the store look restored from a backup that lacks the idempotency keys before horizonMs.
func (s *Shard) MarkRestored(t Reporter, horizonMs int64) {
	s.editBlocks(t, func(blocks [][]byte) [][]byte {
		return slices.Insert(blocks, len(blocks)-1, []byte{byte(stateformat.RestoreSection)}, codec.AppendBool(codec.AppendUint64(nil, 1), true))
	})
	s.GetOutcomes().RaiseIdempotencyHorizon(horizonMs)
}
