package storage_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/daemon/storage"
)

func TestReadCheckpointIsRequiredUnlessDeletedDuringRead(t *testing.T) {
	for _, isReopened := range []bool{false, true} {
		options, m := makeOSOptions(t), newModel(t)
		m.requireReopen(options, false, false)
		for _, id := range []uint64{1, 2} {
			_, err := m.store.WriteCheckpoint(id, strings.NewReader("state"))
			requireNoError(t, err)
		}
		if isReopened {
			requireNoError(t, m.store.Close())
			m.requireReopen(options, false, false)
		}
		_, err := m.store.ReadCheckpoint(1, func(io.Reader) error { return m.store.DeleteCheckpoint(1) })
		requireNoError(t, errors.Join(err, m.store.CheckFiles()))

		_, readErr := storage.ReadCheckpointBytes(m.store, 2)
		paths, err := filepath.Glob(filepath.Join(options.Directory, "checkpoint-*"))
		requireNoError(t, errors.Join(readErr, err, os.Remove(paths[0])))
		if err := m.store.CheckFiles(); !errors.Is(err, storage.ErrFileMissing) {
			t.Errorf("CheckFiles returned %v without checkpoint 2, expected ErrFileMissing", err)
		}
		requireNoError(t, m.store.Close())
	}
}
