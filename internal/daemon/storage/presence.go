package storage

// An open file outlives its name, so writes still succeed after the directory has been deleted,
// replaced or unmounted. Three checks turn that into a permanent failure:
//
//   - Append looks up the segment's path after every flush, so no batch is acknowledged in a file
//     that a restart would not find.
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
}

func (s *nameSet) setName(name string, isRequired bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isRequired {
		s.names[name] = true
	} else {
		delete(s.names, name)
	}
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
	stored := newManifestFile(l.directory)
	if err := stored.load(); err != nil && !errors.Is(err, ErrCorrupt) {
		return err
	}
	if stored.current != l.manifest.current {
		return l.recordMissing(manifestName)
	}
	return nil
}

// checkLastBlock reads the block that ended the log at the previous call: later appends would hide an overwrite.
func (l *segmentedLog) checkLastBlock() error {
	l.stateMutex.Lock()
	block, target := l.checkedEndBlock-1, segment{}
	if len(l.segments) > 0 && l.checkedEndBlock > l.segments[0].firstBlock {
		target = *l.findSegment(block)
	}
	if l.next.sequence > l.manifest.current.start.sequence {
		l.checkedEndBlock = l.next.block
	}
	l.stateMutex.Unlock()
	if target.endBlock == 0 {
		return nil
	}
	name := formatName(segmentPrefix, target.firstBlock)
	return l.useFile(name, ModeRead, func(file File) error {
		content, err := readAvailable(file, allocateAligned(l.blockBytes, l.blockBytes), l.computeOffset(target, block))
		if err != nil {
			return err
		}
		if len(content) == l.blockBytes {
			if _, valid := decodeBlock(content, l.ownerHash+block); valid {
				return nil
			}
		}
		return l.recordMissing(name)
	})
}
