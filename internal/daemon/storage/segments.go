package storage

// A segment file is durable under its final name before the manifest lists it, and the manifest
// drops it before it is renamed or removed. So every listed segment exists after any crash, and
// Replay may delete every other one.

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

const (
	defaultSegmentBytes = 8 << 20
	// Segments start at minSegmentBlocks and double, so that an idle node uses little disk.
	minSegmentBlocks = 64
	// maxSpareSegments bounds the recycled capacity ahead of the log.
	maxSpareSegments = 32
	// minSpareSegments stay when the disk is short of space, so that deletes continue even if it then fills.
	minSpareSegments = 3
)

// computeSegmentBlocks returns the capacity of a new segment once the log has reached nextBlock.
func (l *segmentedLog) computeSegmentBlocks(nextBlock uint64) uint64 {
	return min(l.fullSegmentBlocks, max(minSegmentBlocks, nextBlock))
}

// getTargetBlock returns how far the segments should reach, and whether they fall short of that.
func (l *segmentedLog) getTargetBlock() (targetBlock uint64, needed bool) {
	next, endBlock := l.getPosition()
	targetBlock = next.block + l.computeSegmentBlocks(next.block)
	return targetBlock, targetBlock > endBlock
}

func (l *segmentedLog) requestExtension() {
	if _, needed := l.getTargetBlock(); needed {
		select {
		case l.extendRequests <- struct{}{}:
		default:
		}
	}
}

// runExtender keeps one segment's capacity ahead of Append until ctx ends.
func (l *segmentedLog) runExtender(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.extendRequests:
			targetBlock, _ := l.getTargetBlock()
			_ = l.extendTo(targetBlock) // Append reports a permanent failure at once, and a retryable one when it needs the blocks.
		}
	}
}

// extendTo creates segments until they reach targetBlock. An error is permanent unless it is retryable.
func (l *segmentedLog) extendTo(targetBlock uint64) error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	for {
		_, endBlock := l.getPosition()
		if endBlock >= targetBlock {
			return nil
		}
		added := segment{firstBlock: endBlock, endBlock: endBlock + l.computeSegmentBlocks(endBlock), format: l.newFormat(endBlock)}
		err := l.createSegment(added)
		if err == nil {
			err = l.publishSegments([]segment{added})
		}
		if err != nil {
			return l.recordFailure(err)
		}
	}
}

// createSegment writes every block: with fallocate alone, each flush would also journal an extent conversion.
func (l *segmentedLog) createSegment(added segment) error {
	sizeBytes := l.computeOffset(added, added.endBlock)
	freeBytes, err := l.fs.FreeBytes(l.path)
	if err != nil {
		return err
	}
	if freeBytes < sizeBytes {
		return fmt.Errorf("%w: a log segment needs %d bytes and %s has %d free", ErrDiskFull, sizeBytes, l.path, freeBytes)
	}
	return l.createFile(formatName(segmentPrefix, added.firstBlock), func(file File) error {
		buffer := ioBuffers.Get().(*ioBuffer)
		defer ioBuffers.Put(buffer)
		for offset := int64(0); offset < sizeBytes; offset += maxIOBytes {
			chunk := buffer[:min(maxIOBytes, sizeBytes-offset)]
			if offset == 0 {
				added.format.encodeSegmentHeader(chunk[:l.blockBytes])
				l.encodeUnwrittenBlocks(added, added.firstBlock, chunk[l.blockBytes:])
			} else {
				l.encodeUnwrittenBlocks(added, added.firstBlock+uint64(offset)/uint64(l.blockBytes)-1, chunk)
			}
			if _, err := file.WriteAt(chunk, offset); err != nil {
				return err
			}
		}
		return nil
	})
}

// publishSegments hands durable segment files to Append. The caller holds manifestMutex.
func (l *segmentedLog) publishSegments(added []segment) error {
	endBlock := added[len(added)-1].endBlock
	if err := l.saveManifest(func(m *manifest) { m.endBlock = endBlock }, added...); err != nil {
		return err
	}
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	l.segments, l.endBlock = append(l.segments, added...), endBlock
	return nil
}

func (l *segmentedLog) Truncate(before uint64) error {
	obsolete, err := l.dropSegments(before)
	// Removal can be slow, so it runs outside manifestMutex.
	return errors.Join(err, l.removeFiles(segmentPrefix, obsolete))
}

