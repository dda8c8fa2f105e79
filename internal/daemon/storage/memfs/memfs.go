// Package memfs is an in-memory storage.FS that can crash, fail, fill up, be cloned and be
// corrupted. It is deterministic, starts no goroutine and is safe for concurrent use.
package memfs

import (
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"bunting.example/wqkv/internal/daemon/storage"
)

const (
	// BlockBytes is small so that simulations are cheap and short batches span several blocks.
	BlockBytes = 128
	// SectorBytes is the unit in which Crash tears writes.
	SectorBytes = 64
)

// FS implements storage.FS. The paths of files must be absolute and clean.
type FS struct {
	mutex          sync.Mutex
	files          map[string]*inode
	durableFiles   map[string]*inode
	pendingEntries []entryChange
	locks          map[string]bool
	lastInode      uint64
	capacityBytes  int64
	// changeCount rises in every call that may change a file or a directory entry.
	changeCount uint64
	// sortedPaths has the keys of files, or is nil if they have changed since it was built.
	sortedPaths []string
	// processID increases when the process ends, which invalidates its files and locks.
	processID      uint64
	operationCount int
	failAt         int
	crashAt        int
	crashed        bool
	// Operations from shortageFrom up to shortageUntil find no free file descriptor.
	shortageFrom, shortageUntil int
}

// entryChange is an unsynced, atomic directory update. An empty path does not apply.
type entryChange struct {
	removedPath, addedPath string
	node                   *inode
}

func (c entryChange) applyTo(files map[string]*inode) {
	delete(files, c.removedPath)
	if c.addedPath != "" {
		files[c.addedPath] = c.node
	}
}

// New returns an empty file system with unlimited capacity.
func New() *FS {
	return &FS{files: map[string]*inode{}, durableFiles: map[string]*inode{}, locks: map[string]bool{}}
}

// BlockBytes implements storage.FS.
func (m *FS) BlockBytes() int { return BlockBytes }

// SectorBytes implements storage.FS.
func (m *FS) SectorBytes() int { return SectorBytes }

// runOperation counts one operation and runs it under the mutex, unless a fault is due.
func (m *FS) runOperation(operation func() error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.changeCount++
	if err := m.injectFault(); err != nil {
		return err
	}
	return operation()
}

type directoryLock struct {
	owner     *FS
	path      string
	processID uint64
}

func (l directoryLock) Close() error {
	l.owner.mutex.Lock()
	defer l.owner.mutex.Unlock()
	if l.processID == l.owner.processID {
		delete(l.owner.locks, l.path)
	}
	return nil
}

// LockDirectory implements storage.FS. Directories exist implicitly.
func (m *FS) LockDirectory(path string) (lock io.Closer, err error) {
	err = m.runOperation(func() error {
		if m.locks[path] {
			return storage.ErrLocked
		}
		m.locks[path] = true
		lock = directoryLock{m, path, m.processID}
		return nil
	})
	return lock, err
}

// ListDirectory implements storage.FS.
func (m *FS) ListDirectory(path string) (names []string, err error) {
	err = m.runOperation(func() error {
		directory := filepath.Clean(path)
		for _, filePath := range m.getSortedPaths() {
			if isInDirectory(filePath, directory) {
				names = append(names, filepath.Base(filePath))
			}
		}
		return nil
	})
	return names, err
}

// isInDirectory needs clean paths.
func isInDirectory(filePath, directory string) bool {
	return filePath[:max(strings.LastIndexByte(filePath, '/'), 1)] == directory
}

func (m *FS) getSortedPaths() []string {
	if m.sortedPaths == nil {
		m.sortedPaths = slices.AppendSeq(make([]string, 0, len(m.files)), maps.Keys(m.files))
		slices.Sort(m.sortedPaths)
	}
	return m.sortedPaths
}

// SyncDirectory implements storage.FS. It leaves the updates of other directories unsynced.
func (m *FS) SyncDirectory(path string) error {
	return m.runOperation(func() error {
		if err := m.allocateDescriptor(path); err != nil {
			return err
		}
		directory := filepath.Clean(path)
		var unsynced []entryChange
		for _, change := range m.pendingEntries {
			if isInDirectory(cmp.Or(change.addedPath, change.removedPath), directory) {
				change.applyTo(m.durableFiles)
			} else {
				unsynced = append(unsynced, change)
			}
		}
		m.pendingEntries = unsynced
		return nil
	})
}

// OpenFile implements storage.FS.
func (m *FS) OpenFile(path string, mode storage.OpenMode) (opened storage.File, err error) {
	err = m.runOperation(func() error {
		if err := m.allocateDescriptor(path); err != nil {
			return err
		}
		if mode == storage.ModeCreate {
			m.lastInode++
			m.changeEntry(entryChange{addedPath: path, node: &inode{identity: storage.FileIdentity{Inode: m.lastInode}}})
		}
		node, err := m.findInode(path)
		if err == nil {
			opened = &file{owner: m, node: node, processID: m.processID}
		}
		return err
	})
	return opened, err
}

// StatPath implements storage.FS. It does no I/O, so it is not counted as an operation and no fault applies.
func (m *FS) StatPath(path string) (storage.FileInfo, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node, err := m.findInode(path)
	if err != nil {
		return storage.FileInfo{}, err
	}
	return node.describe(), nil
}

// Rename implements storage.FS.
func (m *FS) Rename(oldPath, newPath string) error {
	return m.runOperation(func() error {
		node, err := m.findInode(oldPath)
		if err == nil {
			m.changeEntry(entryChange{removedPath: oldPath, addedPath: newPath, node: node})
		}
		return err
	})
}

// Remove implements storage.FS.
func (m *FS) Remove(path string) error { return m.Rename(path, "") }

// FreeBytes implements storage.FS.
func (m *FS) FreeBytes(string) (int64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.computeFreeBytes(), nil
}

// CountFreeInodes implements storage.FS.
func (*FS) CountFreeInodes(string) (uint64, error) { return math.MaxUint64, nil }

func (m *FS) computeFreeBytes() int64 {
	if m.capacityBytes == 0 {
		return 1 << 50
	}
	return max(0, m.capacityBytes-m.computeUsedBytes())
}

func (m *FS) computeUsedBytes() (usedBytes int64) {
	for _, node := range m.files {
		usedBytes += int64(len(node.data))
	}
	return usedBytes
}

func (m *FS) reserveBytes(byteCount int64) error {
	if byteCount > m.computeFreeBytes() {
		return syscall.ENOSPC
	}
	return nil
}

func (m *FS) findInode(path string) (*inode, error) {
	node := m.files[path]
	if node == nil {
		return nil, fmt.Errorf("%s: %w", path, fs.ErrNotExist)
	}
	return node, nil
}

func (m *FS) changeEntry(change entryChange) {
	change.applyTo(m.files)
	m.sortedPaths = nil
	m.pendingEntries = append(m.pendingEntries, change)
}
