package storage_test

import (
	"errors"
	"fmt"
	"testing"

	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// zeroLastSegment zeroes the last segment from offset on.
func zeroLastSegment(disk *memfs.FS, offset int) {
	paths := listPaths(disk, "log-")
	disk.EditFile(paths[len(paths)-1], func(data []byte) []byte {
		clear(data[offset:])
		return data
	})
}

func TestCopyWithZeroedTailIsDamaged(t *testing.T) {
	runInBothFormats(t, func(t *testing.T, isLegacy bool) {
		// The manifest records none of the last 6 batches.
		const batchCount = 22
		for offset := memfs.BlockBytes; offset < 7*memfs.BlockBytes; offset += memfs.BlockBytes / 2 {
			original, m := createLogInFormat(t, batchCount, isLegacy)
			copied := original.Clone(memfs.AsCopy)
			zeroLastSegment(copied, offset)
			m.requireRecovery(copied, true, true, 15+offset/memfs.BlockBytes)
		}
	})
}

func TestCompleteCopyOfCrashedDiskIsNotDamaged(t *testing.T) {
	runInBothFormats(t, func(t *testing.T, isLegacy bool) {
		for batchCount := range 25 {
			original, m := createLogInFormat(t, batchCount, isLegacy)
			m.requireRecovery(original.Clone(memfs.AsCopy), false, true, batchCount)
		}
	})
}

// In the legacy format a zero block may be from a torn write, and an earlier release prepares its segments with them.
func TestZeroBlocksOfOriginalAreNoDamageOfItsCopy(t *testing.T) {
	original, m := createLegacyLog(t, 22)
	zeroLastSegment(original, 7*memfs.BlockBytes)
	original.Crash(0)
	m.requireReopen(makeOptions(original), false, false)
	m.requireRecovery(original.Clone(memfs.AsCopy), false, true, 22)
}

func TestLogBehindMarkerOfItsOwnBootIsDamaged(t *testing.T) {
	m, disk := startVerifiedMachine(t)
	copied := disk.Clone(memfs.AsCopy)
	m.appendBatches(1)
	if m.requireStart(copied, true, false); !m.report.Damaged {
		t.Errorf("report is %+v, expected Damaged", m.report)
	}
}

func TestSecondCopyIsNotDamagedByFlushesOfTheFirst(t *testing.T) {
	m, original := startVerifiedMachine(t)
	m.requireStart(original.Clone(memfs.AsCopy), true, true)
	m.appendBatches(3)
	if m.requireStart(original.Clone(memfs.AsCopy), true, false); m.report.Damaged {
		t.Errorf("report is %+v, expected no damage", m.report)
	}
}

func TestMarkerExposesIncompleteCopyAfterDiscardedAttempts(t *testing.T) {
	for _, firstAttempt := range []string{"incomplete", "complete", "of an earlier boot", "empty"} {
		t.Run(firstAttempt, func(t *testing.T) {
			m, original := startVerifiedMachine(t)
			disks := map[string]*memfs.FS{"of an earlier boot": original.Clone(memfs.AsImage)}
			m.requireStart(original, false, true)
			disks["incomplete"] = original.Clone(memfs.AsImage)
			m.appendBatches(1)
			disks["complete"] = original
			for range 7 {
				disk := memfs.New()
				if source := disks[firstAttempt]; source != nil {
					disk = source.Clone(memfs.AsCopy)
				} else { // without a cluster ID, a node opens its marker after the replay
					joining := &machine{t: t, marker: new(storage.FlushMarker), lastBootID: m.lastBootID}
					requireNoError(t, joining.start(disk))
					joining.store.SetMarker(m.marker)
				}
				for range 40 {
					disk.KillProcess()
					requireNoError(t, m.start(disk))
					m.appendBatches(2)
				}
				if m.requireStart(disks["incomplete"].Clone(memfs.AsCopy), true, false); !m.report.Damaged {
					t.Fatalf("the report of an incomplete copy is %+v, expected Damaged", m.report)
				}
				if m.requireStart(original.Clone(memfs.AsCopy), true, false); m.report.Damaged {
					t.Fatalf("the report of a complete copy is %+v, expected no damage", m.report)
				}
			}
		})
	}
}

// createZeroFilledLog returns a log of 17 batches whose unwritten blocks are zero, as an earlier release leaves them.
func createZeroFilledLog(t *testing.T) (*memfs.FS, *model) {
	disk, m := createLegacyLog(t, 17)
	requireNoError(t, storage.ClearFilledFlag(m.store))
	zeroLastSegment(disk, 2*memfs.BlockBytes)
	disk.Crash(0)
	return disk, m
}

func TestCopyWithZeroedTailIsDamagedAfterUpgrade(t *testing.T) {
	// The zeros begin in the earlier release's last segment, and then in later ones.
	for _, batchCount := range []int{1, 6, 10, 20} {
		original, m := createZeroFilledLog(t)
		m.requireReopen(makeOptions(original), false, false)
		m.requireAppends(batchCount, blockPayloadBytes)
		copied := original.Clone(memfs.AsCopy)
		zeroLastSegment(copied, (1+(16+batchCount)%8)*memfs.BlockBytes)
		m.requireRecovery(copied, true, true, 16+batchCount)
	}
}

func TestInterruptedFillOfZeroBlocksIsNoDamage(t *testing.T) {
	for operationCount, err := 0, memfs.ErrCrashed; errors.Is(err, memfs.ErrCrashed); operationCount++ {
		original, m := createZeroFilledLog(t)
		original.CrashAfter(operationCount)
		err = (&machine{t: t, marker: new(storage.FlushMarker), lastBootID: new(uint64)}).start(original)
		original.CrashAndCorrupt(uint64(operationCount))
		m.requireReopen(makeOptions(original.Clone(memfs.AsCopy)), false, true)
		m.requireRecovery(original, false, false, 17)
	}
}

func TestRepairedSegmentsAreNotRecycled(t *testing.T) {
	runInBothFormats(t, func(t *testing.T, isLegacy bool) {
		// The scrub reports only the first. Segment 3 is being written, so it outlives the repair.
		for _, segmentIndexes := range [][]int{{1}, {0, 2}, {3}, {1, 3}} {
			for _, restartsAfterRepair := range []bool{false, true} {
				t.Run(fmt.Sprint(segmentIndexes, restartsAfterRepair), func(t *testing.T) {
					disk, m := createLogInFormat(t, 28, isLegacy)
					for _, index := range segmentIndexes {
						disk.EditFile(listPaths(disk, "log-")[index], func(data []byte) []byte {
							clear(data[2*memfs.BlockBytes : 3*memfs.BlockBytes])
							return data
						})
					}
					var damage storage.Damage
					requireNoError(t, m.store.Scrub(func() bool { return true }, func(reported storage.Damage) { damage = reported }))
					m.requireAppends(1, blockPayloadBytes)
					requireNoError(t, m.truncate(damage.TruncateTo))
					if restartsAfterRepair {
						disk.Crash(0)
						m.requireReopen(makeOptions(disk), false, false)
					}
					m.requireAppends(4, blockPayloadBytes)
					requireNoError(t, m.truncate(33))
					m.requireReopen(makeOptions(disk.Clone(memfs.AsCopy)), false, true)
				})
			}
		}
	})
}

func TestOnlySegmentWithRepairedHeaderIsRemoved(t *testing.T) {
	disk, m := createLog(t, 28)
	flipBit(disk, listPaths(disk, "log-")[1], 0)
	requireNoError(t, m.store.Scrub(func() bool { return true }, func(storage.Damage) {}))
	requireNoError(t, m.truncate(28))
	if paths := listPaths(disk, "log-"); len(paths) != 3 {
		t.Errorf("the segments are %v, expected the current one and two recycled ones", paths)
	}
}

func TestInterruptedStartOfACopyMakesNoLaterCopyDamaged(t *testing.T) {
	for operationCount, err := 0, memfs.ErrCrashed; errors.Is(err, memfs.ErrCrashed); operationCount++ {
		m, original := startVerifiedMachine(t)
		m.marker = new(storage.FlushMarker) // another machine
		m.requireStart(original.Clone(memfs.AsCopy), true, false)
		m.appendBatches(3)
		interrupted := original.Clone(memfs.AsCopy)
		interrupted.CrashAfter(operationCount)
		err = m.start(interrupted)
		for attempt := range 2 {
			if m.requireStart(original.Clone(memfs.AsCopy), true, false); m.report.Damaged {
				t.Fatalf("after a crash at operation %d, complete copy %d has the report %+v, expected no damage", operationCount, attempt, m.report)
			}
		}
	}
}
