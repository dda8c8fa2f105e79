package storage_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// runProcess is one lifetime of a store: open, replay, a workload and close.
func (m *model) runProcess(disk *memfs.FS, random *rand.Rand, stepCount int) error {
	if err := m.reopen(makeOptions(disk)); err != nil {
		return err
	}
	if m.report.Damaged || m.report.Copied {
		m.t.Fatalf("report is %+v, but nothing was corrupted or copied", m.report)
	}
	if err := m.runWorkload(random, stepCount, 4*memfs.BlockBytes); err != nil {
		return err
	}
	return m.store.Close()
}

// cutPower also corrupts torn sectors in the legacy format, which takes them for a torn write.
func (m *model) cutPower(disk *memfs.FS, seed uint64) {
	if m.isLegacy {
		disk.CrashAndCorrupt(seed)
	} else {
		disk.Crash(seed)
	}
}

func TestFaultAtEveryOperationLosesNothing(t *testing.T) {
	for name, scheduleFault := range map[string]func(*memfs.FS, int){"crash": (*memfs.FS).CrashAfter, "error": (*memfs.FS).FailAfter} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runInBothFormats(t, func(t *testing.T, isLegacy bool) {
				for seed := range uint64(4) {
					operationCount := 0
					for runWithFault(t, seed, operationCount, scheduleFault, isLegacy) {
						operationCount++
					}
					if operationCount < 200 {
						t.Fatalf("seed %d ran %d operations, expected at least 200", seed, operationCount)
					}
				}
			})
		})
	}
}

// runWithFault reports whether the workload reached the fault.
func runWithFault(t *testing.T, seed uint64, operationCount int, scheduleFault func(*memfs.FS, int), isLegacy bool) bool {
	defer func() {
		if t.Failed() {
			t.Logf("seed %d, fault after %d operations", seed, operationCount)
		}
	}()
	disk, m, random := memfs.New(), newModel(t), rand.New(rand.NewPCG(seed, 0))
	m.isLegacy = isLegacy
	scheduleFault(disk, operationCount)
	err := m.runProcess(disk, random, 25)
	if err == nil {
		err = m.runProcess(disk, random, 15)
	}
	if reached := disk.CountOperations() > operationCount; reached != (err != nil) {
		t.Fatalf("fault reached: %t, but the error is %v", reached, err)
	}
	if seed%2 == 0 {
		// What a restart after kill -9 has seen must survive the power loss that follows.
		disk.KillProcess()
		m.requireReopen(makeOptions(disk), false, false)
		m.verifyBlobs()
	}
	for range 2 {
		m.cutPower(disk, seed<<32+uint64(operationCount))
		m.requireReopen(makeOptions(disk), false, false)
		m.verifyBlobs()
		m.requireAppends(3, 200)
	}
	return err != nil
}

func TestRepeatedCrashesLoseNothing(t *testing.T) {
	runInBothFormats(t, func(t *testing.T, isLegacy bool) {
		for seed := range uint64(300) {
			disk, m, random := memfs.New(), newModel(t), rand.New(rand.NewPCG(seed, 1))
			m.isLegacy = isLegacy
			for range 15 {
				disk.CrashAfter(random.IntN(150))
				requireError(t, m.runProcess(disk, random, 1000), memfs.ErrCrashed)
				if random.IntN(3) == 0 {
					disk.KillProcess()
				} else {
					m.cutPower(disk, random.Uint64())
				}
			}
			m.requireReopen(makeOptions(disk), false, false)
			m.verifyBlobs()
		}
	})
}

func TestSameSeedGivesSameFiles(t *testing.T) {
	var images [2][]byte
	for index := range images {
		disk, m, random := memfs.New(), newModel(t), rand.New(rand.NewPCG(1, 2))
		for range 5 {
			disk.CrashAfter(200)
			requireError(t, m.runProcess(disk, random, 1000), memfs.ErrCrashed)
			disk.Crash(random.Uint64())
		}
		for _, path := range disk.ListPaths() {
			images[index] = append(append(images[index], path...), readFile(disk, path)...)
		}
	}
	if len(images[0]) == 0 || !bytes.Equal(images[0], images[1]) {
		t.Fatal("two runs with one seed produced different files")
	}
}

func TestFailedFlushIsNeverRetried(t *testing.T) {
	disk, m := createLog(t, 3)
	disk.FailAfter(1)
	requireError(t, m.appendBatch([]byte("lost")), memfs.ErrInjected)
	operationCount := disk.CountOperations()
	requireError(t, m.appendBatch([]byte("lost")), memfs.ErrInjected)
	requireError(t, m.store.Append(5, nil), memfs.ErrInjected)
	requireError(t, m.store.Truncate(2), memfs.ErrInjected)
	requireError(t, m.store.SaveClusterMap([]byte("map")), memfs.ErrInjected)
	requireNoError(t, m.store.Close())
	if extraCount := disk.CountOperations() - operationCount; extraCount != 0 {
		t.Fatalf("%d disk operations followed the failed flush", extraCount)
	}
	m.requireReopen(makeOptions(disk), false, false)
	if m.report.NextSequence != 4 {
		t.Fatalf("NextSequence is %d, expected 4", m.report.NextSequence)
	}
}

func TestFullDiskRefusesAndRecovers(t *testing.T) {
	disk, m := createLog(t, 20)
	disk.SetCapacity(disk.UsedBytes())
	fillLog := func() {
		var err error
		for err == nil {
			err = m.appendBatch(makeBytes(1, 200))
		}
		requireError(t, err, storage.ErrDiskFull)
		m.batches = m.batches[:m.durableCount] // A refused batch must never appear.
	}
	fillLog()
	_, err := m.store.WriteCheckpoint(1, bytes.NewReader(makeBytes(1, 20000)))
	requireError(t, err, storage.ErrDiskFull)
	requireError(t, m.store.SaveClusterMap([]byte("map")), storage.ErrDiskFull)

	disk.Crash(1)
	m.requireReopen(makeOptions(disk), false, false)
	m.verifyBlobs()
	fillLog()
	requireNoError(t, m.truncate(20))
	m.requireAppends(3, 200)
	fillLog()
	disk.SetCapacity(0)
	m.requireAppends(30, 200)
	disk.Crash(2)
	m.requireReopen(makeOptions(disk), false, false)
}

func TestDiskUseIsBoundedUnderTruncation(t *testing.T) {
	disk, m := createLog(t, 1000)
	for range 200 {
		requireNoError(t, m.truncate(uint64(m.durableCount)))
		m.requireAppends(10, 200)
		if usedBytes := disk.UsedBytes(); usedBytes > 42*testSegmentBytes {
			t.Fatalf("%d bytes in use, expected at most %d", usedBytes, 42*testSegmentBytes)
		}
	}
}
