package memfs

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/daemon/storage"
)

func fillBlock(value byte) []byte { return bytes.Repeat([]byte{value}, BlockBytes) }

// createDisk returns a durable file "/a" of ones, overwritten with twos that are not synced.
func createDisk(t *testing.T) (*FS, storage.File) {
	disk := New()
	opened, err := disk.OpenFile("/a", storage.ModeCreate)
	if err != nil {
		t.Fatal(err)
	}
	_, firstErr := opened.WriteAt(fillBlock(1), 0)
	syncErr := errors.Join(opened.Sync(), disk.SyncDirectory("/"))
	_, secondErr := opened.WriteAt(fillBlock(2), 0)
	if err := errors.Join(firstErr, syncErr, secondErr); err != nil {
		t.Fatal(err)
	}
	return disk, opened
}

func TestCrashDropsKeepsAndTears(t *testing.T) {
	type outcome struct {
		path         string
		kept, intact bool
	}
	outcomes := map[outcome]bool{}
	for seed := range uint64(200) {
		disk, opened := createDisk(t)
		if err := disk.Rename("/a", "/b"); err != nil {
			t.Fatal(err)
		}
		disk.Crash(seed)
		paths := disk.ListPaths()
		if len(paths) != 1 || !errors.Is(opened.Sync(), ErrCrashed) {
			t.Fatalf("seed %d: paths are %v, or the open file is still usable", seed, paths)
		}
		data := disk.files[paths[0]].data
		outcomes[outcome{paths[0], data[0] == 2, bytes.Equal(data, fillBlock(data[0]))}] = true
	}
	if len(outcomes) != 8 {
		t.Fatalf("outcomes are %v, expected all 8 combinations", outcomes)
	}
}

func TestOnlyCrashAndCorruptLeavesASectorThatIsNeitherOldNorNew(t *testing.T) {
	corruptedCount := 0
	for seed := range uint64(400) {
		disk, _ := createDisk(t)
		isCorrupted := false
		if seed%2 == 0 {
			disk.Crash(seed)
		} else if disk.CrashAndCorrupt(seed) {
			isCorrupted = true
			corruptedCount++
		}
		hasMixedSector := false
		for sector := range slices.Chunk(disk.files["/a"].data, SectorBytes) {
			hasMixedSector = hasMixedSector || bytes.Count(sector, sector[:1]) != SectorBytes
		}
		if hasMixedSector != isCorrupted {
			t.Fatalf("seed %d: a sector is corrupt: %t, expected %t", seed, hasMixedSector, isCorrupted)
		}
	}
	if corruptedCount == 0 {
		t.Fatal("no seed corrupted a sector")
	}
}

func TestFailedSyncDiscardsWrites(t *testing.T) {
	disk, opened := createDisk(t)
	disk.FailAfter(0)
	if !errors.Is(opened.Sync(), ErrInjected) || opened.Sync() != nil || !bytes.Equal(disk.files["/a"].data, fillBlock(1)) {
		t.Fatal("expected the first Sync to fail and the second to succeed without the write")
	}
}

func TestCorruptChangesOnlyTheClone(t *testing.T) {
	disk, _ := createDisk(t)
	clone := disk.Clone(AsImage)
	if clone.Corrupt(1) != "/a" || bytes.Equal(clone.files["/a"].data, fillBlock(2)) || !bytes.Equal(disk.files["/a"].data, fillBlock(2)) {
		t.Fatal("expected a flipped bit in the clone and none in the original")
	}
}

// The simulator compares a file again only after CountChanges has changed.
func TestEveryChangeIsCountedAndListed(t *testing.T) {
	for name, change := range map[string]func(*FS, storage.File){
		"write":   func(_ *FS, opened storage.File) { _, _ = opened.WriteAt(fillBlock(3), BlockBytes) },
		"sync":    func(_ *FS, opened storage.File) { _ = opened.Sync() },
		"create":  func(disk *FS, _ storage.File) { _, _ = disk.OpenFile("/b", storage.ModeCreate) },
		"rename":  func(disk *FS, _ storage.File) { _ = disk.Rename("/a", "/b") },
		"crash":   func(disk *FS, _ storage.File) { disk.Crash(1) },
		"lose":    func(disk *FS, _ storage.File) { disk.LoseFile("/a") },
		"edit":    func(disk *FS, _ storage.File) { disk.EditFile("/a", func([]byte) []byte { return nil }) },
		"corrupt": func(disk *FS, _ storage.File) { disk.Corrupt(1) },
		"sectors": func(disk *FS, _ storage.File) { disk.CorruptChangedSectors(New(), "/", ZeroSector, 1) },
	} {
		disk, opened := createDisk(t)
		disk.ListPaths()
		changeCount := disk.CountChanges()
		change(disk, opened)
		if disk.CountChanges() == changeCount {
			t.Errorf("%s: CountChanges is still %d", name, changeCount)
		}
		expected := slices.Sorted(maps.Keys(disk.files))
		if !slices.Equal(disk.ListPaths(), expected) {
			t.Errorf("%s: ListPaths returns %v, expected %v", name, disk.ListPaths(), expected)
		}
	}
}
