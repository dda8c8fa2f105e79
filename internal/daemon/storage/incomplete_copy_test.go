package storage_test

import (
	"testing"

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
	// The manifest records none of the last 6 batches.
	const batchCount = 22
	for offset := memfs.BlockBytes; offset < 7*memfs.BlockBytes; offset += memfs.BlockBytes / 2 {
		original, m := createLog(t, batchCount)
		copied := original.Clone(memfs.AsCopy)
		zeroLastSegment(copied, offset)
		m.requireRecovery(copied, true, true, 15+offset/memfs.BlockBytes)
	}
}

func TestCompleteCopyOfCrashedDiskIsNotDamaged(t *testing.T) {
	for batchCount := range 25 {
		original, m := createLog(t, batchCount)
		m.requireRecovery(original.Clone(memfs.AsCopy), false, true, batchCount)
	}
}

// A torn write may leave a zero block, and an earlier release prepares its segments with them.
func TestZeroBlocksOfOriginalAreNoDamageOfItsCopy(t *testing.T) {
	original, m := createLog(t, 22)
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
