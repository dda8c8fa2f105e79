package storage_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

func TestScrubAcceptsEveryOwnChange(t *testing.T) {
	m, _ := openPopulatedStore(t)
	done := make(chan error, 1)
	go func() { done <- m.runWorkload(rand.New(rand.NewPCG(1, 1)), 400, 10<<10) }()
	for len(done) == 0 {
		requireNoError(t, m.store.Scrub(func() bool { return true }, func(damage storage.Damage) { t.Errorf("false report: %+v", damage) }))
	}
	requireNoError(t, <-done)
}

var truncatedSegmentSizes = []int{0, 7, memfs.BlockBytes, 3*memfs.BlockBytes + 5, testSegmentBytes}

// requireIntactLog restarts the store at once, and again after the log has passed all of its spare segments.
func (m *model) requireIntactLog(disk *memfs.FS) {
	m.t.Helper()
	for range 2 {
		disk.Crash(1)
		m.requireReopen(makeOptions(disk), false, false)
		m.requireAppends(100, blockPayloadBytes)
	}
}

func TestTruncatedSegmentIsNotRecycled(t *testing.T) {
	for _, sizeBytes := range truncatedSegmentSizes {
		t.Run(fmt.Sprint(sizeBytes), func(t *testing.T) {
			disk, m := createLog(t, 28)
			disk.EditFile(listPaths(disk, "log-")[1], func(data []byte) []byte { return data[:sizeBytes] })
			requireNoError(t, m.truncate(28))
			m.requireIntactLog(disk)
		})
	}
}

func TestScrubReplacesTruncatedSpareSegment(t *testing.T) {
	for _, sizeBytes := range truncatedSegmentSizes {
		for segmentIndex := 1; segmentIndex <= 3; segmentIndex++ {
			t.Run(fmt.Sprintf("segment %d size %d", segmentIndex, sizeBytes), func(t *testing.T) {
				disk, m := createLog(t, 28)
				requireNoError(t, m.truncate(28))
				path := listPaths(disk, "log-")[segmentIndex]
				disk.EditFile(path, func(data []byte) []byte { return data[:sizeBytes] })
				var reports []storage.Damage
				for range 2 {
					requireNoError(t, m.store.Scrub(func() bool { return true }, func(damage storage.Damage) { reports = append(reports, damage) }))
				}
				if len(reports) != 1 || reports[0] != (storage.Damage{Path: path}) {
					t.Errorf("two scrubs reported %+v, expected one repair of %s", reports, path)
				}
				m.requireIntactLog(disk)
			})
		}
	}
}
