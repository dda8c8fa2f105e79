package storage_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

func (m *model) enableSectorChecksums() {
	m.isLegacy = false
	m.store.EnableSectorChecksums()
}

// requireTailProtection appends a batch and corrupts it, which the next start must report.
func (m *model) requireTailProtection(disk *memfs.FS) {
	m.t.Helper()
	m.requireAppends(1, 0)
	requireNoError(m.t, storage.FinishExtension(m.store))
	earlier := disk.Clone(memfs.AsImage)
	m.requireAppends(1, blockPayloadBytes)
	disk.CorruptChangedSectors(earlier, logPathPrefix, memfs.ErasedSector, 1)
	m.requireRecovery(disk, true, false, m.durableCount-1)
}

// createLegacyLogWithSpares returns a log of batchCount batches that has spare segments, and above 16 recycled ones.
func createLegacyLogWithSpares(t *testing.T, batchCount int) (*memfs.FS, *model) {
	disk, m := createLegacyLog(t, batchCount)
	requireNoError(t, errors.Join(storage.FinishExtension(m.store), m.truncate(uint64(max(0, batchCount-8)))))
	return disk, m
}

func TestFormatSwitchSurvivesAFaultAtEveryOperation(t *testing.T) {
	faults := map[string]func(*memfs.FS, int){"crash": (*memfs.FS).CrashAfter, "error": (*memfs.FS).FailAfter}
	for name, scheduleFault := range faults {
		for _, batchCount := range []int{0, 3, 8, 27, 32} {
			t.Run(fmt.Sprint(name, " after ", batchCount), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(8) {
					for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
						disk, m := createLegacyLogWithSpares(t, batchCount)
						m.enableSectorChecksums()
						scheduleFault(disk, operationCount)
						isComplete = m.appendBatch(makeBytes(seed, 10*blockPayloadBytes)) == nil
						if seed%4 == 0 {
							disk.KillProcess()
							m.requireReopen(makeOptions(disk), false, false)
						}
						// The second crash interrupts the start, or the repeated switch.
						disk.Crash(seed<<32 + uint64(operationCount))
						disk.CrashAfter(int(seed) * 7)
						if m.reopen(makeOptions(disk)) == nil {
							_ = m.appendBatch(makeBytes(seed+1, 3*blockPayloadBytes))
						}
						disk.Crash(seed)
						m.requireReopen(makeOptions(disk), false, false)
						m.requireTailProtection(disk)
					}
				}
			})
		}
	}
}

func TestFormatSwitchIsRepeatedAfterRetryableErrors(t *testing.T) {
	for operationCount := range 100 {
		disk, m := createLegacyLog(t, 27)
		// The shortage can also fail the recycling, which leaves unlisted files.
		disk.ExhaustDescriptors(operationCount, 2)
		if err := m.truncate(27); err != nil && !storage.IsRetryable(err) {
			t.Fatal(err)
		}
		m.enableSectorChecksums()
		for m.durableCount < 40 {
			if err := m.appendBatch(makeBytes(1, blockPayloadBytes)); err != nil && !storage.IsRetryable(err) {
				t.Fatal(err)
			}
		}
		m.requireRecovery(disk, false, false, 40)
	}
}

func TestFormatSwitchReusesTheSpaceOfSpareSegments(t *testing.T) {
	disk, m := createLegacyLogWithSpares(t, 27)
	disk.SetCapacity(disk.UsedBytes())
	m.enableSectorChecksums()
	m.requireAppends(8, blockPayloadBytes)
}

