package storage

// Append overwrites blocks that are already allocated, written and listed in the manifest, so a
// flush changes no file system metadata and cannot run out of space. segments.go keeps such
// blocks ahead of it.
//
// Lock order: appendMutex, manifestMutex, stateMutex. stateMutex is never held during I/O. Append takes
// manifestMutex only when it switches the format, has run out of blocks or has found a file changed.

import (
	"cmp"
	"errors"
	"fmt"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/base/invariant"
)

// maxRetainedBufferBytes bounds the memory that one large batch leaves allocated.
const maxRetainedBufferBytes = 1 << 20

var errNotReplayed = errors.New("storage: Replay must succeed before Append or Truncate")

// segment is a file of one header block and the log blocks from firstBlock up to endBlock.
type segment struct {
	firstBlock, endBlock uint64
	// format is set by the header of the file, and survives recycling.
	format blockFormat
	// firstBatch is the first batch that starts in this segment, or the first after damage; its sequence is 0 if there is none.
	firstBatch logPosition
	// isFaulty prevents recycling: the file may have a corrupt or unreadable sector. A change requires both mutexes.
	isFaulty bool
}

type segmentedLog struct {
	*directory
	ownerHash         uint64
	fullSegmentBlocks uint64

	// isSectorFormatEnabled only rises. It is set whenever a replayed manifest has hasSectorChecksums.
	isSectorFormatEnabled atomic.Bool
	// appendMutex keeps Append from the blocks that the scrub repairs.
	appendMutex sync.Mutex

	manifestMutex sync.Mutex
	manifest      *manifestFile
	// checkedEndBlock is where the log ended at the last CheckFiles.
	checkedEndBlock uint64
	// startBlock is the first block that a replay would read. It rises before a segment is dropped.
	startBlock atomic.Uint64

	stateMutex sync.Mutex
	segments   []segment
	endBlock   uint64
	// next is the position of the next batch; its sequence is 0 until Replay succeeds.
	next logPosition
	// claimedBlock is the end of the last batch that Append has begun.
	claimedBlock uint64
	// needsTruncationPoint makes the next batch the firstBatch of its segment.
	needsTruncationPoint bool
	markerState

	// Only Append uses these after Replay.
	epoch uint32
	// hasSwitchedFormat means that all blocks after the end of the log have sector checksums.
	hasSwitchedFormat bool
	buffer            []byte
	openFile          File
	openFirstBlock    uint64
	openName          string
	openInfo          FileInfo
	// openChangeTimeNs is the open segment's change time after the last flush.
	openChangeTimeNs int64

	// extendRequests wakes the goroutine that prepares segments; it is nil with an injected FS.
	extendRequests chan struct{}
}

func (l *segmentedLog) getPosition() (next logPosition, endBlock uint64) {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	return l.next, l.endBlock
}

// findSegment returns the segment that holds block. The caller holds stateMutex.
func (l *segmentedLog) findSegment(block uint64) *segment {
	return &l.segments[sort.Search(len(l.segments), func(i int) bool { return l.segments[i].endBlock > block })]
}

// getSegment returns the segment that holds block, if it is listed.
func (l *segmentedLog) getSegment(block uint64) (target segment, ok bool) {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	if len(l.segments) == 0 || block < l.segments[0].firstBlock || block >= l.endBlock {
		return segment{}, false
	}
	return *l.findSegment(block), true
}

// noteBatch records that a durable batch starts at start. The caller holds stateMutex.
func (l *segmentedLog) noteBatch(start logPosition) {
	if target := l.findSegment(start.block); target.firstBatch.sequence == 0 || l.needsTruncationPoint {
		target.firstBatch, l.needsTruncationPoint = start, false
	}
}

func (l *segmentedLog) computeOffset(target segment, block uint64) int64 {
	return int64(1+block-target.firstBlock) * int64(l.blockBytes)
}

func (l *segmentedLog) Append(sequence uint64, batch []byte) error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	if err := l.getFailure(); err != nil {
		return err
	}
	start, _ := l.getPosition()
	switch {
	case start.sequence == 0:
		return errNotReplayed
	case sequence != start.sequence:
		return fmt.Errorf("storage: batch has sequence %d, expected %d", sequence, start.sequence)
	case len(batch) > maxBatchBytes:
		return fmt.Errorf("storage: batch of %d bytes exceeds the limit of %d", len(batch), maxBatchBytes)
	}
	if err := l.switchToSectorFormat(); err != nil {
		return err
	}
	blockCount := countBlocks(len(batch), l.getPayloadBytes(l.hasSwitchedFormat))
	next := logPosition{block: start.block + uint64(blockCount), sequence: sequence + 1}
	if !l.claimBlocks(next.block) {
		if err := l.extendTo(next.block); err != nil {
			return err
		}
	}
	if err := l.writeBatch(start, next.block, batch); err != nil {
		return l.recordFailure(fmt.Errorf("flush batch %d to the log in %s: %w", sequence, l.path, err))
	}
	l.stateMutex.Lock()
	l.noteBatch(start)
	l.next = next
	l.marker.nextSequence.Store(next.sequence)
	l.stateMutex.Unlock()
	l.requestExtension()
	return nil
}

