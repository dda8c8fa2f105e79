package storage_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

const manifestPath = testDirectory + "/manifest"

// createLog returns an open store with batchCount batches of one block each, 8 in a segment.
func createLog(t testing.TB, batchCount int) (*memfs.FS, *model) {
	return createLogInFormat(t, batchCount, false)
}

func createLegacyLog(t testing.TB, batchCount int) (*memfs.FS, *model) {
	return createLogInFormat(t, batchCount, true)
}

// runInBothFormats runs test as two parallel subtests.
func runInBothFormats(t *testing.T, test func(t *testing.T, isLegacy bool)) {
	for name, isLegacy := range map[string]bool{"sector checksums": false, "legacy": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, isLegacy)
		})
	}
}

func createLogInFormat(t testing.TB, batchCount int, isLegacy bool) (*memfs.FS, *model) {
	disk, m := memfs.New(), newModel(t)
	m.isLegacy = isLegacy
	m.requireReopen(makeOptions(disk), false, false)
	m.requireAppends(batchCount, blockPayloadBytes)
	return disk, m
}

func readFile(disk *memfs.FS, path string) (content []byte) {
	disk.EditFile(path, func(data []byte) []byte {
		content = slices.Clone(data)
		return data
	})
	return content
}

func flipBit(disk *memfs.FS, path string, offset int) {
	disk.EditFile(path, func(data []byte) []byte {
		data[offset] ^= 1 << (offset % 8)
		return data
	})
}

func listPaths(disk *memfs.FS, prefix string) []string {
	return slices.DeleteFunc(disk.ListPaths(), func(path string) bool { return !strings.HasPrefix(path, testDirectory+"/"+prefix) })
}

// requireRecovery checks that the flags outlive restarts until the first Append, and no longer.
func (m *model) requireRecovery(disk *memfs.FS, damaged, copied bool, expectedBatchCount int) {
	m.t.Helper()
	for seed := range uint64(2) {
		disk.Crash(seed)
		m.requireReopen(makeOptions(disk), damaged, copied)
		if m.durableCount != expectedBatchCount {
			m.t.Fatalf("the intact prefix has %d batches, expected %d", m.durableCount, expectedBatchCount)
		}
	}
	for _, batchCount := range []int{1, 30} {
		m.requireAppends(batchCount, blockPayloadBytes)
		disk.Crash(2)
		m.requireReopen(makeOptions(disk), false, false)
	}
}

func TestBitFlipInLogGivesIntactPrefix(t *testing.T) {
	runInBothFormats(t, func(t *testing.T, isLegacy bool) {
		const batchCount = 20
		for block := range batchCount {
			for offset := 0; offset < memfs.BlockBytes; offset += 3 {
				disk, m := createLogInFormat(t, batchCount, isLegacy)
				if isLegacy && block == batchCount-1 {
					requireNoError(t, m.store.Close()) // Otherwise the last batch counts as a torn tail.
				}
				flipBit(disk, listPaths(disk, "log-")[block/8], (1+block%8)*memfs.BlockBytes+offset)
				m.requireRecovery(disk, true, false, block)
			}
		}
	})
}

func TestMissingOrTruncatedSegmentIsDamage(t *testing.T) {
	runInBothFormats(t, func(t *testing.T, isLegacy bool) {
		const removed = -1
		for segmentIndex := range 3 {
			for _, sizeBytes := range []int{removed, 0, 7, memfs.BlockBytes, 3*memfs.BlockBytes + 5, 8 * memfs.BlockBytes} {
				t.Run(fmt.Sprintf("segment %d size %d", segmentIndex, sizeBytes), func(t *testing.T) {
					disk, m := createLogInFormat(t, 24, isLegacy)
					if path := listPaths(disk, "log-")[segmentIndex]; sizeBytes == removed {
						requireNoError(t, disk.Remove(path))
						requireNoError(t, disk.SyncDirectory(testDirectory))
					} else {
						disk.EditFile(path, func(data []byte) []byte { return data[:sizeBytes] })
					}
					m.requireRecovery(disk, true, false, 8*segmentIndex+max(0, sizeBytes/memfs.BlockBytes-1))
				})
			}
		}
	})
}

