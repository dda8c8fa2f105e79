package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

const logPathPrefix = testDirectory + "/log-"

func corruptSector(disk *memfs.FS, path string, offset int, fault memfs.SectorFault) {
	disk.EditFile(path, func(data []byte) []byte {
		fault.CorruptSector(data, offset, rand.New(rand.NewPCG(uint64(offset), 0)))
		return data
	})
}

// createRecycledLog returns a log of 35 batches in four segments: the last three batches are in
// the second, and all but the first are recycled.
func createRecycledLog(t *testing.T) (*memfs.FS, *model) {
	disk, m := createLog(t, 32)
	requireNoError(t, m.truncate(25))
	m.requireAppends(3, blockPayloadBytes)
	return disk, m
}

func (m *model) scrubFiles() (reports []storage.Damage) {
	m.t.Helper()
	requireNoError(m.t, m.store.Scrub(func() bool { return true }, func(damage storage.Damage) { reports = append(reports, damage) }))
	return reports
}

func TestCorruptSectorAtOrAfterTheEndOfTheLogIsDamage(t *testing.T) {
	t.Parallel()
	for fault := range memfs.SectorFaultCount {
		for offset := memfs.BlockBytes; offset <= testSegmentBytes+memfs.SectorBytes; offset += memfs.SectorBytes {
			intactCount := min(3, offset/memfs.BlockBytes-1)
			disk, m := createLog(t, 3)
			corruptSector(disk, listPaths(disk, "log-")[0], offset, fault)
			m.requireRecovery(disk, true, false, intactCount)

			disk, m = createRecycledLog(t)
			corruptSector(disk, listPaths(disk, "log-")[1], offset, fault)
			m.requireRecovery(disk, true, false, 32+intactCount)

			disk, m = createRecycledLog(t)
			corruptSector(disk, listPaths(disk, "log-")[3], offset, fault)
			m.requireRecovery(disk, true, false, 35)
		}
	}
}

func TestCorruptionOfAllLastBatchesIsDamage(t *testing.T) {
	for fault := range memfs.SectorFaultCount {
		for lostCount := 1; lostCount <= 20; lostCount++ {
			disk, m := createRecycledLog(t)
			earlier := disk.Clone(memfs.AsImage)
			m.requireAppends(lostCount, blockPayloadBytes)
			disk.CorruptChangedSectors(earlier, logPathPrefix, fault, 1)
			m.requireRecovery(disk, true, false, 35)
		}
	}
}

func TestContentOfAnotherSegmentIsDamage(t *testing.T) {
	for name, firstOffset := range map[string]int{"whole file": 0, "all blocks": memfs.BlockBytes, "last batch": 3 * memfs.BlockBytes} {
		for _, sourceIndex := range []int{0, 2, 4} {
			t.Run(fmt.Sprint(name, " of segment ", sourceIndex), func(t *testing.T) {
				disk, m := createLog(t, 32)
				// The last segment was never written, and the manifest records none of the last three batches.
				requireNoError(t, errors.Join(m.truncate(25), storage.ExtendLog(m.store, 64)))
				m.requireAppends(3, blockPayloadBytes)
				paths := listPaths(disk, "log-")
				source := readFile(disk, paths[sourceIndex])
				disk.EditFile(paths[1], func(data []byte) []byte { return append(data[:firstOffset], source[firstOffset:]...) })
				m.requireRecovery(disk, true, false, 32+max(0, firstOffset/memfs.BlockBytes-1))
				m.requireIntactLog(disk)
				requireUniqueOrigins(t, disk)
			})
		}
	}
}

// requireUniqueOrigins fails if two segments have the same header, since each would then accept the sectors of the other.
func requireUniqueOrigins(t *testing.T, disk *memfs.FS) {
	t.Helper()
	pathsByHeader := map[string]string{}
	for _, path := range listPaths(disk, "log-") {
		header := string(readFile(disk, path)[:memfs.BlockBytes])
		if other, ok := pathsByHeader[header]; ok {
			t.Fatalf("%s and %s have the same header", other, path)
		}
		pathsByHeader[header] = path
	}
}

