package storage

import (
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// osFS is the operating system's file system. Every file bypasses the page cache: the state is in
// memory already, and after a failed flush the cache can contain bytes that the disk does not.
type osFS struct{}

func (osFS) BlockBytes() int { return osBlockBytes }

func (osFS) SectorBytes() int { return osSectorBytes }

func (o osFS) LockDirectory(path string) (io.Closer, error) {
	if err := o.createDirectory(filepath.Clean(path)); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// createDirectory is os.MkdirAll with a sync of each new entry.
func (o osFS) createDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(path)
	if err := o.createDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return o.SyncDirectory(parent)
}

func (osFS) ListDirectory(path string) (names []string, err error) {
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

func (osFS) SyncDirectory(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (osFS) OpenFile(path string, mode OpenMode) (File, error) {
	flags := [...]int{ModeRead: os.O_RDONLY, ModeOverwrite: overwriteFlags, ModeCreate: os.O_WRONLY | os.O_CREATE | os.O_TRUNC}[mode]
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	if err := disableCaching(file); err != nil {
		return nil, errors.Join(&fs.PathError{Op: "fcntl", Path: path, Err: err}, file.Close())
	}
	return osFile{file, flags}, nil
}

func (osFS) GetChangeTimeNs(path string) int64 {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return 0
	}
	return stat.Ctim.Nano()
}

// CreateEmptyFile creates path durably.
func CreateEmptyFile(path string) error {
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	return osFS{}.SyncDirectory(filepath.Dir(path))
}

// IsVolatile reports whether the directory at path is on tmpfs or ramfs, or would be created there.
func IsVolatile(path string) bool {
	var stat unix.Statfs_t
	err := unix.Statfs(path, &stat)
	if parent := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		return IsVolatile(parent)
	}
	return err == nil && isMemoryFS(&stat)
}

func (osFS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

func (osFS) Remove(path string) error { return os.Remove(path) }

func statFileSystem(path string) (stat unix.Statfs_t, err error) {
	if err := unix.Statfs(path, &stat); err != nil {
		return stat, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	return stat, nil
}

func (osFS) FreeBytes(path string) (int64, error) {
	stat, err := statFileSystem(path)
	return computeFreeBytes(&stat), err
}

func (osFS) CountFreeInodes(path string) (uint64, error) {
	stat, err := statFileSystem(path)
	return countFreeInodes(&stat), err
}

func countFreeInodes(stat *unix.Statfs_t) uint64 {
	// A file system without a fixed number of inodes, such as Btrfs, reports 0 of 0.
	if stat.Files == 0 {
		return math.MaxUint64
	}
	return stat.Ffree
}

type osFile struct {
	*os.File
	openFlags int
}

// ReadAt stops at the end of the file: os.File would continue from there, and XFS rejects a direct
// read at the unaligned end of a truncated file.
func (f osFile) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	info, err := f.File.Stat()
	if err != nil {
		return 0, err
	}
	availableBytes := max(0, info.Size()-offset) / osBlockBytes * osBlockBytes
	byteCount, err = f.File.ReadAt(buffer[:min(int64(len(buffer)), availableBytes)], offset)
	if err == nil && byteCount < len(buffer) {
		err = io.EOF
	}
	return byteCount, err
}
