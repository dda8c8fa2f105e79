package storage

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
)

// FuzzLogDecoder gives every block a valid tag and checksum, so that arbitrary headers reach the
// decoder. Each visited batch must be the payload of exactly the blocks that it occupies.
func FuzzLogDecoder(f *testing.F) {
	const blockBytes = 64
	log := &segmentedLog{directory: &directory{blockBytes: blockBytes}, epoch: 1}
	target := segment{format: legacyFormat{blockBytes}}
	stream := make([]byte, 4*blockBytes)
	log.encodeBlocks(target, 0, stream[:3*blockBytes], 1, bytes.Repeat([]byte("batch"), 15))
	log.epoch = 2
	log.encodeBlocks(target, 3, stream[3*blockBytes:], 2, nil)
	f.Add(stream)
	f.Fuzz(func(t *testing.T, input []byte) {
		blocks := slices.Collect(slices.Chunk(slices.Clone(input[:len(input)/blockBytes*blockBytes]), blockBytes))
		expected := logPosition{sequence: 1}
		decoder := logDecoder{epoch: 2, epochSequence: 2, next: expected}
		decoder.visit = func(start logPosition, batch []byte) error {
			endBlock := start.block + uint64(countBlocks(len(batch), target.format.getPayloadBytes()))
			var payload []byte
			for _, block := range blocks[start.block:endBlock] {
				payload = append(payload, block[blockHeaderBytes:]...)
			}
			first := log.decodeBlock(target, start.block, blocks[start.block]).header
			if start != expected || first.sequence != start.sequence || int(first.remainingBytes) != len(batch) || !bytes.HasPrefix(payload, batch) {
				t.Fatalf("batch of %d bytes at %+v does not match its blocks at %+v", len(batch), start, expected)
			}
			expected = logPosition{block: endBlock, sequence: start.sequence + 1}
			return nil
		}
		for number, block := range blocks {
			byteOrder.PutUint64(block[checksumBytes:], uint64(number))
			putChecksum(block)
			if err := decoder.consumeBlock(uint64(number), log.decodeBlock(target, uint64(number), block)); err != nil {
				t.Fatal(err)
			}
		}
		if decoder.next != expected {
			t.Fatalf("the log ends at %+v, expected %+v", decoder.next, expected)
		}
	})
}

func newRealSizeLog() *segmentedLog {
	return &segmentedLog{directory: &directory{fs: osFS{}, blockBytes: osBlockBytes}, ownerHash: 0x0123456789abcdef, epoch: 3}
}

func TestEveryMixOfOldAndNewSectorsIsIncomplete(t *testing.T) {
	const block, sectorCount = 70, osBlockBytes / osSectorBytes
	log := newRealSizeLog()
	target := segment{firstBlock: 64, format: log.newSectorFormat(0)}
	payload := bytes.Repeat([]byte("new"), osBlockBytes)[:target.format.getPayloadBytes()]
	written, unwritten, recycled := make([]byte, osBlockBytes), make([]byte, osBlockBytes), make([]byte, osBlockBytes)
	log.encodeBlocks(target, block, written, 9, payload)
	log.encodeUnwrittenBlocks(target, block, unwritten)
	log.encodeBlocks(segment{format: target.format}, block-64, recycled, 2, []byte("old"))
	for _, old := range [][]byte{unwritten, recycled} {
		for newSectorMask := range 1 << sectorCount {
			mixed := slices.Clone(old)
			for sector := range sectorCount {
				if newSectorMask>>sector&1 == 1 {
					copy(mixed[sector*osSectorBytes:][:osSectorBytes], written[sector*osSectorBytes:])
				}
			}
			expected := decodedBlock{state: blockIncomplete}
			if newSectorMask == 1<<sectorCount-1 {
				expected = decodedBlock{state: blockComplete, payload: payload}
			}
			if actual := log.decodeBlock(target, block, mixed); actual.state != expected.state || !bytes.Equal(actual.payload, expected.payload) {
				t.Fatalf("with the new sectors %08b, the state is %d, expected %d, or the payload differs", newSectorMask, actual.state, expected.state)
			}
		}
	}
}

// The expected values detect a change of the stored format.
func TestSectorFormatIsStable(t *testing.T) {
	log := newRealSizeLog()
	target := segment{firstBlock: 128, format: log.newSectorFormat(64)}
	file := make([]byte, 4*osBlockBytes)
	target.format.encodeSegmentHeader(file[:osBlockBytes])
	log.encodeBlocks(target, 128, file[osBlockBytes:3*osBlockBytes], 9, bytes.Repeat([]byte("batch"), 1000))
	log.encodeUnwrittenBlocks(target, 130, file[3*osBlockBytes:])
	if actual, expected := fmt.Sprintf("%x", sha256.Sum256(file)), "71dd28e543c59d86f9eb1d627123c5ac9c98fa4a9edd093247a632afbc8f2fdd"; actual != expected {
		t.Fatalf("the SHA-256 of the segment is %s, expected %s", actual, expected)
	}
}

func BenchmarkEncodeBlocks(b *testing.B) {
	log := newRealSizeLog()
	for _, batchBytes := range []int{300, 8000, 256_000} {
		for _, format := range []blockFormat{legacyFormat{osBlockBytes}, log.newSectorFormat(0)} {
			b.Run(fmt.Sprintf("%d/%T", batchBytes, format), func(b *testing.B) {
				batch := bytes.Repeat([]byte{1}, batchBytes)
				blocks := log.getBuffer(countBlocks(batchBytes, format.getPayloadBytes()) * osBlockBytes)
				b.ReportAllocs()
				for b.Loop() {
					log.encodeBlocks(segment{format: format}, 0, blocks, 1, batch)
				}
			})
		}
	}
}
