package storage

// Up to protocol version 4, a log block has one checksum, so a corrupt last batch looks like a torn one.
// This file has that format and the switch from it. A directory must keep it while its node may go back to such a release.
//
// The switch is one manifest update between two batches: it ends the segments at the end of the log, records
// that end as durable, and makes every later segment one with sector checksums. So no batch has blocks of both formats,
// and the loss of any batch of this format is detected from then on.

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// legacyFormat is the blockFormat of a segment of version 1.
type legacyFormat struct {
	blockBytes int
}

func (legacyFormat) encodeSegmentHeader(block []byte) {
	clear(block)
	putFileHeader(block, segmentMagic, formatVersion)
}

func (f legacyFormat) getPayloadBytes() int { return f.blockBytes - blockHeaderBytes }

func (legacyFormat) encodeBlock(block []byte, _ uint64, header blockHeader, payload []byte) {
	header.encode(block)
	copyPadded(block[blockHeaderBytes:], payload)
	putChecksum(block)
}

// encodeUnwrittenBlock writes no zeros, so that at least a zeroed tail differs from a log that ends there.
func (legacyFormat) encodeUnwrittenBlock(block []byte, _ uint64) { fillBytes(block) }

func (legacyFormat) decodeBlock(block []byte, _ uint64) (payload []byte, state blockState) {
	switch {
	case hasValidChecksum(block):
		return block[blockHeaderBytes:], blockComplete
	case bytes.Count(block, []byte{0}) == len(block):
		return nil, blockZero
	default:
		return nil, blockIncomplete
	}
}

func (s segment) isLegacy() bool {
	_, ok := s.format.(legacyFormat)
	return ok
}

// fillZeroBlocks resets blocks, which are all that have the state blockZero, and then sets isFilled.
func (l *segmentedLog) fillZeroBlocks(blocks []uint64) error {
	if len(blocks) == 0 {
		return nil
	}
	if err := l.resetBlocks(blocks); err != nil {
		return err
	}
	updated := l.manifest.current
	updated.isFilled = true
	return l.manifest.save(updated)
}

func (l *segmentedLog) EnableSectorChecksums() { l.isSectorFormatEnabled.Store(true) }

// newFormat returns the format of a new segment at firstBlock. The caller holds manifestMutex.
func (l *segmentedLog) newFormat(firstBlock uint64) blockFormat {
	if l.manifest.current.hasSectorChecksums {
		return l.newSectorFormat(firstBlock)
	}
	return legacyFormat{l.blockBytes}
}

func (l *segmentedLog) getPayloadBytes(hasSectorChecksums bool) int {
	if hasSectorChecksums {
		return l.newSectorFormat(0).getPayloadBytes()
	}
	return legacyFormat{l.blockBytes}.getPayloadBytes()
}

// hasLegacySegmentFrom reports whether any block from block on has the legacy format.
func (l *segmentedLog) hasLegacySegmentFrom(block uint64) bool {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	return slices.ContainsFunc(l.segments, func(listed segment) bool { return listed.isLegacy() && listed.endBlock > block })
}

// switchToSectorFormat gives all blocks after the end of the log sector checksums, once that is enabled. It is repeated
// if damage has moved the end of the log back into a legacy segment. The caller holds appendMutex.
func (l *segmentedLog) switchToSectorFormat() error {
	if l.hasSwitchedFormat || !l.isSectorFormatEnabled.Load() {
		return nil
	}
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	next, _ := l.getPosition()
	if !l.manifest.current.hasSectorChecksums || l.hasLegacySegmentFrom(next.block) {
		if err := l.cutSegments(next.block); err != nil {
			return err
		}
	}
	l.hasSwitchedFormat = true
	return nil
}

// cutSegments drops the blocks from endBlock, the end of the log, on. The caller holds appendMutex and manifestMutex.
func (l *segmentedLog) cutSegments(endBlock uint64) error {
	// The listing includes the files of a recycling that failed.
	names, err := l.fs.ListDirectory(l.path)
	if err != nil {
		return err
	}
	// Replay takes a listed segment without a block after the start of the log for damage.
	isEmpty := l.manifest.current.start.block == endBlock
	firstRemovedBlock := endBlock
	if isEmpty {
		firstRemovedBlock = l.manifest.current.firstBlock
	}
	if err := l.saveManifest(func(m *manifest) {
		m.endBlock = endBlock
		m.hasSectorChecksums = true
		if isEmpty {
			m.firstBlock = endBlock
			m.isFirstSegmentFaulty = false
		}
	}); err != nil {
		return err
	}
	var retained []segment
	l.stateMutex.Lock()
	for _, listed := range l.segments {
		if listed.firstBlock < firstRemovedBlock {
			listed.endBlock = min(listed.endBlock, endBlock)
			retained = append(retained, listed)
		}
	}
	l.segments = retained
	l.endBlock = endBlock
	l.stateMutex.Unlock()
	// The directory sync that precedes every extension makes the removals durable in time.
	removed := slices.DeleteFunc(parseNames(names, segmentPrefix), func(block uint64) bool { return block < firstRemovedBlock })
	if err := errors.Join(l.closeSegment(), l.removeFiles(segmentPrefix, removed)); err != nil {
		// A file that remained would start inside a new segment. So the error is not wrapped, and only a restart retries.
		return l.recordFailure(fmt.Errorf("remove the spare legacy segments in %s: %s", l.path, err.Error()))
	}
	return nil
}
