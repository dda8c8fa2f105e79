package storage_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"bunting.example/wqkv/internal/daemon/storage"
)

// waitForNewChangeTime outlasts the tick of the kernel's coarse clock.
func waitForNewChangeTime() { time.Sleep(25 * time.Millisecond) }

func TestFirstAppendAfterOverwriteInPlaceFails(t *testing.T) {
	for _, pattern := range []string{"*", "manifest", "log-*"} {
		t.Run(pattern, func(t *testing.T) {
			m, directory := openPopulatedStore(t)
			m.waitForExtension()
			image := readFiles(t, directory, pattern)
			m.requireAppends(1, 100)
			if m.waitForExtension(); pattern == "manifest" {
				requireNoError(t, m.truncate(20))
			}
			waitForNewChangeTime()
			for path, content := range image {
				requireNoError(t, os.WriteFile(path, content, 0o600))
			}
			requireError(t, m.appendBatch([]byte("lost")), storage.ErrFileMissing)
		})
	}
}

func TestFirstAppendAfterDeletionOfAnyFileFails(t *testing.T) {
	for _, name := range []string{"manifest", "cluster-map", "checkpoint-0000000000000001", "log-0000000000000000"} {
		m, directory := openPopulatedStore(t)
		m.waitForExtension()
		waitForNewChangeTime()
		requireNoError(t, os.Remove(filepath.Join(directory, name)))
		requireError(t, m.appendBatch([]byte("lost")), storage.ErrFileMissing)
	}
}

func TestChangeOfMetadataIsNoFailure(t *testing.T) {
	m, directory := openPopulatedStore(t)
	m.waitForExtension()
	waitForNewChangeTime()
	for path := range readFiles(t, directory, "*") {
		requireNoError(t, errors.Join(os.Chmod(path, 0o640), os.Chtimes(path, time.Now(), time.Now()), os.Link(path, path+".link")))
	}
	m.requireAppends(20, 100)
	requireNoError(t, m.store.CheckFiles())
}

func TestManifestTruncatedToItsFirstSlotIsRepaired(t *testing.T) {
	for _, sizeBytes := range []int64{4096, 5000, 8191} {
		options, m := makeOSOptions(t), newModel(t)
		m.requireReopen(options, false, false)
		m.requireAppends(3, 100)
		requireNoError(t, errors.Join(m.store.Close(), os.Truncate(filepath.Join(options.Directory, "manifest"), sizeBytes)))
		m.requireReopen(options, false, false)
		m.requireAppends(40, 100)
		requireNoError(t, errors.Join(m.store.CheckFiles(), m.store.Close()))
	}
}
