package storage_test

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// openPopulatedStore returns a store on real files that has several segments, a checkpoint and a cluster map.
func openPopulatedStore(t *testing.T) (m *model, directory string) {
	options, m := makeOSOptions(t), newModel(t)
	m.requireReopen(options, false, false)
	t.Cleanup(func() { requireNoError(t, m.store.Close()) })
	m.requireAppends(40, 100)
	_, err := m.store.WriteCheckpoint(1, strings.NewReader("state"))
	requireNoError(t, errors.Join(err, m.store.SaveClusterMap([]byte("map")), m.store.CheckFiles()))
	return m, options.Directory
}

func readFiles(t *testing.T, directory, pattern string) map[string][]byte {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	requireNoError(t, err)
	files := map[string][]byte{}
	for _, path := range paths {
		files[path], _ = os.ReadFile(path) // the store may be renaming a temporary file
	}
	return files
}

func TestNothingIsWrittenAfterDirectoryIsDeletedOrReplaced(t *testing.T) {
	accidents := map[string]func(directory string) error{
		"moved": func(directory string) error { return os.Rename(directory, directory+"-moved") },
		"deleted": func(directory string) error {
			return errors.Join(os.Rename(directory, directory+"-moved"), os.RemoveAll(directory+"-moved"))
		},
		"unmounted": func(directory string) error {
			return errors.Join(os.Rename(directory, directory+"-moved"), os.Mkdir(directory, 0o700))
		},
		"replaced by a copy": func(directory string) error {
			return errors.Join(os.Rename(directory, directory+"-moved"), os.CopyFS(directory, os.DirFS(directory+"-moved")))
		},
	}
	operations := map[string]func(*model) error{
		"Append":           func(m *model) error { return m.appendBatch([]byte("lost")) },
		"Truncate":         func(m *model) error { return m.truncate(40) },
		"SaveClusterMap":   func(m *model) error { return m.store.SaveClusterMap([]byte("other")) },
		"DeleteCheckpoint": func(m *model) error { return m.store.DeleteCheckpoint(1) },
		"CheckFiles":       func(m *model) error { return m.store.CheckFiles() },
	}
	for accidentName, accident := range accidents {
		for operationName, operation := range operations {
			t.Run(accidentName+"/"+operationName, func(t *testing.T) {
				m, directory := openPopulatedStore(t)
				m.waitForExtension()
				requireNoError(t, accident(directory))
				expected := readFiles(t, directory, "*")
				requireError(t, operation(m), storage.ErrFileMissing)
				requireError(t, m.appendBatch([]byte("lost")), storage.ErrFileMissing)
				requireNoError(t, m.store.Close())
				if !maps.EqualFunc(readFiles(t, directory, "*"), expected, bytes.Equal) {
					t.Fatal("the store changed the directory that replaced its own")
				}
			})
		}
	}
}

func (m *model) waitForExtension() { requireNoError(m.t, storage.FinishExtension(m.store)) }

func TestDeletionOfAnyFileFailsTheStore(t *testing.T) {
	for _, name := range []string{"manifest", "cluster-map", "checkpoint-0000000000000001", "log-0000000000000000"} {
		m, directory := openPopulatedStore(t)
		requireNoError(t, os.Remove(filepath.Join(directory, name)))
		requireError(t, m.store.CheckFiles(), storage.ErrFileMissing)
		requireError(t, m.appendBatch([]byte("lost")), storage.ErrFileMissing)
	}
}

func TestOverwriteInPlaceFailsTheStore(t *testing.T) {
	for _, pattern := range []string{"manifest", "log-*"} {
		m, directory := openPopulatedStore(t)
		m.waitForExtension()
		image := readFiles(t, directory, pattern)
		m.requireAppends(2, 100)
		requireNoError(t, errors.Join(m.truncate(20), m.store.CheckFiles()))
		for path, content := range image {
			requireNoError(t, os.WriteFile(path, content, 0o600))
		}
		// Append notices the overwrite, unless that has the same change time as the last flush.
		if err := m.appendBatch([]byte("lost")); err != nil {
			requireError(t, err, storage.ErrFileMissing)
		}
		requireError(t, m.store.CheckFiles(), storage.ErrFileMissing)
	}
}

func TestCheckFilesAcceptsEveryOwnChange(t *testing.T) {
	m, _ := openPopulatedStore(t)
	done := make(chan error)
	go func() { done <- m.runWorkload(rand.New(rand.NewPCG(1, 1)), 400, 10<<10) }()
	for {
		select {
		case err := <-done:
			requireNoError(t, errors.Join(err, m.store.CheckFiles()))
			return
		default:
			_ = m.store.CheckFiles() // a failure is permanent
		}
	}
}

func TestDescriptorShortageAtEveryOperationIsNoFailure(t *testing.T) {
	refusalCount := 0
	for operationCount := range 300 {
		disk, m := createLog(t, 3)
		random := rand.New(rand.NewPCG(uint64(operationCount%3), 0))
		disk.ExhaustDescriptors(operationCount, 3)
		for disk.CountOperations() < 500 {
			err := m.runWorkload(random, 1, 4*memfs.BlockBytes)
			if err == nil {
				err = m.store.CheckFiles()
			}
			for ; err != nil; refusalCount++ {
				if !storage.IsRetryable(err) {
					t.Fatalf("a shortage after %d operations caused the permanent error %v", operationCount, err)
				}
				if err = nil; len(m.batches) > m.durableCount {
					err = m.appendBatch(m.batches[m.durableCount])
				}
			}
		}
		disk.Crash(uint64(operationCount))
		m.requireReopen(makeOptions(disk), false, false)
		m.verifyBlobs()
	}
	if refusalCount < 100 {
		t.Fatalf("%d operations were refused, expected at least 100", refusalCount)
	}
}

func TestOnlyTransientErrorsBeforeAWriteAreRetryable(t *testing.T) {
	for err, expected := range map[error]bool{
		&fs.PathError{Op: "open", Err: syscall.EACCES}:  true,
		&fs.PathError{Op: "stat", Err: syscall.ENOMEM}:  true,
		&os.LinkError{Op: "rename", Err: syscall.EPERM}: true,
		&fs.PathError{Op: "open", Err: syscall.EROFS}:   false,
		&fs.PathError{Op: "open", Err: syscall.ENOENT}:  false,
		&fs.PathError{Op: "write", Err: syscall.ENOMEM}: false,
		&fs.PathError{Op: "sync", Err: syscall.ENOSPC}:  false,
	} {
		if actual := storage.IsRetryable(err); actual != expected {
			t.Errorf("IsRetryable(%v) = %t, expected %t", err, actual, expected)
		}
	}
}

// A resized segment keeps its name and valid blocks, so only requireSameFile detects it.
func TestFirstAppendAfterResizeOfTheOpenSegmentFails(t *testing.T) {
	options, m := makeOSOptions(t), newModel(t)
	m.requireReopen(options, false, false)
	t.Cleanup(func() { requireNoError(t, m.store.Close()) })
	m.requireAppends(1, 100)
	path := filepath.Join(options.Directory, "log-0000000000000000")
	info, err := os.Stat(path)
	requireNoError(t, err)
	requireNoError(t, os.Truncate(path, info.Size()+1))
	requireError(t, m.appendBatch([]byte("lost")), storage.ErrFileMissing)
}