func TestZeroedSegmentIsDamage(t *testing.T) {
	runInBothFormats(t, func(t *testing.T, isLegacy bool) {
		for segmentIndex := range 2 {
			disk, m := createLogInFormat(t, 17, isLegacy)
			disk.EditFile(listPaths(disk, "log-")[segmentIndex], func(data []byte) []byte {
				clear(data[memfs.BlockBytes:])
				return data
			})
			m.requireRecovery(disk, true, false, 8*segmentIndex)
		}
	})
}

const manifestSlotBytes = 6 * memfs.BlockBytes

func TestManifestSurvivesOneCorruptSlot(t *testing.T) {
	for offset := 0; offset < 2*manifestSlotBytes; offset += 7 {
		disk, m := createLog(t, 10)
		flipBit(disk, manifestPath, offset)
		m.requireRecovery(disk, false, false, 10)
	}
}

func TestOnlyValidManifestSlotIsOverwrittenLast(t *testing.T) {
	for seed := range uint64(16) {
		for operationCount, completed := 0, false; !completed; operationCount++ {
			disk, m := createLog(t, 3)
			disk.KillProcess()
			flipBit(disk, manifestPath, int(seed%2)*manifestSlotBytes)
			disk.CrashAfter(operationCount)
			completed = m.reopen(makeOptions(disk)) == nil
			disk.CrashAndCorrupt(seed)
			m.requireReopen(makeOptions(disk), false, false)
		}
	}
}

func TestLostManifestIsDamage(t *testing.T) {
	disk, m := createLog(t, 10)
	disk.EditFile(manifestPath, func(data []byte) []byte { return data[:100] })
	m.requireRecovery(disk, true, false, 0)
	requireNoError(t, disk.Remove(manifestPath))
	requireNoError(t, disk.SyncDirectory(testDirectory))
	m.requireRecovery(disk, true, false, 0)
}

func TestOlderManifestIsDamage(t *testing.T) {
	runInBothFormats(t, func(t *testing.T, isLegacy bool) {
		for _, restart := range []bool{false, true} {
			disk, m := createLogInFormat(t, 3, isLegacy)
			older := readFile(disk, manifestPath)
			appendCount, expectedCount := 20, 8 // The older manifest lists one segment.
			if restart {
				disk.KillProcess()
				m.requireReopen(makeOptions(disk), false, false)
				appendCount, expectedCount = 3, 3
			}
			m.requireAppends(appendCount, blockPayloadBytes)
			disk.EditFile(manifestPath, func([]byte) []byte { return older })
			m.requireRecovery(disk, true, false, expectedCount)
		}
	})
}

func TestFlagsSurviveCrashAtEveryRecoveryOperation(t *testing.T) {
	for operationCount, completed := 0, false; !completed; operationCount++ {
		original, m := createLog(t, 30)
		disk := original.Clone(memfs.AsCopy)
		disk.EditFile(listPaths(disk, "log-")[1], func(data []byte) []byte { return data[:4*memfs.BlockBytes] })
		disk.CrashAfter(operationCount)
		completed = m.reopen(makeOptions(disk)) == nil
		m.requireRecovery(disk, true, true, 11)
	}
}

func TestImageRollbackIsNotCopied(t *testing.T) {
	disk, m := createLog(t, 10)
	m.requireRecovery(disk.Clone(memfs.AsImage), false, false, 10)
}

// tornSectorCount is the size of the batches that tearBatch tears.
const tornSectorCount = 8

// tearBatch appends batch without completing its flush, and keeps only the sectors in sectorMask.
func (m *model) tearBatch(disk *memfs.FS, batch []byte, sectorMask uint) {
	path := listPaths(disk, "log-")[0]
	torn := readFile(disk, path)
	requireNoError(m.t, m.appendBatch(batch))
	m.durableCount--
	disk.EditFile(path, func(written []byte) []byte {
		for sector := range tornSectorCount {
			if offset := (1+m.durableCount)*memfs.BlockBytes + sector*memfs.SectorBytes; sectorMask>>sector&1 == 1 {
				copy(torn[offset:], written[offset:offset+memfs.SectorBytes])
			}
		}
		return torn
	})
	disk.KillProcess()
}

