package storage_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/internal/daemon/storage"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func makeOSOptions(t *testing.T) storage.Options {
	return storage.Options{Directory: filepath.Join(t.TempDir(), "parent", "data"), ClusterName: "wallet", NodeName: "n1", SegmentBytes: 64 << 10}
}

func TestRealFilesSurviveReopening(t *testing.T) {
	options, m, random := makeOSOptions(t), newModel(t), rand.New(rand.NewPCG(1, 1))
	for range 4 {
		m.requireReopen(options, false, false)
		m.verifyBlobs()
		requireNoError(t, m.runWorkload(random, 40, 20<<10))
		requireNoError(t, m.store.Close())
		requireError(t, m.store.Append(uint64(m.durableCount+1), nil), storage.ErrClosed)
		options.SegmentBytes *= 2
	}
}

func TestTruncateAndCheckpointsRunConcurrentlyWithAppend(t *testing.T) {
	options, m := makeOSOptions(t), newModel(t)
	m.requireReopen(options, false, false)
	const batchCount = 200
	sequences := make(chan uint64, batchCount)
	var group errgroup.Group
	for range 2 {
		group.Go(func() error {
			for sequence := range sequences {
				if err := m.store.Truncate(sequence); err != nil {
					return err
				}
				if _, err := m.store.WriteCheckpoint(sequence%3, strings.NewReader("state")); err != nil {
					return err
				}
			}
			return nil
		})
	}
	for range batchCount / 4 {
		m.requireAppends(4, 10<<10)
		m.truncateBefore = uint64(m.durableCount)
		sequences <- m.truncateBefore
	}
	close(sequences)
	requireNoError(t, group.Wait())
	requireNoError(t, m.store.Close())
	m.requireReopen(options, false, false)
	requireNoError(t, m.store.Close())
}

func TestCopyIsDetectedButRenameIsNot(t *testing.T) {
	options, m := makeOSOptions(t), newModel(t)
	reopenAt := func(directory string, copied bool) {
		options.Directory = directory
		m.requireReopen(options, false, copied)
		m.requireAppends(1, 100)
		requireNoError(t, m.store.Close())
	}
	original := options.Directory
	reopenAt(original, false)
	requireNoError(t, os.Rename(original, original+"-renamed"))
	reopenAt(original+"-renamed", false)
	requireNoError(t, os.CopyFS(original, os.DirFS(original+"-renamed")))
	reopenAt(original, true)
	reopenAt(original, false)
}

func TestRealSegmentTruncatedInsideBlockIsDamage(t *testing.T) {
	options, m := makeOSOptions(t), newModel(t)
	m.requireReopen(options, false, false)
	m.requireAppends(5, 100)
	requireNoError(t, m.store.Close())
	requireNoError(t, os.Truncate(filepath.Join(options.Directory, "log-0000000000000000"), 3*4096+100))
	m.requireReopen(options, true, false)
	if m.report.NextSequence != 3 {
		t.Fatalf("NextSequence is %d, expected 3", m.report.NextSequence)
	}
	m.requireAppends(5, 100)
	requireNoError(t, m.store.Close())
	m.requireReopen(options, false, false)
	requireNoError(t, m.store.Close())
}

func TestNewStoreUsesLittleDisk(t *testing.T) {
	options, m := makeOSOptions(t), newModel(t)
	options.SegmentBytes = 0
	m.requireReopen(options, false, false)
	m.requireAppends(10, 100)
	requireNoError(t, m.store.Close())
	entries, err := os.ReadDir(options.Directory)
	requireNoError(t, err)
	var usedBytes int64
	for _, entry := range entries {
		info, err := entry.Info()
		requireNoError(t, err)
		usedBytes += info.Size()
	}
	if usedBytes > 600<<10 {
		t.Fatalf("a new store uses %d bytes, expected at most %d", usedBytes, 600<<10)
	}
}

func TestLockedOrForeignDirectoryIsRefused(t *testing.T) {
	options, m := makeOSOptions(t), newModel(t)
	m.requireReopen(options, false, false)
	m.requireAppends(3, 100)
	_, err := storage.Open(options)
	requireError(t, err, storage.ErrLocked)
	requireNoError(t, m.store.Close())
	for _, names := range [][2]string{{"other", "n1"}, {"wallet", "n2"}} {
		_, err := storage.Open(storage.Options{Directory: options.Directory, ClusterName: names[0], NodeName: names[1]})
		requireError(t, err, storage.ErrForeignDirectory)
		if !strings.Contains(err.Error(), `node "n1" of cluster "wallet"`) {
			t.Fatalf("error %q does not name the owner", err)
		}
	}
	m.requireReopen(options, false, false)
	requireNoError(t, m.store.Close())
}
