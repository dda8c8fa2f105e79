package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	markerBytes = int(unsafe.Sizeof(FlushMarker{}))
	// Only a machine that creates clusters all day, as tests do, has more than maxMarkerFiles.
	maxMarkerFiles     = 1024
	minPrunedMarkerAge = time.Hour
)

// MarkerFile is a FlushMarker in a shared mapping of a file on tmpfs. An update is a store
// instruction: it needs no system call, cannot fail, and survives kill -9 but no reboot.
type MarkerFile struct {
	*FlushMarker
	// IsNew reports that no earlier process had left the file.
	IsNew   bool
	file    *os.File
	mapping []byte
}

// GetDefaultRuntimeDirectory returns a directory for marker files that needs no set-up on Linux.
func GetDefaultRuntimeDirectory() string { return fmt.Sprintf("/dev/shm/wqkv-%d", os.Geteuid()) }

// OpenMarkerFile creates or opens a node's marker in directory, and locks it. After an
// error it removes the file, which would otherwise describe a log that has since grown.
func OpenMarkerFile(directory string, clusterID, nodeID uint64) (*MarkerFile, error) {
	path := buildMarkerPath(directory, clusterID, nodeID)
	opened, err := mapMarkerFile(path)
	if err != nil {
		_ = os.Remove(path) // it may not exist
		return nil, fmt.Errorf("open flush marker %s: %w", path, err)
	}
	pruneMarkerFiles(directory)
	return opened, nil
}

func buildMarkerPath(directory string, clusterID, nodeID uint64) string {
	return filepath.Join(directory, fmt.Sprintf("%016x-%016x.flush", clusterID, nodeID))
}

// RemoveMarkerFile removes a node's marker from directory, if there is one. It fails if a process has it open.
func RemoveMarkerFile(directory string, clusterID, nodeID uint64) error {
	return removeUnlockedFile(buildMarkerPath(directory, clusterID, nodeID))
}

func removeUnlockedFile(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	if err := lockFile(file); err != nil {
		return fmt.Errorf("a process may be using %s: %w", path, err)
	}
	return os.Remove(path)
}

// pruneMarkerFiles keeps the files of former clusters from filling a small tmpfs. It ignores
// errors, and a wrong removal only leaves a disk unverified.
func pruneMarkerFiles(directory string) {
	paths, _ := filepath.Glob(filepath.Join(directory, "*.flush"))
	if len(paths) <= maxMarkerFiles {
		return
	}
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || time.Since(info.ModTime()) < minPrunedMarkerAge {
			continue
		}
		_ = removeUnlockedFile(path)
	}
}

func lockFile(file *os.File) error {
	return os.NewSyscallError("flock", unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB))
}

// createRuntimeDirectory refuses a directory of another user, since /dev/shm is shared. It accepts root's
// with any mode, such as a container's volume, because mapMarkerFile checks the owner of the file.
func createRuntimeDirectory(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	if owner := int(info.Sys().(*syscall.Stat_t).Uid); !info.IsDir() || owner != os.Geteuid() && owner != 0 {
		return fmt.Errorf("%s has mode %v and owner %d, expected a directory of user %d or of root", path, info.Mode(), owner, os.Geteuid())
	}
	// A file that survives a reboot could be rolled back together with the data directory.
	return requireMemoryFS(path)
}

func mapMarkerFile(path string) (_ *MarkerFile, err error) {
	if err := createRuntimeDirectory(filepath.Dir(path)); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, file.Close())
		}
	}()
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil {
		return nil, os.NewSyscallError("fstat", err)
	}
	if err := checkMarkerAccess(&stat); err != nil {
		return nil, err
	}
	if err := lockFile(file); err != nil {
		return nil, fmt.Errorf("another process may run under the same cluster ID and node name: %w", err)
	}
	// The write allocates the page. On a full tmpfs, a store to a hole would raise SIGBUS.
	if _, err := file.WriteAt([]byte{0}, int64(markerBytes)); err != nil {
		return nil, err
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, markerBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	return &MarkerFile{(*FlushMarker)(unsafe.Pointer(unsafe.SliceData(mapping))), stat.Size == 0, file, mapping}, nil
}

// checkMarkerAccess refuses a file that a stranger could have written. It accepts write access for a group of this
// process, which only the owner or root can have granted: Kubernetes does so for a pod's volumes if it has an fsGroup.
func checkMarkerAccess(stat *unix.Stat_t) error {
	groups, err := os.Getgroups()
	if err != nil {
		return err
	}
	isOwnGroup := slices.Contains(append(groups, os.Getegid()), int(stat.Gid))
	isWritableByOthers := stat.Mode&unix.S_IWOTH != 0 || stat.Mode&unix.S_IWGRP != 0 && !isOwnGroup
	if int(stat.Uid) != os.Geteuid() || isWritableByOthers || stat.Nlink != 1 {
		return fmt.Errorf("it has owner %d, group %d, mode %#o and %d links, expected a file of user %d with one link, "+
			"which only that user and its groups can write to", stat.Uid, stat.Gid, stat.Mode&0o777, stat.Nlink, os.Geteuid())
	}
	return nil
}

// IsUsable reports whether the next process would find this file and accept it.
func (f *MarkerFile) IsUsable() bool {
	var opened, named unix.Stat_t
	if unix.Fstat(int(f.file.Fd()), &opened) != nil || unix.Stat(f.file.Name(), &named) != nil {
		return false
	}
	return opened.Dev == named.Dev && opened.Ino == named.Ino && checkMarkerAccess(&opened) == nil
}

// Close leaves the file for the next process. No store may use the marker any more.
func (f *MarkerFile) Close() error { return errors.Join(unix.Munmap(f.mapping), f.file.Close()) }
