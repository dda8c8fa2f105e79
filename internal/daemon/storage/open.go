package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
)

// fileStore implements Store with a segmented log and one file per blob.
type fileStore struct {
	segmentedLog
	lock         io.Closer
	stopExtender context.CancelFunc
	extender     sync.WaitGroup
	closeOnce    sync.Once

	// clusterMap is the content of its file, for a repair. mapMutex guards both.
	mapMutex   sync.Mutex
	clusterMap []byte
}

// Open creates or opens the store in options.Directory and locks it. It returns ErrLocked,
// ErrForeignDirectory or ErrNewerFormat without changing any file.
func Open(options Options) (Store, error) {
	store, err := openFileStore(options)
	if err != nil {
		return nil, fmt.Errorf("open data directory %s: %w", options.Directory, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	store.stopExtender = cancel
	if options.FS == nil {
		store.extendRequests = make(chan struct{}, 1)
		store.extender.Go(func() { store.runExtender(ctx) })
	}
	return store, nil
}

func openFileStore(options Options) (*fileStore, error) {
	if len(options.ClusterName) > maxNameBytes || len(options.NodeName) > maxNameBytes {
		return nil, fmt.Errorf("the cluster name and the node name must each be at most %d bytes", maxNameBytes)
	}
	if options.SegmentBytes < 0 {
		return nil, fmt.Errorf("SegmentBytes is %d, expected 0 or more", options.SegmentBytes)
	}
	d := &directory{fs: options.FS, path: filepath.Clean(options.Directory), requiredBlobs: nameSet{names: map[string]bool{}, unread: map[string]bool{}}}
	if d.fs == nil {
		d.fs = osFS{}
	}
	d.blockBytes = d.fs.BlockBytes()
	lock, err := d.fs.LockDirectory(d.path)
	if err != nil {
		return nil, err
	}
	manifest, err := recoverDirectory(d, options)
	if err == nil {
		d.manifestInfo, err = d.fs.StatPath(d.joinPath(manifestName))
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return &fileStore{lock: lock, segmentedLog: segmentedLog{
		directory:         d,
		manifest:          manifest,
		markerState:       markerState{new(FlushMarker), options.BootID},
		ownerHash:         xxh3.HashString(options.ClusterName + "\x00" + options.NodeName),
		fullSegmentBlocks: uint64(divideRoundingUp(int(cmp.Or(options.SegmentBytes, defaultSegmentBytes)), d.blockBytes)),
	}}, nil
}

// recoverDirectory checks the owner, removes incomplete files and makes the remaining names durable.
func recoverDirectory(d *directory, options Options) (*manifestFile, error) {
	manifest := newManifestFile(d)
	loadErr := manifest.load()
	stored := manifest.current
	switch {
	case loadErr == nil && (stored.clusterName != options.ClusterName || stored.nodeName != options.NodeName):
		return nil, fmt.Errorf("%w: it belongs to node %q of cluster %q, but this is node %q of cluster %q",
			ErrForeignDirectory, stored.nodeName, stored.clusterName, options.NodeName, options.ClusterName)
	case loadErr != nil && !errors.Is(loadErr, fs.ErrNotExist) && !errors.Is(loadErr, ErrCorrupt):
		return nil, loadErr
	}
	names, err := d.fs.ListDirectory(d.path)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		d.requiredBlobs.unread[name] = true
	}
	if err := d.removeFiles(temporaryPrefix, parseNames(names, temporaryPrefix)); err != nil {
		return nil, err
	}
	// A save extends a truncated manifest, whose size must not change once it identifies the directory.
	if loadErr == nil && manifest.isTruncated {
		if err := manifest.save(stored); err != nil {
			return nil, err
		}
	}
	if loadErr == nil {
		return manifest, d.syncEntries()
	}
	damaged := slices.Contains(names, manifestName) || slices.Contains(names, clusterMapName) ||
		len(parseNames(names, segmentPrefix)) > 0 || len(parseNames(names, checkpointPrefix)) > 0
	return manifest, manifest.create(options.ClusterName, options.NodeName, damaged)
}

func (s *fileStore) WriteCheckpoint(id uint64, source io.WriterTo) (int64, error) {
	sizeBytes, err := s.writeBlob(formatName(checkpointPrefix, id), source)
	if IsRetryable(err) {
		_ = s.DeleteCheckpoint(id) // the file exists if only the directory sync failed
	}
	return sizeBytes, err
}

func (s *fileStore) ReadCheckpoint(id uint64, read func(io.Reader) error) (int64, error) {
	return s.readBlob(formatName(checkpointPrefix, id), read)
}

func (s *fileStore) DeleteCheckpoint(id uint64) error {
	s.requiredBlobs.setName(formatName(checkpointPrefix, id), false)
	if err := s.removeFiles(checkpointPrefix, []uint64{id}); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (s *fileStore) ListCheckpoints() ([]uint64, error) {
	names, err := s.fs.ListDirectory(s.path)
	return parseNames(names, checkpointPrefix), err
}

func (s *fileStore) SaveClusterMap(encoded []byte) error {
	s.mapMutex.Lock()
	defer s.mapMutex.Unlock()
	_, err := s.writeBlob(clusterMapName, bytes.NewReader(encoded))
	if err == nil {
		s.clusterMap = bytes.Clone(encoded)
	}
	return err
}

func (s *fileStore) LoadClusterMap() (encoded []byte, err error) {
	s.mapMutex.Lock()
	defer s.mapMutex.Unlock()
	_, err = s.readBlob(clusterMapName, func(reader io.Reader) (err error) {
		encoded, err = io.ReadAll(reader)
		return err
	})
	if errors.Is(err, ErrCorrupt) {
		return nil, nil
	}
	if err == nil {
		s.clusterMap = bytes.Clone(encoded)
	}
	return encoded, err
}

func (s *fileStore) FreeBytes() (int64, error) { return s.fs.FreeBytes(s.path) }

func (s *fileStore) CountFreeInodes() (uint64, error) { return s.fs.CountFreeInodes(s.path) }

func (s *fileStore) Close() (err error) {
	s.closeOnce.Do(func() {
		s.stopExtender()
		s.extender.Wait()
		err = errors.Join(s.closeLog(), s.lock.Close())
	})
	return err
}
