package storage

// An open file outlives its name, so writes still succeed after the directory has been deleted,
// replaced or unmounted. Three checks turn that into a permanent failure:
//
//   - Append looks up the segment's path after every flush, so no batch is acknowledged in a file
//     that a restart would not find. It also looks for changes by other programs: see changes.go.
//   - Every other change first looks up the manifest, so none touches a directory that replaced this one.
//   - CheckFiles covers an idle store, the files that are not being written, and overwrites in place.

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
)

// nameSet contains the blobs that must exist.
type nameSet struct {
	mutex sync.Mutex
	names map[string]bool
	// unread contains the files that Open found, until they are read, written or deleted.
	unread map[string]bool
}

// noteRead requires a blob of an earlier process. It never requires one again that was deleted during the read.
func (s *nameSet) noteRead(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unread[name] {
		s.names[name] = true
		delete(s.unread, name)
	}
}

func (s *nameSet) setName(name string, isRequired bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.unread, name)
	if isRequired {
		s.names[name] = true
	} else {
		delete(s.names, name)
	}
}

func (s *nameSet) hasName(name string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.names[name]
}

func (s *nameSet) cloneNames() map[string]bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.names)
}

func (d *directory) recordMissing(name string) error {
	return d.recordFailure(fmt.Errorf("%w: %s", ErrFileMissing, d.joinPath(name)))
}

// requireSameFile fails the store unless name still refers to the file that expected describes.
func (d *directory) requireSameFile(name string, expected FileInfo) error {
	actual, err := d.fs.StatPath(d.joinPath(name))
	if errors.Is(err, fs.ErrNotExist) || err == nil && actual != expected {
		return d.recordMissing(name)
	}
	return d.recordFailure(err)
}

// checkWritable precedes every change of a name or of the manifest.
func (d *directory) checkWritable() error {
	if err := d.getFailure(); err != nil || d.manifestInfo == (FileInfo{}) {
		return err
	}
	return d.requireSameFile(manifestName, d.manifestInfo)
}

func (l *segmentedLog) CheckFiles() error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	return l.checkAllFiles()
}

// checkAllFiles requires manifestMutex.
func (l *segmentedLog) checkAllFiles() error {
	for _, check := range []func() error{l.checkWritable, l.checkNames, l.checkManifestContent, l.checkLastBlock} {
		if err := check(); err != nil {
			return l.recordFailure(err)
		}
	}
	return nil
}

func (l *segmentedLog) checkNames() error {
	blobsBefore := l.requiredBlobs.cloneNames()
	present, err := l.fs.ListDirectory(l.path)
	if err != nil {
		return err
	}
	// A blob that was created or deleted during the listing may be absent from it.
	required := slices.DeleteFunc(slices.Sorted(maps.Keys(l.requiredBlobs.cloneNames())), func(name string) bool { return !blobsBefore[name] })
	l.stateMutex.Lock()
	for _, listed := range l.segments {
		required = append(required, formatName(segmentPrefix, listed.firstBlock))
	}
	l.stateMutex.Unlock()
	for _, name := range required {
		if _, found := slices.BinarySearch(present, name); !found {
			return l.recordMissing(name)
		}
	}
	return nil
}

func (l *segmentedLog) checkManifestContent() error {
	stored, changeTimeNs := newManifestFile(l.directory), l.fs.GetChangeTimeNs(l.joinPath(manifestName))
	if err := stored.load(); err != nil && !errors.Is(err, ErrCorrupt) {
		return err
	}
	if stored.current != l.manifest.current {
		return l.recordMissing(manifestName)
	}
	l.manifest.changeTimeNs.Store(changeTimeNs)
	return nil
}

// checkLastBlock reads the block that ended the log at the previous call: later appends would hide an overwrite.
func (l *segmentedLog) checkLastBlock() error {
	block := l.checkedEndBlock - 1
	if next, _ := l.getPosition(); next.sequence > l.manifest.current.start.sequence {
		l.checkedEndBlock = next.block
	}
	return l.requireBlock(block)
}

// requireBlock fails the store unless a written block is valid, or is not part of the log.
func (l *segmentedLog) requireBlock(block uint64) error {
	target, ok := l.getSegment(block)
	if !ok || block < l.startBlock.Load() {
		return nil
	}
	err := l.verifyBlocks(target, block, allocateAligned(l.blockBytes, l.blockBytes))
	if errors.Is(err, ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
		return l.recordMissing(formatName(segmentPrefix, target.firstBlock))
	}
	return err
}

// verifyBlocks reads the blocks of target from firstBlock on into buffer, and returns ErrCorrupt unless all are complete.
func (l *segmentedLog) verifyBlocks(target segment, firstBlock uint64, buffer []byte) error {
	if err := l.readBlocks(target, firstBlock, buffer); err != nil {
		return err
	}
	block := firstBlock
	for content := range slices.Chunk(buffer, l.blockBytes) {
		if l.decodeBlock(target, block, content).state != blockComplete {
			return ErrCorrupt
		}
		block++
	}
	return nil
}

// readBlocks fills buffer with the blocks of target from firstBlock on, and returns ErrCorrupt if the file lacks one.
func (l *segmentedLog) readBlocks(target segment, firstBlock uint64, buffer []byte) error {
	return l.useFile(formatName(segmentPrefix, target.firstBlock), ModeRead, func(file File) error {
		content, err := readAvailable(file, buffer, l.computeOffset(target, firstBlock))
		if err == nil && len(content) < len(buffer) {
			return ErrCorrupt
		}
		return err
	})
}
