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
//   - A torn write leaves only valid sectors (sector_format.go), so a corrupt last batch differs from a torn one.

import "slices"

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

// encode leaves the checksum to the blockFormat.
func (h blockHeader) encode(block []byte) {
	byteOrder.PutUint64(block[8:], h.tag)
	byteOrder.PutUint64(block[16:], h.sequence)
	byteOrder.PutUint32(block[24:], h.epoch)
	byteOrder.PutUint32(block[28:], h.remainingBytes)
}

// blockFormat is the layout of one segment file. blockIndex counts its log blocks from 0.
type blockFormat interface {
	encodeSegmentHeader(block []byte)
	// getPayloadBytes returns how much of a batch a block holds.
	getPayloadBytes() int
	// encodeBlock stores header and at most getPayloadBytes of payload.
	encodeBlock(block []byte, blockIndex uint64, header blockHeader, payload []byte)
	encodeUnwrittenBlock(block []byte, blockIndex uint64)
	// decodeBlock returns the padded payload of a complete block. It may overwrite block after its header.
	decodeBlock(block []byte, blockIndex uint64) (payload []byte, state blockState)
}

type blockState uint8

const (
	// blockComplete has all sectors of one write of this block.
	blockComplete blockState = iota
	// blockIncomplete is unwritten, torn, or left from the earlier use of a recycled segment.
	blockIncomplete
	// blockCorrupt has a sector that no torn write leaves.
	blockCorrupt
	// blockZero is a legacy block of zeros, which is unwritten or corrupt: see manifest.isFilled.
	blockZero
)

// decodedBlock has a header and a payload only if it is complete.
type decodedBlock struct {
	state   blockState
	header  blockHeader
	payload []byte
}

func countBlocks(batchBytes, payloadBytes int) int {
	return max(1, divideRoundingUp(batchBytes, payloadBytes))
}

// encodeBlocks fills buffer with the blocks of target from firstBlock on, and returns the rest of batch.
func (l *segmentedLog) encodeBlocks(target segment, firstBlock uint64, buffer []byte, sequence uint64, batch []byte) []byte {
	payloadBytes := target.format.getPayloadBytes()
	block := firstBlock
	for content := range slices.Chunk(buffer, l.blockBytes) {
		header := blockHeader{tag: l.ownerHash + block, sequence: sequence, epoch: l.epoch, remainingBytes: uint32(len(batch))}
		target.format.encodeBlock(content, block-target.firstBlock, header, batch)
		batch = batch[min(len(batch), payloadBytes):]
		block++
	}
	return batch
}

// decodeBlock may overwrite content, which was read from block of target.
func (l *segmentedLog) decodeBlock(target segment, block uint64, content []byte) decodedBlock {
	payload, state := target.format.decodeBlock(content, block-target.firstBlock)
	if state != blockComplete {
		return decodedBlock{state: state}
	}
	header := blockHeader{
		tag:            byteOrder.Uint64(content[8:]),
		sequence:       byteOrder.Uint64(content[16:]),
		epoch:          byteOrder.Uint32(content[24:]),
		remainingBytes: byteOrder.Uint32(content[28:]),
	}
	if header.tag != l.ownerHash+block {
		return decodedBlock{state: blockIncomplete}
	}
	return decodedBlock{blockComplete, header, payload}
}

// copyPadded copies as much of src as fits, and clears the rest of dst.
func copyPadded(dst, src []byte) { clear(dst[copy(dst, src):]) }

func fillBytes(dst []byte) {
	dst[0] = fillByte
	for filledBytes := 1; filledBytes < len(dst); filledBytes *= 2 {
		copy(dst[filledBytes:], dst[:filledBytes])
	}
}

// logDecoder turns the block stream into batches.
type logDecoder struct {
	epoch         uint32
	epochSequence uint64
	visit         func(start logPosition, batch []byte) error

	// next is the start of the first batch that has not been visited.
	next logPosition
	// ended is set at the first block that does not continue the log.
	ended bool
	// foundLoss is set if a block proves that the log once reached further.
	foundLoss bool
	// corruptBlocks and zeroBlocks list the blocks after the intact prefix that have those states.
	corruptBlocks []uint64
	zeroBlocks    []uint64
	// highestEpoch exceeds epoch if the manifest was replaced by an older one.
	highestEpoch uint32
	previous     blockHeader
	batch        []byte
}

// consumeBlock must be called for every block from next.block to the end of the last segment, in order.
func (d *logDecoder) consumeBlock(number uint64, block decodedBlock) error {
	header, payload := block.header, block.payload
	if d.ended || block.state != blockComplete || !d.continuesLog(header, len(payload)) {
		d.ended = true
		switch block.state {
		case blockComplete:
			d.noteUnreachableBlock(header, header.sequence > d.next.sequence)
		case blockCorrupt:
			d.corruptBlocks = append(d.corruptBlocks, number)
		case blockZero:
			d.zeroBlocks = append(d.zeroBlocks, number)
		case blockIncomplete:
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
