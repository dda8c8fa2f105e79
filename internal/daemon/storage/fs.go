package storage

import "io"

// FS is the file system under a store. Errors wrap fs.ErrNotExist and syscall.ENOSPC where they apply.
type FS interface {
	// BlockBytes is the unit of every write. A torn write affects no block outside its range.
	BlockBytes() int
	// SectorBytes divides BlockBytes. A torn write leaves each sector with its old or its new content.
	SectorBytes() int
	// LockDirectory durably creates the directory if it is absent and locks it, or returns ErrLocked.
	LockDirectory(path string) (io.Closer, error)
	// ListDirectory returns the file names in ascending order.
	ListDirectory(path string) ([]string, error)
	// SyncDirectory makes earlier creations, renames and removals durable.
	SyncDirectory(path string) error
	OpenFile(path string, mode OpenMode) (File, error)
	// StatPath describes the file that path refers to now.
	StatPath(path string) (FileInfo, error)
	// GetChangeTimeNs returns the time of the last change of a file or directory, or 0 if that is unknown.
	GetChangeTimeNs(path string) int64
	Rename(oldPath, newPath string) error
	Remove(path string) error
	FreeBytes(path string) (int64, error)
	// CountFreeInodes returns how many more files fit, or math.MaxUint64 if there is no such limit.
	CountFreeInodes(path string) (uint64, error)
}

// OpenMode is the access pattern of an open file.
type OpenMode uint8

const (
	// ModeRead reads an existing file.
	ModeRead OpenMode = iota
	// ModeOverwrite overwrites blocks of an existing file with the lowest latency.
	ModeOverwrite
	// ModeCreate creates or empties a file for sequential bulk writes.
	ModeCreate
)

// File is an open file. Offsets, lengths and buffer addresses are multiples of FS.BlockBytes.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes the content and the size durable.
	Sync() error
	Stat() (FileInfo, error)
}

// FileInfo describes a file.
type FileInfo struct {
	SizeBytes int64
	// Device may change at a reboot.
	Device   uint64
	Identity FileIdentity
}

// FileIdentity survives a rename and a reboot, but not a copy.
type FileIdentity struct {
	Inode uint64
	// BirthTimeNs is 0 if the file system does not record it.
	BirthTimeNs int64
}
