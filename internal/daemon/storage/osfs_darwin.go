package storage

import (
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// O_DSYNC does not flush the drive's cache on macOS. osFile inherits os.File.Sync, whose F_FULLFSYNC does.
const overwriteFlags = os.O_WRONLY

func disableCaching(file *os.File) error {
	_, err := unix.FcntlInt(file.Fd(), unix.F_NOCACHE, 1)
	return err
}

func (f osFile) Stat() (FileInfo, error) {
	var stat unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &stat); err != nil {
		return FileInfo{}, os.NewSyscallError("fstat", err)
	}
	return convertStat(&stat), nil
}

func (osFS) StatPath(path string) (FileInfo, error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return FileInfo{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return convertStat(&stat), nil
}

func convertStat(stat *unix.Stat_t) FileInfo {
	return FileInfo{SizeBytes: stat.Size, Device: uint64(stat.Dev), Identity: FileIdentity{Inode: stat.Ino, BirthTimeNs: stat.Btim.Nano()}}
}

// On macOS, Bsize is the unit of the block counts.
func computeFreeBytes(stat *unix.Statfs_t) int64 { return int64(stat.Bavail * uint64(stat.Bsize)) }

func (*ReservedSpace) allocateBytes(string, int64) error { return unix.ENOTSUP }

func isMemoryFS(stat *unix.Statfs_t) bool {
	return unix.ByteSliceToString(stat.Fstypename[:]) == "tmpfs"
}

func requireMemoryFS(path string) error {
	return fmt.Errorf("%s must be on tmpfs, which is supported only on Linux", path)
}
