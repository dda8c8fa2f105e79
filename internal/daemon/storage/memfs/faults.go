package memfs

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
)

var (
	// ErrCrashed is the result of every operation from the one that CrashAfter selected.
	ErrCrashed = errors.New("memfs: crashed")
	// ErrInjected is the result of the one operation that FailAfter selected.
	ErrInjected = errors.New("memfs: injected I/O error")
)

func (m *FS) injectFault() error {
	m.operationCount++
	m.crashed = m.crashed || m.operationCount == m.crashAt
	switch {
	case m.crashed:
		return ErrCrashed
	case m.operationCount == m.failAt:
		return ErrInjected
	}
	return nil
}

// CountOperations returns the number of operations attempted so far, reads included.
func (m *FS) CountOperations() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.operationCount
}

// CrashAfter lets operationCount operations succeed and fails all later ones with ErrCrashed,
// until Crash or KillProcess.
func (m *FS) CrashAfter(operationCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.crashAt = m.operationCount + operationCount + 1
}

// FailAfter lets operationCount operations succeed and fails only the next one, with ErrInjected.
// An Append that needs no new segment is two operations: a write and a sync.
func (m *FS) FailAfter(operationCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.failAt = m.operationCount + operationCount + 1
}

// ExhaustDescriptors lets operationCount operations succeed. Among the next shortageCount, every open fails with EMFILE.
func (m *FS) ExhaustDescriptors(operationCount, shortageCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.shortageFrom = m.operationCount + operationCount + 1
	m.shortageUntil = m.shortageFrom + shortageCount
}

func (m *FS) allocateDescriptor(path string) error {
	if m.operationCount >= m.shortageFrom && m.operationCount < m.shortageUntil {
		return &fs.PathError{Op: "open", Path: path, Err: syscall.EMFILE}
	}
	return nil
}

// SetCapacity limits the total size of the files; 0 removes the limit.
func (m *FS) SetCapacity(capacityBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacityBytes = capacityBytes
}

// UsedBytes returns the total size of the files.
func (m *FS) UsedBytes() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.computeUsedBytes()
}

// KillProcess models kill -9: it invalidates open files, releases locks and cancels scheduled
// faults. Unsynced data stays readable and unsynced. Discard the old store without closing it.
func (m *FS) KillProcess() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.processID++
	m.crashed, m.crashAt, m.failAt, m.shortageUntil = false, 0, 0, 0
	clear(m.locks)
}

// Crash models a power loss: KillProcess, and then seed selects which unsynced directory updates
// and sectors survive. Every sector has its old or its new content.
func (m *FS) Crash(seed uint64) { m.cutPower(seed, false) }

// CrashAndCorrupt is Crash on a faulty device, which may corrupt an unsynced sector. It reports whether it did.
func (m *FS) CrashAndCorrupt(seed uint64) (isCorrupted bool) { return m.cutPower(seed, true) }

func (m *FS) cutPower(seed uint64, corruptsSectors bool) (isCorrupted bool) {
	m.KillProcess()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	random := rand.New(rand.NewPCG(seed, 0))
	for _, change := range m.pendingEntries {
		if random.IntN(2) == 0 {
			change.applyTo(m.durableFiles)
		}
	}
	m.files, m.pendingEntries = maps.Clone(m.durableFiles), nil
	m.sortedPaths = nil
	m.changeCount++
	for _, path := range m.getSortedPaths() {
		isCorrupted = m.files[path].tearUnsyncedWrites(random, corruptsSectors) || isCorrupted
	}
	return isCorrupted
}

// CloneMode selects what happens to file identities in Clone.
type CloneMode uint8

const (
	// AsImage keeps file identities, like a block-level snapshot: a rollback to it leaves no local sign.
	AsImage CloneMode = iota
	// AsCopy changes file identities, like cp -r.
	AsCopy
)

// Clone returns an independent file system in which the current content is durable.
func (m *FS) Clone(mode CloneMode) *FS {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := New()
	clone.lastInode, clone.capacityBytes = m.lastInode, m.capacityBytes
	for path, node := range m.files {
		identity := node.identity
		if mode == AsCopy {
			identity.BirthTimeNs++
		}
		clone.files[path] = &inode{identity: identity, data: slices.Clone(node.data), durableBytes: len(node.data)}
	}
	clone.durableFiles = maps.Clone(clone.files)
	return clone
}

// CountChanges returns a number that differs from its earlier values if a file or a directory entry may have changed.
func (m *FS) CountChanges() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.changeCount
}

// ListPaths returns the paths of all files in ascending order.
func (m *FS) ListPaths() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.getSortedPaths())
}

// PeekDurableFile returns the content of the file at path if no power loss can change or remove it, and otherwise nil.
// The caller must not modify it. It is not counted as an operation, and no fault applies.
func (m *FS) PeekDurableFile(path string) []byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node := m.files[path]
	if node == nil || m.durableFiles[path] != node || node.durableBytes != len(node.data) || len(node.undoLog) > 0 {
		return nil
	}
	return node.data
}

// LoseFile durably removes the file at path, if it exists, as a repair of the file system can. It is not counted as an operation.
func (m *FS) LoseFile(path string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.files, path)
	delete(m.durableFiles, path)
	m.sortedPaths = nil
	m.changeCount++
}

// EditFile durably replaces the content of the file at path with the result of edit, which may
// modify its argument. The file must exist.
func (m *FS) EditFile(path string, edit func(data []byte) []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node := m.files[path]
	m.changeCount++
	node.data = edit(node.data)
	node.markSynced()
}

// Corrupt flips one bit, selected by seed, and returns the path of its file, or "" if there is no
// data. The bit may be in unused space.
func (m *FS) Corrupt(seed uint64) string {
	return m.CorruptMatching(func(string) bool { return true }, seed)
}

// CorruptMatching is like Corrupt for the files whose paths satisfy isMatch.
func (m *FS) CorruptMatching(isMatch func(path string) bool, seed uint64) string {
	paths := slices.DeleteFunc(m.ListPaths(), func(path string) bool { return !isMatch(path) })
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.changeCount++
	usedBytes := 0
	for _, path := range paths {
		usedBytes += len(m.files[path].data)
	}
	if usedBytes == 0 {
		return ""
	}
	random := rand.New(rand.NewPCG(seed, 1))
	offset := random.IntN(usedBytes)
	for _, path := range paths {
		data := m.files[path].data
		if offset < len(data) {
			data[offset] ^= 1 << random.IntN(8)
			return path
		}
		offset -= len(data)
	}
	return ""
}
