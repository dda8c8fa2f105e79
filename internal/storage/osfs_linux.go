package storage

import (
	"errors"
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

func (f osFile) Stat() (FileInfo, error) {
	var stat unix.Statx_t
	if err := unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_SIZE|unix.STATX_INO|unix.STATX_BTIME, &stat); err != nil {
		return FileInfo{}, os.NewSyscallError("statx", err)
	}
	info := FileInfo{SizeBytes: int64(stat.Size), Identity: FileIdentity{Inode: stat.Ino}}
	if stat.Mask&unix.STATX_BTIME != 0 {
		info.Identity.BirthTimeNs = stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec)
	}
	return info, nil
}
