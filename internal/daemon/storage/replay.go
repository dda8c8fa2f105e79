package storage

// Replay changes nothing until it has read the whole log. It then commits its result with one
// manifest update, which needs no free space: the new epoch invalidates everything after the
// intact prefix, and the same update stores the damaged and copied flags.

import (
	"errors"
	"fmt"
	"slices"
)

func (l *segmentedLog) Replay(visit func(sequence uint64, batch []byte) error) (ReplayReport, error) {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	if next, _ := l.getPosition(); next.sequence != 0 {
		return ReplayReport{}, errors.New("storage: Replay was already called")
	}
	names, err := l.fs.ListDirectory(l.path)
	if err != nil {
		return ReplayReport{}, err
	}
	firstBlocks := parseNames(names, segmentPrefix)
	stored := l.manifest.current
	decoder := logDecoder{epoch: uint32(stored.epoch), epochSequence: stored.epochSequence, next: stored.start}
	decoder.visit = func(start logPosition, batch []byte) error {
		l.stateMutex.Lock()
		l.noteBatch(start)
		l.stateMutex.Unlock()
		return visit(start.sequence, batch)
	}
	unlisted, err := l.scanSegments(firstBlocks, &decoder)
	if err != nil {
		return ReplayReport{}, err
	}

	next := decoder.next
	flagsPending := next.sequence <= stored.epochSequence
	updated := stored
	isBehind, isSameBoot, isVerified := l.marker.compareDisk(stored.bootID, next.sequence)
	lacksOwnFlush := isBehind && isSameBoot || next.sequence < l.marker.findReplacedSequence(stored.bootID)
	isNewCopy := stored.identity != l.manifest.actualIdentity || isBehind || lacksOwnFlush
	updated.copied = stored.copied && flagsPending || isNewCopy
	// The marker of another boot may count the flushes of a discarded copy. A legacy zero block counts
	// only in a copy, which needs its peers or an operator anyway: a torn write may leave one too.
	isIncomplete := lacksOwnFlush || updated.copied && stored.isFilled && len(decoder.zeroBlocks) > 0
	hasCorruptTail := len(decoder.corruptBlocks) > 0
	// This includes a missing first segment after the switch, whose blocks the longer legacy file before it would supply.
	hasMisplacedSegment := stored.computeOriginChecksum(l.segments) != stored.originChecksum
	updated.damaged = stored.damaged && flagsPending || isIncomplete || hasCorruptTail || hasMisplacedSegment ||
		decoder.foundLoss || next.sequence < stored.durableSequence || l.endBlock != stored.endBlock
	updated.isFilled = len(decoder.zeroBlocks) == 0
	isVerified = isVerified && !updated.damaged
	if len(l.segments) == 0 {
		l.endBlock, next.block = stored.endBlock, stored.endBlock
		updated.firstBlock, updated.start, updated.isFirstSegmentFaulty = next.block, next, false
	} else {
		// The blocks before the start were not read. Recycling would move a corrupt one after the end, where it is damage.
		hasUnreadBlocks := stored.start.block > stored.firstBlock
		l.segments[0].isFaulty = stored.isFirstSegmentFaulty || hasUnreadBlocks
	}
	updated.endBlock, updated.identity = l.endBlock, l.manifest.actualIdentity
	updated.originChecksum = updated.computeOriginChecksum(l.segments)
	updated.epoch = max(stored.epoch, uint64(decoder.highestEpoch)) + 1
	updated.epochSequence, updated.durableSequence = next.sequence, next.sequence
	updated.bootID = l.bootID
	if isNewCopy || !isSameBoot {
		l.marker.recordReplacedBoot()
	}
	previousBootID := stored.bootID
	if !isSameBoot {
		previousBootID = 0 // the marker's sequence does not describe that boot
	}
	l.marker.beginHandover(previousBootID, l.bootID, isVerified)
	if err := l.manifest.save(updated); err != nil {
		return ReplayReport{}, err
	}
	l.marker.finishHandover(next.sequence)
	// The directory sync that precedes every extension makes these removals durable in time.
	if err := l.removeFiles(segmentPrefix, unlisted); err != nil {
		return ReplayReport{}, l.recordFailure(err)
	}
	// This erases the evidence of damage, so it follows the manifest update.
	err = l.resetBlocks(decoder.corruptBlocks)
	if err == nil {
		err = l.fillZeroBlocks(decoder.zeroBlocks)
	}
	// A sparse copy on a full disk must still start. The next start tries again.
	if err != nil && !isOutOfSpace(err) && !IsRetryable(err) {
		return ReplayReport{}, l.recordFailure(err)
	}
	if updated.hasSectorChecksums {
		l.EnableSectorChecksums()
	}

	l.epoch = uint32(updated.epoch)
	l.startBlock.Store(updated.start.block)
	if next.sequence > updated.start.sequence {
		l.checkedEndBlock = next.block
	}
	l.stateMutex.Lock()
	l.next = next
	l.stateMutex.Unlock()
	l.requestExtension()
	return ReplayReport{NextSequence: next.sequence, Damaged: updated.damaged, Copied: updated.copied, Verified: isVerified}, nil
}

