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
	decoder := logDecoder{ownerHash: l.ownerHash, epoch: uint32(stored.epoch), epochSequence: stored.epochSequence, next: stored.start}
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
	// The marker of another boot may count the flushes of a discarded copy. A zero block counts
	// only in a copy, which needs its peers or an operator anyway: a torn write may leave one too.
	isIncomplete := lacksOwnFlush || updated.copied && stored.isFilled && len(decoder.zeroBlocks) > 0
	updated.damaged = stored.damaged && flagsPending || isIncomplete ||
		decoder.foundLoss || next.sequence < stored.durableSequence || l.endBlock != stored.endBlock
	updated.isFilled = len(decoder.zeroBlocks) == 0
	isVerified = isVerified && !updated.damaged
	if len(l.segments) == 0 {
		l.endBlock, next.block = stored.endBlock, stored.endBlock
		updated.firstBlock, updated.start, updated.isFirstSegmentFaulty = next.block, next, false
	} else {
		l.segments[0].isFaulty = stored.isFirstSegmentFaulty
	}
	updated.endBlock, updated.identity = l.endBlock, l.manifest.actualIdentity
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
	// A sparse copy on a full disk must still start. The next start tries again.
	if err := l.fillZeroBlocks(decoder.zeroBlocks); err != nil && !isOutOfSpace(err) && !IsRetryable(err) {
		return ReplayReport{}, l.recordFailure(err)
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

// fillZeroBlocks overwrites blocks, which ascend and follow the end of the log, with fillByte, and then sets isFilled.
func (l *segmentedLog) fillZeroBlocks(blocks []uint64) error {
	if len(blocks) == 0 {
		return nil
	}
	buffer := ioBuffers.Get().(*ioBuffer)
	defer ioBuffers.Put(buffer)
	fillBytes(buffer[:maxIOBytes])
	for len(blocks) > 0 {
		target := *l.findSegment(blocks[0])
		err := l.useFile(formatName(segmentPrefix, target.firstBlock), ModeOverwrite, func(file File) error {
			for len(blocks) > 0 && blocks[0] < target.endBlock {
				count, maxCount := 1, min(len(blocks), maxIOBytes/l.blockBytes, int(target.endBlock-blocks[0]))
				for count < maxCount && blocks[count] == blocks[count-1]+1 {
					count++
				}
				if _, err := file.WriteAt(buffer[:count*l.blockBytes], l.computeOffset(target, blocks[0])); err != nil {
					return err
				}
				blocks = blocks[count:]
			}
			return file.Sync()
		})
		if err != nil {
			return fmt.Errorf("fill the unwritten log blocks in %s: %w", l.path, err)
		}
	}
	updated := l.manifest.current
	updated.isFilled = true
	return l.manifest.save(updated)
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
	block, err := readAvailable(file, l.getBuffer(l.blockBytes), int64(l.blockBytes))
	if len(block) == l.blockBytes {
		if header, valid := decodeBlock(block, l.ownerHash+firstBlock); valid {
			decoder.noteUnreachableBlock(header, true)
		}
	}
	return err
}

// scanSegment adds file as the segment at l.endBlock, unless its header is corrupt or it ends
// before the start of the log. A truncated file becomes a shorter segment.
func (l *segmentedLog) scanSegment(file File, limitBlock uint64, decoder *logDecoder) error {
	buffer := ioBuffers.Get().(*ioBuffer)
	defer ioBuffers.Put(buffer)
	header, info, err := syncAndRead(file, buffer[:l.blockBytes])
	if err != nil {
		return err
	}
	err = checkFileHeader(header, segmentMagic)
	if errors.Is(err, ErrNewerFormat) {
		return err
	}
	blockCount := max(0, info.SizeBytes/int64(l.blockBytes)-1)
	scanned := segment{firstBlock: l.endBlock, endBlock: min(limitBlock, l.endBlock+uint64(blockCount))}
	block := max(scanned.firstBlock, decoder.next.block)
	if err != nil || block >= scanned.endBlock {
		return nil
	}
	l.segments, l.endBlock = append(l.segments, scanned), scanned.endBlock
	for block < scanned.endBlock {
		blocks := buffer[:min(maxIOBytes, int(scanned.endBlock-block)*l.blockBytes)]
		if _, err := file.ReadAt(blocks, l.computeOffset(scanned, block)); err != nil {
			return err
		}
		for content := range slices.Chunk(blocks, l.blockBytes) {
			if err := decoder.consumeBlock(block, content); err != nil {
				return err
			}
			block++
		}
	}
	return nil
}
