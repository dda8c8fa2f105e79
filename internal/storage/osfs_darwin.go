package storage

import (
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
	return FileInfo{SizeBytes: stat.Size, Identity: FileIdentity{Inode: stat.Ino, BirthTimeNs: stat.Btim.Nano()}}, nil
}
