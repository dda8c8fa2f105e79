package storage_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

func TestNewerFormatIsRefused(t *testing.T) {
	for _, prefix := range []string{"manifest", "log-", "checkpoint-", "cluster-map"} {
		disk, m := createLog(t, 3)
		_, err := m.store.WriteCheckpoint(1, strings.NewReader("state"))
		requireNoError(t, errors.Join(err, m.store.SaveClusterMap([]byte("map")), m.store.Close()))
		path := listPaths(disk, prefix)[0]
		disk.EditFile(path, storage.SetNewerVersion)
		expected := readFile(disk, path)
		if err = m.reopen(makeOptions(disk)); err == nil {
			_, checkpointErr := readCheckpoint(m.store, 1)
			_, mapErr := m.store.LoadClusterMap()
			err = errors.Join(checkpointErr, mapErr)
		}
		requireError(t, err, storage.ErrNewerFormat)
		if !bytes.Equal(readFile(disk, path), expected) {
			t.Fatalf("%s was modified", path)
		}
	}
}

func TestMisuseIsRefusedAndLosesNothing(t *testing.T) {
	disk, m := createLog(t, 3)
	_, replayErr := m.store.Replay(func(uint64, []byte) error { return nil })
	if replayErr == nil || m.store.Append(3, nil) == nil || m.store.Append(5, nil) == nil {
		t.Fatal("a second Replay or a non-consecutive Append succeeded")
	}
	requireNoError(t, m.store.Close())

	store, err := storage.Open(makeOptions(disk))
	requireNoError(t, err)
	visitErr := errors.New("visit failed")
	_, err = store.Replay(func(uint64, []byte) error { return visitErr })
	requireError(t, err, visitErr)
	if store.Append(1, nil) == nil || store.Truncate(3) == nil {
		t.Fatal("Append or Truncate succeeded after a failed Replay")
	}
	requireNoError(t, store.Close())
	m.requireRecovery(disk, false, false, 3)
}

func TestNameLengthLimit(t *testing.T) {
	disk, m := memfs.New(), newModel(t)
	options := makeOptions(disk)
	options.ClusterName, options.NodeName = strings.Repeat("c", 255), strings.Repeat("n", 256)
	if _, err := storage.Open(options); err == nil {
		t.Fatal("a node name of 256 bytes was accepted")
	}
	options.NodeName = options.NodeName[:255]
	for range 2 {
		m.requireReopen(options, false, false)
		m.requireAppends(1, 0)
		requireNoError(t, m.store.Close())
	}
}