// dropSegments drops the segments that only contain batches below before, and returns the first
// blocks of those that it did not recycle.
func (l *segmentedLog) dropSegments(before uint64) (obsolete []uint64, err error) {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	if err := l.getFailure(); err != nil {
		return nil, err
	}
	if next, _ := l.getPosition(); next.sequence == 0 {
		return nil, errNotReplayed
	}
	dropped, retained := l.findDroppable(before)
	if len(dropped) == 0 && retained.firstBatch.sequence <= l.manifest.current.start.sequence {
		return nil, nil
	}
	if err := l.saveManifest(func(m *manifest) {
		m.firstBlock, m.start, m.isFirstSegmentFaulty = retained.firstBlock, retained.firstBatch, retained.isFaulty
	}); err != nil {
		return nil, err
	}
	l.startBlock.Store(retained.firstBatch.block)
	l.stateMutex.Lock()
	l.segments = l.segments[len(dropped):]
	l.stateMutex.Unlock()
	return l.recycleSegments(dropped)
}

func (l *segmentedLog) ReleaseSpareSegments() error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	return l.releaseSegments(0, minSpareSegments*l.fullSegmentBlocks)
}

// releaseSegments removes the segments that start at or after firstBlock, and at least spareBlocks ahead of Append.
// The caller holds manifestMutex.
func (l *segmentedLog) releaseSegments(firstBlock, spareBlocks uint64) error {
	l.stateMutex.Lock()
	segments, endBlock := l.segments, l.endBlock
	firstBlock = max(firstBlock, max(l.next.block, l.claimedBlock)+spareBlocks)
	var released []uint64
	for last := len(segments) - 1; last > 0 && segments[last].firstBlock >= firstBlock; last-- {
		l.segments, l.endBlock, released = segments[:last], segments[last].firstBlock, append(released, segments[last].firstBlock)
	}
	l.stateMutex.Unlock()
	if len(released) == 0 {
		return nil
	}
	if err := l.saveManifest(func(m *manifest) { m.endBlock = slices.Min(released) }); err != nil {
		l.stateMutex.Lock()
		defer l.stateMutex.Unlock()
		l.segments, l.endBlock = segments, endBlock
		return err
	}
	// The mutex keeps an extension from creating these names meanwhile.
	return l.recordFailure(l.removeFiles(segmentPrefix, released))
}

// findDroppable returns the droppable prefix of l.segments and the segment after it.
func (l *segmentedLog) findDroppable(before uint64) (dropped []segment, retained segment) {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	for index, candidate := range slices.Backward(l.segments) {
		if sequence := candidate.firstBatch.sequence; sequence != 0 && sequence <= before {
			return l.segments[:index], candidate
		}
	}
	return nil, segment{}
}

// isTruncated reports whether the file of target lacks blocks. A missing file is left to CheckFiles.
func (l *segmentedLog) isTruncated(target segment) bool {
	info, err := l.fs.StatPath(l.joinPath(formatName(segmentPrefix, target.firstBlock)))
	return err == nil && info.SizeBytes < l.computeOffset(target, target.endBlock)
}

// recycleSegments renames full-size segments to the end of the log, which saves filling a new one.
func (l *segmentedLog) recycleSegments(dropped []segment) (obsolete []uint64, err error) {
	next, endBlock := l.getPosition()
	var recycled []segment
	for _, candidate := range dropped {
		isReusable := candidate.endBlock-candidate.firstBlock == l.fullSegmentBlocks && !candidate.isFaulty
		hasCurrentFormat := candidate.isLegacy() != l.manifest.current.hasSectorChecksums
		if isReusable && hasCurrentFormat && endBlock-next.block < maxSpareSegments*l.fullSegmentBlocks && !l.isTruncated(candidate) {
			err := l.renameFile(formatName(segmentPrefix, candidate.firstBlock), formatName(segmentPrefix, endBlock))
			if err == nil {
				recycled = append(recycled, segment{firstBlock: endBlock, endBlock: endBlock + l.fullSegmentBlocks, format: candidate.format})
				endBlock += l.fullSegmentBlocks
				continue
			}
			if !isOutOfSpace(err) && !IsRetryable(err) {
				return nil, l.recordFailure(err)
			}
		}
		obsolete = append(obsolete, candidate.firstBlock)
	}
	if len(recycled) == 0 {
		return obsolete, nil
	}
	// After a retryable error, the next extension replaces the renamed files.
	if err := l.syncEntries(); err != nil {
		return obsolete, err
	}
	return obsolete, l.publishSegments(recycled)
}
