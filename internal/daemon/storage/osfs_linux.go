package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// O_DSYNC makes a log flush one system call (journal/storage.md).
const overwriteFlags = os.O_WRONLY | unix.O_DSYNC

// disableCaching leaves the file buffered where direct I/O is unsupported, as on tmpfs before Linux 6.6.
func disableCaching(file *os.File) error {
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); !errors.Is(err, unix.EINVAL) {
		return err
	}
	return nil
}

// Sync uses fdatasync, which does not wait for a journal commit of the modification time.
func (f osFile) Sync() error {
	if f.openFlags&unix.O_DSYNC != 0 {
		return nil
	}
	for {
		if err := unix.Fdatasync(int(f.Fd())); !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("fdatasync", err)
		}
	}
}

func (f osFile) Stat() (FileInfo, error) { return statAt(int(f.Fd()), "") }

func (osFS) StatPath(path string) (FileInfo, error) { return statAt(unix.AT_FDCWD, path) }

func statAt(descriptor int, path string) (FileInfo, error) {
	var stat unix.Statx_t
	if err := unix.Statx(descriptor, path, unix.AT_EMPTY_PATH, unix.STATX_SIZE|unix.STATX_INO|unix.STATX_BTIME, &stat); err != nil {
		return FileInfo{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	info := FileInfo{SizeBytes: int64(stat.Size), Device: unix.Mkdev(stat.Dev_major, stat.Dev_minor), Identity: FileIdentity{Inode: stat.Ino}}
	if stat.Mask&unix.STATX_BTIME != 0 {
		info.Identity.BirthTimeNs = stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec)
	}
	return info, nil
}

// computeFreeBytes uses Frsize, the unit of the block counts. Bsize is the preferred size of an I/O request.
func computeFreeBytes(stat *unix.Statfs_t) int64 { return int64(stat.Bavail * uint64(stat.Frsize)) }

func (r *ReservedSpace) allocateBytes(directory string, sizeBytes int64) (err error) {
	if r.file == nil {
		if r.file, err = os.OpenFile(directory, os.O_WRONLY|unix.O_TMPFILE, 0o600); err != nil {
			return err
		}
	}
	return os.NewSyscallError("fallocate", unix.Fallocate(int(r.file.Fd()), 0, r.sizeBytes, sizeBytes-r.sizeBytes))
}

func isMemoryFS(stat *unix.Statfs_t) bool {
	return stat.Type == unix.TMPFS_MAGIC || uint32(stat.Type) == unix.RAMFS_MAGIC
}

func requireMemoryFS(path string) error {
	stat, err := statFileSystem(path)
	if err != nil {
		return err
	}
	if stat.Type != unix.TMPFS_MAGIC {
		return fmt.Errorf("%s is on a file system of type %#x, expected tmpfs", path, stat.Type)
	}
	return nil
}
