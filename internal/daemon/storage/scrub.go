package storage

// A running node never reads its files, so damage would stay unnoticed until a restart, by when a majority
// could have it. A scrub finds it while the node's memory can still replace the files.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
)

// Damage is a corrupt file that Scrub has found. If both numbers are 0, the store has repaired it.
type Damage struct {
	Path string
	// CheckpointID is a checkpoint that the caller must replace.
	CheckpointID uint64
	// TruncateTo is the sequence to which the caller must truncate the log.
	TruncateTo uint64
}

type scrubber struct {
	*fileStore
	pause  func() bool
	report func(Damage)
	buffer *ioBuffer
}

func (s *fileStore) Scrub(pause func() bool, report func(Damage)) error {
	buffer := ioBuffers.Get().(*ioBuffer)
	defer ioBuffers.Put(buffer)
	scrub := scrubber{s, pause, report, buffer}
	steps := []func() error{
		s.getFailure, scrub.verifyManifest, scrub.verifyBlobs, scrub.verifySpareSegments, scrub.verifySegments, scrub.verifyUnwrittenBlocks,
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// isDamage includes an unreadable sector. A missing file was deleted by the store, or is left to CheckFiles.
func isDamage(err error) bool {
	return err != nil && !IsRetryable(err) && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, context.Canceled)
}

// verifyManifest rewrites an invalid slot while the other is valid.
func (s scrubber) verifyManifest() error {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	stored := newManifestFile(s.directory)
	if err := stored.load(); err != nil || bytes.Equal(stored.buffer[:stored.slotBytes], stored.buffer[stored.slotBytes:]) {
		return err
	}
	s.report(Damage{Path: s.joinPath(manifestName)})
	return s.saveManifest(func(*manifest) {})
}

func (s scrubber) verifyBlobs() error {
	for _, name := range slices.Sorted(maps.Keys(s.requiredBlobs.cloneNames())) {
		if !s.pause() {
			return context.Canceled
		}
		if !isDamage(s.verifyBlob(name)) {
			continue
		}
		if ids := parseNames([]string{name}, checkpointPrefix); len(ids) > 0 {
			s.report(Damage{Path: s.joinPath(name), CheckpointID: ids[0]})
			continue
		}
		s.report(Damage{Path: s.joinPath(name)})
		if err := s.rewriteClusterMap(); err != nil {
			return err
		}
	}
	return nil
}

func (s scrubber) verifyBlob(name string) error {
	return s.useFile(name, ModeRead, func(file File) error {
		reader := blobReader{blobCursor: s.newBlobCursor(name, file, s.buffer)}
		// An open file would keep the disk space of a deleted checkpoint.
		for s.requiredBlobs.hasName(name) {
			if _, err := reader.readChunk(); errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				return err
			} else if !s.pause() {
				return context.Canceled
			}
		}
		return nil
	})
}

func (s scrubber) rewriteClusterMap() error {
	s.mapMutex.Lock()
	defer s.mapMutex.Unlock()
	_, err := s.writeBlob(clusterMapName, bytes.NewReader(s.clusterMap))
	return err
}

// verifySpareSegments replaces an unwritten segment that is truncated. It has no data, but Replay would report damage.
func (s scrubber) verifySpareSegments() error {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	s.stateMutex.Lock()
	segments, nextBlock := slices.Clone(s.segments), s.next.block
	s.stateMutex.Unlock()
	for _, target := range segments {
		if target.firstBlock >= nextBlock && s.isTruncated(target) {
			s.report(Damage{Path: s.joinPath(formatName(segmentPrefix, target.firstBlock))})
			defer s.requestExtension()
			return s.releaseSegments(target.firstBlock, 0)
		}
	}
	return nil
}

func (s scrubber) verifySegments() error {
	s.stateMutex.Lock()
	segments, endBlock := slices.Clone(s.segments), s.next.block
	s.stateMutex.Unlock()
	for _, target := range segments {
		if err := s.verifySegmentHeader(target); err != nil {
			return err
		}
		for block := target.firstBlock; ; block += chunkBlocks {
			if block = max(block, s.startBlock.Load()); block >= min(target.endBlock, endBlock) {
				break
			} else if !s.pause() {
				return context.Canceled
			}
			blockCount := min(chunkBlocks, min(target.endBlock, endBlock)-block)
			// A segment that was dropped meanwhile may have been recycled.
			if isDamage(s.verifyBlocks(target, block, s.buffer[:int(blockCount)*s.blockBytes])) && block >= s.startBlock.Load() {
				// The repair also drops the later segments, which this pass has not verified.
				s.manifestMutex.Lock()
				s.markFaultySegments(target.firstBlock, endBlock)
				s.manifestMutex.Unlock()
				s.report(Damage{Path: s.joinPath(formatName(segmentPrefix, target.firstBlock)), TruncateTo: s.addTruncationPoint()})
				return nil
			}
		}
	}
	return nil
}

// markFaultySegments marks the segments that start from firstBlock up to endBlock. The caller holds manifestMutex.
func (l *segmentedLog) markFaultySegments(firstBlock, endBlock uint64) {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	for index := range l.segments {
		if target := &l.segments[index]; target.firstBlock >= firstBlock && target.firstBlock < endBlock {
			target.isFaulty = true
		}
	}
}

// addTruncationPoint lets Truncate drop all batches so far, although their segment is not full. It returns the next sequence.
func (l *segmentedLog) addTruncationPoint() uint64 {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	l.needsTruncationPoint = true
	return l.next.sequence
}

// verifySegmentHeader rewrites a corrupt header, which has no data, in place.
func (s scrubber) verifySegmentHeader(target segment) error {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	// Another file may have got the name since the scrub listed target.
	listed, ok := s.getSegment(target.firstBlock)
	if !ok || listed.firstBlock != target.firstBlock || listed.format != target.format {
		return nil
	}
	name, header := formatName(segmentPrefix, target.firstBlock), s.buffer[:s.blockBytes]
	err := s.useFile(name, ModeRead, func(file File) error {
		content, err := readAvailable(file, header, 0)
		format, headerErr := s.decodeSegmentHeader(content, target.firstBlock)
		if headerErr == nil && format != target.format {
			headerErr = ErrCorrupt
		}
		return cmp.Or(err, headerErr)
	})
	if !isDamage(err) {
		return nil
	}
	s.markFaultySegments(target.firstBlock, target.endBlock)
	s.report(Damage{Path: s.joinPath(name)})
	if err := s.checkWritable(); err != nil {
		return err
	}
	target.format.encodeSegmentHeader(header)
	return s.useFile(name, ModeOverwrite, func(file File) error { return s.recordFailure(writeAndSync(file, header, 0)) })
}
