package memfs

import (
	"bytes"
	"errors"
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