func TestOnlyTheFormatSwitchExcludesEarlierReleases(t *testing.T) {
	disk, m := createLegacyLog(t, 3)
	requireManifestVersion := func(expected protocol.Version) {
		t.Helper()
		if actual := storage.GetFileVersion(readFile(disk, manifestPath)); actual != uint32(expected) {
			t.Fatalf("the manifest has version %d, expected %d", actual, expected)
		}
	}
	// A raise can be canceled until the cluster map has it.
	requireNoError(t, m.store.Bind(storage.Binding{ClusterID: 1, ProtocolVersion: protocol.Version5}))
	m.requireAppends(20, blockPayloadBytes)
	requireNoError(t, m.store.LowerProtocolVersion(protocol.Version4))
	requireManifestVersion(protocol.Version4)
	for _, path := range listPaths(disk, "log-") {
		if version := storage.GetFileVersion(readFile(disk, path)); version != 1 {
			t.Fatalf("%s has version %d, expected 1", path, version)
		}
	}
	m.enableSectorChecksums()
	m.requireAppends(1, blockPayloadBytes)
	requireNoError(t, m.store.LowerProtocolVersion(protocol.Version4))
	requireManifestVersion(protocol.Version5)

	m.isLegacy = true // as for a node that has lost its cluster map
	disk.Crash(0)
	m.requireReopen(makeOptions(disk), false, false)
	m.requireTailProtection(disk)
}

func TestLegacySegmentsAreNotRecycledAfterTheSwitch(t *testing.T) {
	disk, m := createLegacyLog(t, 27)
	m.enableSectorChecksums()
	m.requireAppends(2, blockPayloadBytes)
	requireNoError(t, m.truncate(29))
	for _, path := range listPaths(disk, "log-") {
		if version := storage.GetFileVersion(readFile(disk, path)); version != 2 {
			t.Fatalf("%s has version %d, expected 2", path, version)
		}
	}
}

// The last legacy file is longer than its segment, and its unwritten blocks must not pass for the end of the log.
func TestLossOfFirstSegmentAfterTheSwitchIsDamage(t *testing.T) {
	disk, m := createLegacyLog(t, 3)
	options := makeOptions(disk)
	options.SegmentBytes = 4 * memfs.BlockBytes
	m.isLegacy = false
	disk.KillProcess()
	m.requireReopen(options, false, false)
	m.requireAppends(2, blockPayloadBytes)
	requireNoError(t, errors.Join(disk.Remove(listPaths(disk, "log-")[1]), disk.SyncDirectory(testDirectory)))
	m.requireRecovery(disk, true, false, 3)
	m.requireTailProtection(disk)
}

func TestDamageInLegacySegmentRepeatsTheSwitch(t *testing.T) {
	// The log starts inside its first segment, at block 9 of 12.
	for intactCount := 7; intactCount < 10; intactCount++ {
		disk, m := createLegacyLog(t, 6)
		m.requireAppends(1, 3*blockPayloadBytes)
		m.requireAppends(3, blockPayloadBytes)
		requireNoError(t, m.truncate(8))
		m.enableSectorChecksums()
		m.requireAppends(2, blockPayloadBytes)
		corruptSector(disk, listPaths(disk, "log-")[0], (intactCount-5)*memfs.BlockBytes, memfs.ErasedSector)
		m.requireRecovery(disk, true, false, intactCount)
		m.requireTailProtection(disk)
	}
}

func TestFormatSwitchOnRealFilesRunsConcurrentlyWithScrub(t *testing.T) {
	options, m, random := makeOSOptions(t), newModel(t), rand.New(rand.NewPCG(1, 1))
	m.isLegacy = true
	m.requireReopen(options, false, false)
	done := make(chan error, 1)
	store := m.store
	go func() {
		err := m.runWorkload(random, 60, 10<<10)
		m.enableSectorChecksums()
		done <- errors.Join(err, m.runWorkload(random, 60, 10<<10))
	}()
	for len(done) == 0 {
		err := store.Scrub(func() bool { return true }, func(damage storage.Damage) { t.Errorf("false report: %+v", damage) })
		requireNoError(t, errors.Join(err, store.CheckFiles()))
	}
	requireNoError(t, errors.Join(<-done, store.Close()))
	m.requireReopen(options, false, false)
	requireNoError(t, m.store.Close())
}