// scanSegments decodes the listed segments up to the first gap, and sets l.segments and l.endBlock
// to them. It returns the first blocks of all other segment files.
func (l *segmentedLog) scanSegments(firstBlocks []uint64, decoder *logDecoder) (unlisted []uint64, err error) {
	stored := l.manifest.current
	l.segments, l.endBlock = nil, stored.firstBlock
	for index, firstBlock := range firstBlocks {
		isListed := firstBlock == l.endBlock && firstBlock < stored.endBlock
		limitBlock := stored.endBlock
		if index+1 < len(firstBlocks) {
			limitBlock = min(limitBlock, firstBlocks[index+1])
		}
		name := formatName(segmentPrefix, firstBlock)
		err := l.useFile(name, ModeRead, func(file File) error {
			if isListed {
				return l.scanSegment(file, limitBlock, decoder)
			}
			if firstBlock >= stored.endBlock {
				return l.examineSegment(file, firstBlock, decoder)
			}
			return nil
		})
		if err != nil {
			return nil, fmt.Errorf("replay %s: %w", l.joinPath(name), err)
		}
		if !isListed || l.endBlock == firstBlock {
			unlisted = append(unlisted, firstBlock)
		}
	}
	return unlisted, nil
}

// examineSegment examines a segment beyond the manifest's end. Append never writes to one, so a valid
// block there means that older files were restored over this directory.
func (l *segmentedLog) examineSegment(file File, firstBlock uint64, decoder *logDecoder) error {
	content, err := readAvailable(file, l.getBuffer(2*l.blockBytes), 0)
	if len(content) < 2*l.blockBytes {
		return err
	}
	format, headerErr := l.decodeSegmentHeader(content, firstBlock)
	if headerErr != nil {
		format = l.newFormat(firstBlock)
	}
	block := l.decodeBlock(segment{firstBlock: firstBlock, format: format}, firstBlock, content[l.blockBytes:])
	if block.state == blockComplete {
		decoder.noteUnreachableBlock(block.header, true)
	}
	return err
}

// scanSegment adds file as the segment at l.endBlock, unless its header is corrupt or that of another
// segment, or it ends before the start of the log. A truncated file becomes a shorter segment.
func (l *segmentedLog) scanSegment(file File, limitBlock uint64, decoder *logDecoder) error {
	buffer := ioBuffers.Get().(*ioBuffer)
	defer ioBuffers.Put(buffer)
	header, info, err := syncAndRead(file, buffer[:l.blockBytes])
	if err != nil {
		return err
	}
	format, err := l.decodeSegmentHeader(header, l.endBlock)
	if errors.Is(err, ErrNewerFormat) {
		return err
	}
	blockCount := max(0, info.SizeBytes/int64(l.blockBytes)-1)
	scanned := segment{firstBlock: l.endBlock, endBlock: min(limitBlock, l.endBlock+uint64(blockCount)), format: format}
	block := max(scanned.firstBlock, decoder.next.block)
	isDuplicate := !scanned.isLegacy() && slices.ContainsFunc(l.segments, func(earlier segment) bool { return earlier.format == format })
	if err != nil || isDuplicate || block >= scanned.endBlock {
		return nil
	}
	l.segments, l.endBlock = append(l.segments, scanned), scanned.endBlock
	for block < scanned.endBlock {
		blocks := buffer[:min(maxIOBytes, int(scanned.endBlock-block)*l.blockBytes)]
		if _, err := file.ReadAt(blocks, l.computeOffset(scanned, block)); err != nil {
			return err
		}
		for content := range slices.Chunk(blocks, l.blockBytes) {
			if err := decoder.consumeBlock(block, l.decodeBlock(scanned, block, content)); err != nil {
				return err
			}
			block++
		}
	}
	return nil
}
