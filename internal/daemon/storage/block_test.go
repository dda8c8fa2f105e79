package storage

import (
	"bytes"
	"slices"
	"testing"
)

// FuzzLogDecoder gives every block a valid tag and checksum, so that arbitrary headers reach the
// decoder. Each visited batch must be the payload of exactly the blocks that it occupies.
func FuzzLogDecoder(f *testing.F) {
	const blockBytes = 64
	stream := make([]byte, 4*blockBytes)
	encodeBlocks(stream[:3*blockBytes], blockBytes, blockHeader{sequence: 1, epoch: 1}, bytes.Repeat([]byte("batch"), 15))
	encodeBlocks(stream[3*blockBytes:], blockBytes, blockHeader{sequence: 2, epoch: 2}, nil)
	f.Add(stream)
	f.Fuzz(func(t *testing.T, input []byte) {
		blocks := slices.Collect(slices.Chunk(slices.Clone(input[:len(input)/blockBytes*blockBytes]), blockBytes))
		expected := logPosition{sequence: 1}
		decoder := logDecoder{epoch: 2, epochSequence: 2, next: expected}
		decoder.visit = func(start logPosition, batch []byte) error {
			endBlock := start.block + uint64(countBlocks(len(batch), blockBytes))
			var payload []byte
			for _, block := range blocks[start.block:endBlock] {
				payload = append(payload, block[blockHeaderBytes:]...)
			}
			first, _ := decodeBlock(blocks[start.block], start.block)
			if start != expected || first.sequence != start.sequence || int(first.remainingBytes) != len(batch) || !bytes.HasPrefix(payload, batch) {
				t.Fatalf("batch of %d bytes at %+v does not match its blocks at %+v", len(batch), start, expected)
			}
			expected = logPosition{block: endBlock, sequence: start.sequence + 1}
			return nil
		}
		for number, block := range blocks {
			byteOrder.PutUint64(block[checksumBytes:], uint64(number))
			putChecksum(block)
			if err := decoder.consumeBlock(uint64(number), block); err != nil {
				t.Fatal(err)
			}
		}
		if decoder.next != expected {
			t.Fatalf("the log ends at %+v, expected %+v", decoder.next, expected)
		}
	})
}