func TestTornBatchIsDroppedAndNeverResurrected(t *testing.T) {
	runInBothFormats(t, func(t *testing.T, isLegacy bool) {
		// The batch reaches into the last sector in both formats.
		batch := makeBytes(1, tornSectorCount*memfs.SectorBytes/memfs.BlockBytes*blockPayloadBytes)
		for sectorMask := range uint(1<<tornSectorCount - 1) {
			disk, m := createLogInFormat(t, 3, isLegacy)
			m.tearBatch(disk, batch, sectorMask)
			m.requireReopen(makeOptions(disk), false, false)
			// A different batch is torn next, and supplies exactly the payload sectors that the first lacked.
			second := slices.Clone(batch)
			payloadBytes := blockPayloadBytes
			if isLegacy {
				payloadBytes = memfs.BlockBytes - 32
			}
			for sector := range tornSectorCount {
				// A block has two sectors, and the first has a header of 32 bytes.
				second[sector/2*payloadBytes+sector%2*32] ^= byte(sectorMask >> sector & 1)
			}
			if sectorMask != 0 {
				m.tearBatch(disk, second, ^sectorMask)
			}
			m.requireRecovery(disk, false, false, 3)
		}
	})
}

func TestValuesThatLookLikeBlocksAreNeverReplayed(t *testing.T) {
	runInBothFormats(t, func(t *testing.T, isLegacy bool) {
		source, _ := createLogInFormat(t, 8, isLegacy)
		blocks := readFile(source, listPaths(source, "log-")[0])[memfs.BlockBytes:]
		for shift := range memfs.BlockBytes {
			disk, m := createLogInFormat(t, 1, isLegacy)
			requireNoError(t, m.appendBatch(blocks[2*memfs.BlockBytes-shift:6*memfs.BlockBytes]))
			m.durableCount--
			flipBit(disk, listPaths(disk, "log-")[0], 2*memfs.BlockBytes)
			m.requireRecovery(disk, !isLegacy, false, 1)
		}
	})
}

func TestRecycledSegmentsAreNotReplayed(t *testing.T) {
	runInBothFormats(t, func(t *testing.T, isLegacy bool) {
		disk, m := createLogInFormat(t, 32, isLegacy)
		staleContent := readFile(disk, listPaths(disk, "log-")[0])
		requireNoError(t, m.truncate(25))
		if !bytes.Equal(readFile(disk, listPaths(disk, "log-")[1]), staleContent) {
			t.Fatal("the first segment was not recycled to the end of the log")
		}
		m.requireRecovery(disk, false, false, 32)
	})
}

func TestCorruptCheckpointIsNeverServed(t *testing.T) {
	disk, m := createLog(t, 0)
	content := makeBytes(1, 2*(64*memfs.BlockBytes-36)) // Two full chunks, followed by an empty one.
	sizeBytes, err := m.store.WriteCheckpoint(7, bytes.NewReader(content))
	if err != nil || sizeBytes != int64(len(content)) {
		t.Fatalf("WriteCheckpoint returned %d, %v, expected %d", sizeBytes, err, len(content))
	}
	path := listPaths(disk, "checkpoint-")[0]
	stored := readFile(disk, path)
	requireCorrupt := func() {
		served, err := readCheckpoint(m.store, 7)
		requireError(t, err, storage.ErrCorrupt)
		if !bytes.HasPrefix(content, served) {
			t.Fatal("ReadCheckpoint returned corrupt bytes")
		}
		_, err = m.store.ReadCheckpoint(7, func(io.Reader) error { return nil })
		requireError(t, err, storage.ErrCorrupt)
	}
	for offset := 0; offset < len(stored); offset += 16 {
		disk.EditFile(path, func([]byte) []byte { return slices.Clone(stored) })
		flipBit(disk, path, offset)
		requireCorrupt()
		disk.EditFile(path, func([]byte) []byte { return slices.Clone(stored[:offset]) })
		requireCorrupt()
	}
	requireNoError(t, m.store.DeleteCheckpoint(7))
	requireNoError(t, m.store.DeleteCheckpoint(7))
	requireCorrupt()
}

func TestCorruptClusterMapLoadsAsAbsent(t *testing.T) {
	disk, m := createLog(t, 0)
	requireNoError(t, m.store.SaveClusterMap([]byte("map")))
	flipBit(disk, testDirectory+"/cluster-map", 37)
	if encoded, err := m.store.LoadClusterMap(); encoded != nil || err != nil {
		t.Fatalf("LoadClusterMap returned %q, %v, expected nil, nil", encoded, err)
	}
}
