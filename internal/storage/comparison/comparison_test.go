package storage_test

// This module runs the storage package's model and benchmark, which are symbolic links, on Pebble.
// STORE=pebble or STORE=pebble-log selects the store for the benchmark.

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"bunting.example/wqkv/internal/storage"
	"bunting.example/wqkv/internal/storage/comparison/pebblestore"
)

// hybridStore is Pebble's best case: it holds only the log, and checkpoints are files.
type hybridStore struct {
	storage.Store
	files storage.Store
}

func (s hybridStore) WriteCheckpoint(id uint64, source io.WriterTo) (int64, error) {
	return s.files.WriteCheckpoint(id, source)
}
func (s hybridStore) DeleteCheckpoint(id uint64) error { return s.files.DeleteCheckpoint(id) }
func (s hybridStore) Close() error                     { return errors.Join(s.Store.Close(), s.files.Close()) }

func init() {
	openStore = func(options storage.Options) (storage.Store, error) {
		if os.Getenv("STORE") == "" {
			return storage.Open(options)
		}
		store, err := pebblestore.Open(filepath.Join(options.Directory, "pebble"), vfs.Default, 64<<20)
		if err != nil || os.Getenv("STORE") == "pebble" {
			return store, err
		}
		files, err := storage.Open(options)
		return hybridStore{store, files}, err
	}
}

func usePebbleOn(disk vfs.FS) {
	openStore = func(storage.Options) (storage.Store, error) { return pebblestore.Open("data", disk, 256<<10) }
}

// Pebble writes from background goroutines, so the test takes a crash image before every operation
// of one run instead of repeating the run.
func TestPebbleCrashAtEveryOperation(t *testing.T) {
	for seed := range uint64(4) {
		disk, m, random := vfs.NewCrashableMem(), newModel(t), rand.New(rand.NewPCG(seed, 0))
		var mutex sync.Mutex
		var images []*vfs.MemFS
		crashRandom := rand.New(rand.NewPCG(seed, 1))
		usePebbleOn(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: crashRandom}))
			return nil
		})))
		requireNoError(t, m.reopen(storage.Options{}))
		// Finding: a crash during the first Open can keep the manifest marker without the manifest,
		// and Pebble then refuses to open. Nothing is acknowledged yet, so these are only counted.
		mutex.Lock()
		refusedCount := 0
		for _, image := range images {
			if store, err := pebblestore.Open("data", image, 256<<10); err != nil {
				refusedCount++
			} else {
				requireNoError(t, store.Close())
			}
		}
		t.Logf("seed %d: %d of %d images of the first Open cannot be opened", seed, refusedCount, len(images))
		images = nil
		mutex.Unlock()
		var checks []func()
		for range 40 {
			before := *m
			requireNoError(t, m.runWorkload(random, 1, 16<<10))
			mutex.Lock()
			for _, image := range images {
				expected := *m
				expected.durableCount, expected.requiredCheckpoints = before.durableCount, nil
				if len(m.requiredCheckpoints) >= len(before.requiredCheckpoints) {
					expected.requiredCheckpoints = before.requiredCheckpoints
				}
				expected.clusterMaps = append(before.clusterMaps[:1:1], m.clusterMaps...)
				checks = append(checks, func() {
					usePebbleOn(image)
					requireNoError(t, expected.reopen(storage.Options{}))
					expected.verifyBlobs()
					requireNoError(t, expected.store.Close())
				})
			}
			images = nil
			mutex.Unlock()
		}
		requireNoError(t, m.store.Close())
		for _, check := range checks {
			check()
		}
		t.Logf("seed %d: %d crash images", seed, len(checks))
	}
}

// TestPebbleCorruption counts the outcomes of one bit flip in each acknowledged batch but the last.
func TestPebbleCorruption(t *testing.T) {
	outcomes := map[string]int{}
	for index := range 99 {
		disk, m := vfs.NewCrashableMem(), newModel(t)
		usePebbleOn(disk)
		requireNoError(t, m.reopen(storage.Options{}))
		m.requireAppends(100, 1000)
		image := disk.CrashClone(vfs.CrashCloneCfg{})
		requireNoError(t, m.store.Close())
		data, err := image.UnsafeGetFileDataBuffer("data/000002.log")
		requireNoError(t, err)
		data[len(data)/100*index+500] ^= 1
		store, err := pebblestore.Open("data", image, 256<<10)
		if err != nil {
			outcomes["refused to open"]++
			continue
		}
		report, err := store.Replay(func(uint64, []byte) error { return nil })
		requireNoError(t, errors.Join(err, store.Close()))
		outcomes[map[bool]string{true: "intact", false: "silent loss"}[report.NextSequence == 101]]++
	}
	t.Log(outcomes)
	if outcomes["intact"] != 0 {
		t.Fatal("a bit flip missed its batch")
	}
}
