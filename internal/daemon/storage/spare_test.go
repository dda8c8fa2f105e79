package storage_test

import (
	"math/rand/v2"
	"testing"

	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

func TestReleaseOfSpareSegmentsSurvivesACrashAtEveryOperation(t *testing.T) {
	runInBothFormats(t, func(t *testing.T, isLegacy bool) {
		for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
			disk, m := createLogInFormat(t, 3, isLegacy)
			m.requireAppends(200, memfs.BlockBytes)
			requireNoError(t, m.truncate(200))
			initialCount := len(disk.ListPaths())
			disk.CrashAfter(operationCount)
			if isComplete = m.store.ReleaseSpareSegments() == nil; isComplete && len(disk.ListPaths()) > initialCount/2 {
				t.Fatalf("%d of %d files remain", len(disk.ListPaths()), initialCount)
			}
			for range 2 {
				m.cutPower(disk, uint64(operationCount))
				m.requireReopen(makeOptions(disk), false, false)
				m.requireAppends(100, memfs.BlockBytes)
			}
		}
	})
}

func TestReleaseOfSpareSegmentsRunsConcurrentlyWithAppend(t *testing.T) {
	disk, m := createLog(t, 3)
	done := make(chan error, 1)
	go func() { done <- m.runWorkload(rand.New(rand.NewPCG(1, 1)), 1000, 64*memfs.BlockBytes) }()
	for len(done) == 0 {
		requireNoError(t, m.store.ReleaseSpareSegments())
	}
	requireNoError(t, <-done)
	disk.Crash(1)
	m.requireReopen(makeOptions(disk), false, false)
}