// claimBlocks keeps ReleaseSpareSegments from the blocks below endBlock, and reports whether they exist.
func (l *segmentedLog) claimBlocks(endBlock uint64) bool {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	l.claimedBlock = endBlock
	return endBlock <= l.endBlock
}

func (l *segmentedLog) MeasureBatch(batchBytes int) int {
	return countBlocks(batchBytes, l.getPayloadBytes(l.isSectorFormatEnabled.Load())) * l.blockBytes
}

func (l *segmentedLog) getBuffer(sizeBytes int) []byte {
	if sizeBytes > maxRetainedBufferBytes {
		return allocateAligned(sizeBytes, l.blockBytes)
	}
	if sizeBytes > len(l.buffer) {
		l.buffer = allocateAligned(2*sizeBytes, l.blockBytes)
	}
	return l.buffer[:sizeBytes]
}

// writeBatch makes batch durable in the blocks from start up to endBlock, with one flush for each segment that they touch.
func (l *segmentedLog) writeBatch(start logPosition, endBlock uint64, batch []byte) error {
	for block := start.block; block < endBlock; {
		target, _ := l.getSegment(block)
		if err := l.openSegment(target.firstBlock); err != nil {
			return err
		}
		partEndBlock := min(endBlock, target.endBlock)
		blocks := l.getBuffer(int(partEndBlock-block) * l.blockBytes)
		batch = l.encodeBlocks(target, block, blocks, start.sequence, batch)
		if partEndBlock == endBlock && len(batch) > 0 {
			invariant.Failf("batch %d has %d bytes left after its last block, %d", start.sequence, len(batch), endBlock-1)
		}
		timeBeforeNs, startTime := l.fs.GetChangeTimeNs(l.joinPath(l.openName)), time.Now()
		if err := writeAndSync(l.openFile, blocks, l.computeOffset(target, block)); err != nil {
			return err
		}
		if err := l.checkForeignChanges(block, partEndBlock, startTime, timeBeforeNs); err != nil {
			return err
		}
		block = partEndBlock
	}
	return nil
}

func (l *segmentedLog) openSegment(firstBlock uint64) error {
	if l.openFile != nil && l.openFirstBlock == firstBlock {
		return nil
	}
	if err := l.closeSegment(); err != nil {
		return err
	}
	name := formatName(segmentPrefix, firstBlock)
	info, err := l.fs.StatPath(l.joinPath(name))
	if err = cmp.Or(l.checkWritable(), err); err != nil {
		return err
	}
	file, err := l.fs.OpenFile(l.joinPath(name), ModeOverwrite)
	if err == nil {
		l.openFile, l.openFirstBlock, l.openName, l.openInfo = file, firstBlock, name, info
	}
	return err
}

func (l *segmentedLog) closeSegment() error {
	file := l.openFile
	if file == nil {
		return nil
	}
	l.openFile = nil
	return file.Close()
}

// saveManifest applies update and records how far the log is durable. added are the segments that update
// lists and l.segments lacks. The caller holds manifestMutex.
func (l *segmentedLog) saveManifest(update func(*manifest), added ...segment) error {
	// The update would hide an overwrite.
	if l.hasForeignManifestChange() {
		if err := cmp.Or(l.checkWritable(), l.checkManifestContent()); err != nil {
			return l.recordFailure(err)
		}
	}
	next, _ := l.getPosition()
	updated := l.manifest.current
	updated.durableSequence = next.sequence
	update(&updated)
	l.stateMutex.Lock()
	updated.originChecksum = updated.computeOriginChecksum(l.segments) + updated.computeOriginChecksum(added)
	l.stateMutex.Unlock()
	return l.manifest.save(updated)
}

// closeLog records the end of the log, so that corruption of the last batch is not taken for a torn tail.
func (l *segmentedLog) closeLog() (err error) {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	if next, _ := l.getPosition(); next.sequence > l.manifest.current.durableSequence && l.getFailure() == nil {
		err = l.saveManifest(func(*manifest) {})
	}
	_ = l.recordFailure(ErrClosed)
	return errors.Join(err, l.closeSegment())
}