func TestTailDamageSurvivesCrashAtEveryOperationOfItsRecovery(t *testing.T) {
	for seed := range uint64(8) {
		for operationCount, err := 0, memfs.ErrCrashed; errors.Is(err, memfs.ErrCrashed); operationCount++ {
			disk, m := createRecycledLog(t)
			earlier := disk.Clone(memfs.AsImage)
			m.requireAppends(7, blockPayloadBytes)
			disk.CorruptChangedSectors(earlier, logPathPrefix, memfs.ZeroSector, seed)
			disk.Crash(seed)
			disk.CrashAfter(operationCount)
			err = m.reopen(makeOptions(disk))
			if err == nil {
				err = m.appendBatch(makeBytes(seed, 3*blockPayloadBytes))
			}
			disk.Crash(seed)
			requireNoError(t, m.reopen(makeOptions(disk)))
			// The first batch of a recovery records the damage.
			if isRecorded := m.durableCount == 36; m.report.Damaged == isRecorded {
				t.Fatalf("after a crash at operation %d, the report is %+v", operationCount, m.report)
			}
			m.requireAppends(1, 0)
			m.requireIntactLog(disk)
		}
	}
}

func TestCorruptionOfTheFirstBatchAfterRecoveryIsDamage(t *testing.T) {
	disk, m := createLog(t, 3)
	m.tearBatch(disk, makeBytes(1, 4*blockPayloadBytes), 0b01111111)
	m.requireReopen(makeOptions(disk), false, false)
	earlier := disk.Clone(memfs.AsImage)
	m.requireAppends(1, blockPayloadBytes)
	disk.CorruptChangedSectors(earlier, logPathPrefix, memfs.ErasedSector, 1)
	m.requireRecovery(disk, true, false, 3)
}

func TestDeviceThatCorruptsTornSectorsLosesNoFlushedBatch(t *testing.T) {
	t.Parallel()
	damagedCount := 0
	for seed := range uint64(2000) {
		disk, m := createLog(t, 1)
		random := rand.New(rand.NewPCG(seed, 2))
		disk.CrashAfter(random.IntN(80))
		requireError(t, m.runWorkload(random, 1000, 4*memfs.BlockBytes), memfs.ErrCrashed)
		isCorrupted := disk.CrashAndCorrupt(seed)
		flushedCount := m.durableCount
		requireNoError(t, m.reopen(makeOptions(disk)))
		if m.report.Damaged && !isCorrupted || m.durableCount < flushedCount {
			t.Fatalf("seed %d: the report is %+v after %d flushes; a sector was corrupted: %t", seed, m.report, flushedCount, isCorrupted)
		}
		if m.report.Damaged {
			damagedCount++
		}
		m.verifyBlobs()
		m.requireAppends(1, 0)
		disk.Crash(seed)
		m.requireReopen(makeOptions(disk), false, false)
	}
	if damagedCount == 0 {
		t.Fatal("no corrupt sector was reported")
	}
}

func TestScrubRepairsSectorsAfterTheEndOfTheLog(t *testing.T) {
	for fault := range memfs.SectorFaultCount {
		for segmentIndex := 1; segmentIndex <= 3; segmentIndex++ {
			disk, m := createRecycledLog(t)
			path := listPaths(disk, "log-")[segmentIndex]
			for _, offset := range []int{4 * memfs.BlockBytes, testSegmentBytes + memfs.SectorBytes} {
				corruptSector(disk, path, offset, fault)
			}
			if reports := slices.Concat(m.scrubFiles(), m.scrubFiles()); !slices.Equal(reports, []storage.Damage{{Path: path}}) {
				t.Fatalf("two scrubs reported %+v, expected one repair of %s", reports, path)
			}
			m.requireIntactLog(disk)
		}
	}
}

func TestScrubKeepsBatchThatReplacedACorruptSector(t *testing.T) {
	for appendAt, pauseCount := 1, 1; pauseCount >= appendAt; appendAt++ {
		disk, m := createRecycledLog(t)
		path := listPaths(disk, "log-")[1]
		corruptSector(disk, path, 4*memfs.BlockBytes, memfs.ZeroSector)
		corruptSector(disk, path, 8*memfs.BlockBytes, memfs.ZeroSector)
		pauseCount = 0
		requireNoError(t, m.store.Scrub(func() bool {
			pauseCount++
			if pauseCount == appendAt {
				m.requireAppends(1, blockPayloadBytes)
				// This one is part of the log, so it must not become an unwritten block.
				corruptSector(disk, path, 4*memfs.BlockBytes, memfs.ZeroSector)
			}
			return true
		}, func(storage.Damage) {}))
		m.requireRecovery(disk, pauseCount >= appendAt, false, 35)
	}
}

