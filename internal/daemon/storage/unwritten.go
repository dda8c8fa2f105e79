package storage

// The blocks after the end of the log contain no batch, but Replay reads them, and a corrupt one is damage:
// it may have held a flushed batch. So each start and the scrub rewrite the corrupt ones.

import (
	"context"
	"fmt"
	"slices"
)

// encodeUnwrittenBlocks fills buffer with the unwritten blocks of target from firstBlock on.
func (l *segmentedLog) encodeUnwrittenBlocks(target segment, firstBlock uint64, buffer []byte) {
	blockIndex := firstBlock - target.firstBlock
	for block := range slices.Chunk(buffer, l.blockBytes) {
		target.format.encodeUnwrittenBlock(block, blockIndex)
		blockIndex++
	}
}

// resetBlocks makes blocks, which ascend and follow the end of the log, unwritten.
// The caller holds manifestMutex, and excludes Append.
func (l *segmentedLog) resetBlocks(blocks []uint64) error {
	buffer := ioBuffers.Get().(*ioBuffer)
	defer ioBuffers.Put(buffer)
	for len(blocks) > 0 {
		target, _ := l.getSegment(blocks[0])
		err := l.useFile(formatName(segmentPrefix, target.firstBlock), ModeOverwrite, func(file File) error {
			for len(blocks) > 0 && blocks[0] < target.endBlock {
				count := 1
				maxCount := min(len(blocks), maxIOBytes/l.blockBytes, int(target.endBlock-blocks[0]))
				for count < maxCount && blocks[count] == blocks[count-1]+1 {
					count++
				}
				l.encodeUnwrittenBlocks(target, blocks[0], buffer[:count*l.blockBytes])
				if _, err := file.WriteAt(buffer[:count*l.blockBytes], l.computeOffset(target, blocks[0])); err != nil {
					return err
				}
				blocks = blocks[count:]
			}
			return file.Sync()
		})
		if err != nil {
			return fmt.Errorf("rewrite the unwritten log blocks in %s: %w", l.path, err)
		}
	}
	return nil
}

// verifyUnwrittenBlocks repairs corrupt sectors after the end of the log, and reports each segment once.
func (s scrubber) verifyUnwrittenBlocks() error {
	next, endBlock := s.getPosition()
	reportedPath := ""
	for block := next.block; block < endBlock; {
		target, ok := s.getSegment(block)
		if !ok {
			return nil
		}
		if target.isLegacy() {
			block = target.endBlock
			continue
		}
		if !s.pause() {
			return context.Canceled
		}
		chunkEndBlock := min(block+chunkBlocks, target.endBlock)
		// A read that overlaps a write may return part of a sector, so only the repair's own read counts.
		if len(s.listCorruptBlocks(target, block, chunkEndBlock)) > 0 {
			isRepaired, err := s.repairUnwrittenBlocks(block, chunkEndBlock)
			path := s.joinPath(formatName(segmentPrefix, target.firstBlock))
			if isRepaired && path != reportedPath {
				reportedPath = path
				s.report(Damage{Path: path})
			}
			if err != nil {
				return err
			}
		}
		next, _ = s.getPosition()
		block = max(chunkEndBlock, next.block)
	}
	return nil
}

// repairUnwrittenBlocks rewrites the corrupt blocks from firstBlock up to endBlock that still follow the end of the log.
func (s scrubber) repairUnwrittenBlocks(firstBlock, endBlock uint64) (isRepaired bool, err error) {
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	next, _ := s.getPosition()
	firstBlock = max(firstBlock, next.block)
	target, ok := s.getSegment(firstBlock)
	// A write would leave a hole in a truncated file, which verifySpareSegments replaces or Append refuses.
	if !ok || firstBlock >= endBlock || s.isTruncated(target) {
		return false, nil
	}
	corrupt := s.listCorruptBlocks(target, firstBlock, min(endBlock, target.endBlock))
	if len(corrupt) == 0 {
		return false, nil
	}
	if err := s.checkWritable(); err != nil {
		return false, err
	}
	s.markFaultySegments(target.firstBlock, target.endBlock)
	return true, s.recordFailure(s.resetBlocks(corrupt))
}

// listCorruptBlocks examines the blocks of target from firstBlock up to endBlock. If they are unreadable, it lists all.
func (s scrubber) listCorruptBlocks(target segment, firstBlock, endBlock uint64) (corrupt []uint64) {
	buffer := s.buffer[:int(endBlock-firstBlock)*s.blockBytes]
	readErr := s.readBlocks(target, firstBlock, buffer)
	if readErr != nil && !isDamage(readErr) {
		return nil
	}
	block := firstBlock
	for content := range slices.Chunk(buffer, s.blockBytes) {
		if readErr != nil || s.decodeBlock(target, block, content).state == blockCorrupt {
			corrupt = append(corrupt, block)
		}
		block++
	}
	return corrupt
}
