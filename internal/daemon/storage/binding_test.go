package storage_test

import (
	"errors"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

func TestBindingSurvivesCrashAndNeverWeakens(t *testing.T) {
	disk := memfs.New()
	expected := storage.Binding{ClusterID: 7, ProtocolVersion: protocol.Version2}
	for round, requested := range []storage.Binding{expected, {ClusterID: 7, ProtocolVersion: protocol.Version1}, {ClusterID: 8}} {
		store, err := storage.Open(storage.Options{Directory: "/data", FS: disk})
		if err != nil {
			t.Fatal(err)
		}
		if actual := store.GetBinding(); round > 0 && actual != expected {
			t.Errorf("the binding is %+v after a crash, expected %+v", actual, expected)
		}
		if err := store.Bind(requested); errors.Is(err, storage.ErrForeignDirectory) != (requested.ClusterID != expected.ClusterID) || store.GetBinding() != expected {
			t.Errorf("Bind(%+v) returned %v and left %+v, expected %+v", requested, err, store.GetBinding(), expected)
		}
		disk.Crash(uint64(round))
	}
}
