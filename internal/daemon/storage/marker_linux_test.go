package storage_test

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"bunting.example/wqkv/internal/daemon/storage"
)

func createMemoryDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("/dev/shm", "wqkv-test-")
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, os.RemoveAll(directory)) })
	return directory
}

func TestMarkerFileOutlivesItsMapping(t *testing.T) {
	directory := createMemoryDirectory(t)
	m, disk := startVerifiedMachine(t)
	first, err := storage.OpenMarkerFile(directory, 1, 1)
	requireNoError(t, err)
	m.store.SetMarker(first.FlushMarker)
	m.appendBatches(1)
	requireNoError(t, first.Close())
	for _, clusterID := range []uint64{1, 2} {
		next, err := storage.OpenMarkerFile(directory, clusterID, 1)
		requireNoError(t, err)
		m.marker = next.FlushMarker
		m.requireStart(disk, false, clusterID == 1)
		requireNoError(t, next.Close())
	}
}

func TestMarkerFileIsRemovedIfItCannotBeUsed(t *testing.T) {
	for name, obstruct := range map[string]func(path string) error{
		"locked":             func(string) error { return nil },
		"writable by others": func(path string) error { return os.Chmod(path, 0o666) },
		"hard link":          func(path string) error { return os.Link(path, path+".other") },
		"symbolic link": func(path string) error {
			return errors.Join(os.Rename(path, path+".other"), os.Symlink(path+".other", path))
		},
	} {
		directory := createMemoryDirectory(t)
		first, err := storage.OpenMarkerFile(directory, 1, 1)
		requireNoError(t, err)
		if name == "locked" {
			t.Cleanup(func() { requireNoError(t, first.Close()) })
		} else {
			requireNoError(t, first.Close())
		}
		paths, _ := filepath.Glob(filepath.Join(directory, "*.flush"))
		requireNoError(t, obstruct(paths[0]))
		wasLinked := name == "locked" && first.IsUsable()
		_, err = storage.OpenMarkerFile(directory, 1, 1)
		if name == "locked" && (!wasLinked || first.IsUsable()) {
			t.Errorf("IsUsable was %t and is %t, expected it to report the removal", wasLinked, first.IsUsable())
		}
		if _, statErr := os.Lstat(paths[0]); err == nil || !errors.Is(statErr, os.ErrNotExist) {
			t.Errorf("%s: the error is %v, and that of Lstat %v; expected an error and a removal", name, err, statErr)
		}
	}
}

// Kubernetes adds group permissions to the volumes of a pod with an fsGroup.
func TestMarkerFileMayBeWritableByOwnGroup(t *testing.T) {
	directory := createMemoryDirectory(t)
	first, err := storage.OpenMarkerFile(directory, 1, 1)
	requireNoError(t, err)
	paths, _ := filepath.Glob(filepath.Join(directory, "*.flush"))
	if os.Geteuid() == 0 { // only root can give a file to a foreign group
		requireNoError(t, errors.Join(os.Chown(paths[0], -1, 54321), os.Chmod(paths[0], 0o660)))
		if first.IsUsable() {
			t.Error("a marker that group 54321 can write to is usable")
		}
	}
	requireNoError(t, os.Chown(paths[0], -1, os.Getegid()))
	for _, mode := range []os.FileMode{0o666, 0o660} {
		requireNoError(t, os.Chmod(paths[0], mode))
		if expected := mode == 0o660; first.IsUsable() != expected {
			t.Errorf("a marker with mode %#o is usable: %t, expected %t", mode, !expected, expected)
		}
	}
	requireNoError(t, first.Close())
	second, err := storage.OpenMarkerFile(directory, 1, 1)
	requireNoError(t, err)
	if second.IsNew {
		t.Error("the marker was replaced")
	}
	requireNoError(t, second.Close())
}

// A Kubernetes emptyDir has mode 0777, and /dev/shm has mode 1777.
func TestMarkerFileMayBeInSharedDirectory(t *testing.T) {
	directory := createMemoryDirectory(t)
	requireNoError(t, os.Chmod(directory, 0o777))
	for _, isNew := range []bool{true, false} {
		opened, err := storage.OpenMarkerFile(directory, 1, 1)
		requireNoError(t, err)
		if opened.IsNew != isNew {
			t.Errorf("IsNew is %t, expected %t", opened.IsNew, isNew)
		}
		requireNoError(t, opened.Close())
	}
}

func TestManyOldUnusedMarkerFilesArePruned(t *testing.T) {
	directory := createMemoryDirectory(t)
	running, err := storage.OpenMarkerFile(directory, 1, 1)
	requireNoError(t, err)
	defer running.Close()
	for _, test := range []struct{ addedCount, expectedCount int }{{10, 12}, {1024, 2}} {
		for index := range test.addedCount {
			requireNoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint(index, ".flush")), nil, 0o600))
		}
		for path := range readFiles(t, directory, "*") {
			requireNoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-2*time.Hour)))
		}
		opened, err := storage.OpenMarkerFile(directory, 2, 1)
		requireNoError(t, err)
		if count := len(readFiles(t, directory, "*")); count != test.expectedCount || !running.IsUsable() {
			t.Fatalf("%d files remain of %d old ones, expected %d and the one in use", count, test.addedCount, test.expectedCount)
		}
		requireNoError(t, opened.Close())
	}
}

func TestMarkerFileRequiresTmpfs(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "runtime")
	var stat unix.Statfs_t
	requireNoError(t, unix.Statfs(filepath.Dir(directory), &stat))
	if stat.Type == unix.TMPFS_MAGIC {
		t.Skip("the temporary directory is on tmpfs")
	}
	if _, err := storage.OpenMarkerFile(directory, 1, 1); err == nil {
		t.Fatal("a marker file on a persistent file system was accepted")
	}
}

func TestFileSystemWithoutInodeCountHasNoLimit(t *testing.T) {
	for stat, expected := range map[unix.Statfs_t]uint64{{}: math.MaxUint64, {Files: 200}: 0, {Files: 200, Ffree: 7}: 7} {
		if actual := storage.CountFreeInodes(&stat); actual != expected {
			t.Errorf("%d of %d inodes count as %d free ones, expected %d", stat.Ffree, stat.Files, actual, expected)
		}
	}
}

func TestFreeSpaceIsCountedInFragments(t *testing.T) {
	if freeBytes := storage.ComputeFreeBytes(&unix.Statfs_t{Bavail: 10, Frsize: 4096, Bsize: 1 << 20}); freeBytes != 40960 {
		t.Fatalf("free space is %d bytes, expected 40960", freeBytes)
	}
}