func TestScrubRepairsConcurrentlyWithAppend(t *testing.T) {
	disk, m := createRecycledLog(t)
	for range 200 {
		requireNoError(t, storage.ExtendLog(m.store, uint64(m.durableCount+8)))
		path := fmt.Sprintf("%s%016x", logPathPrefix, (m.durableCount+4)/8*8)
		corruptSector(disk, path, (1+(m.durableCount+4)%8)*memfs.BlockBytes, memfs.RandomSector)
		done := make(chan error, 1)
		go func() { done <- m.store.Scrub(func() bool { return true }, func(storage.Damage) {}) }()
		m.requireAppends(5, blockPayloadBytes)
		requireNoError(t, <-done)
		disk.KillProcess()
		m.requireReopen(makeOptions(disk), false, false)
		requireNoError(t, m.truncate(uint64(m.durableCount)))
	}
}

func TestScrubRestoresHeaderOfRecycledSegment(t *testing.T) {
	for offset := range 32 {
		disk, m := createRecycledLog(t)
		path := listPaths(disk, "log-")[1]
		expected := readFile(disk, path)
		flipBit(disk, path, offset)
		if reports := m.scrubFiles(); len(reports) != 1 || !bytes.Equal(readFile(disk, path), expected) {
			t.Fatalf("after a flip at offset %d, the scrub reported %+v, expected one repair that restores %s", offset, reports, path)
		}
	}
}

// Replay skips the blocks before the start of the log. Recycling would move them after its end, where they count.
func TestCorruptSectorBeforeTheStartOfTheLogIsNoLaterDamage(t *testing.T) {
	disk, m := createLog(t, 7)
	m.requireAppends(1, 3*blockPayloadBytes)
	m.requireAppends(1, blockPayloadBytes)
	requireNoError(t, m.truncate(9))
	corruptSector(disk, listPaths(disk, "log-")[0], memfs.BlockBytes, memfs.ZeroSector)
	disk.Crash(0)
	m.requireReopen(makeOptions(disk), false, false)
	m.requireAppends(6, blockPayloadBytes)
	requireNoError(t, m.truncate(15))
	m.requireRecovery(disk, false, false, 15)
}

// createLogEndingInRecycledSegment returns a log of 51 batches. The manifest records none of the last three, which are in the second
// file. The origins of that file and of the later ones precede the log, so only the manifest shows which file has which name.
func createLogEndingInRecycledSegment(t *testing.T) (*memfs.FS, *model) {
	disk, m := createLog(t, 48)
	requireNoError(t, m.truncate(41))
	m.requireAppends(3, blockPayloadBytes)
	return disk, m
}

func writeFile(disk *memfs.FS, path string, content []byte) {
	disk.EditFile(path, func([]byte) []byte { return content })
}

func TestSwapOfRecycledSegmentsIsDamage(t *testing.T) {
	disk, m := createLogEndingInRecycledSegment(t)
	paths := listPaths(disk, "log-")
	written, spare := readFile(disk, paths[1]), readFile(disk, paths[2])
	writeFile(disk, paths[1], spare)
	writeFile(disk, paths[2], written)
	m.requireRecovery(disk, true, false, 48)
}

func TestContentOfDeletedSegmentIsDamage(t *testing.T) {
	disk, m := createLog(t, 48)
	requireNoError(t, m.truncate(41))
	paths := listPaths(disk, "log-")
	deleted := readFile(disk, paths[len(paths)-1])
	requireNoError(t, m.store.ReleaseSpareSegments())
	if slices.Contains(disk.ListPaths(), paths[len(paths)-1]) {
		t.Fatalf("%s was not released", paths[len(paths)-1])
	}
	m.requireAppends(3, blockPayloadBytes)
	writeFile(disk, paths[1], deleted)
	m.requireRecovery(disk, true, false, 48)
}
