package storage

// The log is one stream of numbered blocks; a batch occupies consecutive whole blocks.
//
//   - A block is never shared or rewritten, so a torn write cannot damage an earlier batch.
//   - Every block starts with a header, so user bytes are never parsed as one.
//   - The header names the block's number and owner, so stale blocks of a recycled segment are invalid.
//   - The header names the epoch, so blocks that an earlier Replay dropped stay invalid, and cannot
//     combine with the blocks of a later torn batch of the same sequence.
//   - A batch is written only after its predecessor is durable, so a valid block of a later batch
//     proves that an invalid batch is corrupt, not torn.
//   - An unwritten block contains fillByte, so a zeroed tail differs from a log that ends there.

import (
	"bytes"
	"slices"
)

const (
	// The block header is checksum (8), tag (8), sequence (8), epoch (4), remaining batch bytes (4).
	blockHeaderBytes = 32
	maxBatchBytes    = 1 << 30
	fillByte         = 0xff
)

type blockHeader struct {
	// tag is the block number plus a hash of the cluster and node names.
	tag      uint64
	sequence uint64
	epoch    uint32
	// remainingBytes counts the batch from this block's payload to its end.
	remainingBytes uint32
}

func countBlocks(batchBytes, blockBytes int) int {
	return max(1, divideRoundingUp(batchBytes, blockBytes-blockHeaderBytes))
}

// encodeBlocks fills dst with the blocks of batch. first describes the first of them.
func encodeBlocks(dst []byte, blockBytes int, first blockHeader, batch []byte) {
	for block := range slices.Chunk(dst, blockBytes) {
		byteOrder.PutUint64(block[8:], first.tag)
		byteOrder.PutUint64(block[16:], first.sequence)
		byteOrder.PutUint32(block[24:], first.epoch)
		byteOrder.PutUint32(block[28:], uint32(len(batch)))
		copiedBytes := copy(block[blockHeaderBytes:], batch)
		clear(block[blockHeaderBytes+copiedBytes:])
		putChecksum(block)
		batch = batch[copiedBytes:]
		first.tag++
	}
}

func decodeBlock(block []byte, expectedTag uint64) (header blockHeader, valid bool) {
	header = blockHeader{
		tag:            byteOrder.Uint64(block[8:]),
		sequence:       byteOrder.Uint64(block[16:]),
		epoch:          byteOrder.Uint32(block[24:]),
		remainingBytes: byteOrder.Uint32(block[28:]),
	}
	return header, header.tag == expectedTag && hasValidChecksum(block)
}

// logDecoder turns the block stream into batches.
type logDecoder struct {
	ownerHash     uint64
	epoch         uint32
	epochSequence uint64
	visit         func(start logPosition, batch []byte) error

	// next is the start of the first batch that has not been visited.
	next logPosition
	// ended is set at the first block that does not continue the log.
	ended bool
	// foundLoss is set if a block proves that the log once reached further.
	foundLoss bool
	// zeroBlocks lists the blocks after the intact prefix that contain only zeros.
	zeroBlocks []uint64
	// highestEpoch exceeds epoch if the manifest was replaced by an older one.
	highestEpoch uint32
	previous     blockHeader
	batch        []byte
}

// consumeBlock must be called for every block from next.block to the end of the last segment, in order.
func (d *logDecoder) consumeBlock(number uint64, block []byte) error {
	header, valid := decodeBlock(block, d.ownerHash+number)
	payload := block[blockHeaderBytes:]
	if d.ended || !valid || !d.continuesLog(header, len(payload)) {
		d.ended = true
		if bytes.Count(block, []byte{0}) == len(block) {
			d.zeroBlocks = append(d.zeroBlocks, number)
		}
		if valid {
			d.noteUnreachableBlock(header, header.sequence > d.next.sequence)
		}
		return nil
	}
	d.previous = header
	d.batch = append(d.batch, payload[:min(len(payload), int(header.remainingBytes))]...)
	if int(header.remainingBytes) > len(payload) {
		return nil
	}
	start, batch := d.next, d.batch
	d.next, d.batch = logPosition{block: number + 1, sequence: start.sequence + 1}, batch[:0]
	return d.visit(start, batch)
}

// noteUnreachableBlock examines a valid block outside the intact prefix. provesLoss is false if a
// torn batch of the current epoch could have left it.
func (d *logDecoder) noteUnreachableBlock(header blockHeader, provesLoss bool) {
	d.foundLoss = d.foundLoss || header.epoch > d.epoch || header.epoch == d.epoch && provesLoss
	d.highestEpoch = max(d.highestEpoch, header.epoch)
}

func (d *logDecoder) continuesLog(header blockHeader, payloadBytes int) bool {
	switch {
	case header.sequence != d.next.sequence:
		return false
	case len(d.batch) > 0:
		return header.epoch == d.previous.epoch && header.remainingBytes == d.previous.remainingBytes-uint32(payloadBytes)
	case header.sequence >= d.epochSequence:
		return header.epoch == d.epoch
	default:
		return header.epoch >= d.previous.epoch
	}
}
