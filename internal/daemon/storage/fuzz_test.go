package storage_test

import (
	"math/rand/v2"
	"testing"

	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// FuzzReplay overwrites, extends or truncates one file. The model requires an intact prefix and
// Damaged for any loss; afterwards the store must work again.
func FuzzReplay(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(seed, uint8(seed), uint16(seed*37), makeBytes(seed, int(seed%5*seed)), seed%4 == 0)
	}
	f.Fuzz(func(t *testing.T, seed uint64, fileIndex uint8, offset uint16, patch []byte, truncate bool) {
		disk, m := memfs.New(), newModel(t)
		requireNoError(t, m.runProcess(disk, rand.New(rand.NewPCG(seed, 0)), 20))
		paths := append(listPaths(disk, "log-"), manifestPath)
		disk.EditFile(paths[int(fileIndex)%len(paths)], func(data []byte) []byte {
			start := int(offset) % (len(data) + 1)
			if truncate || start+len(patch) > len(data) {
				return append(data[:start], patch...)
			}
			copy(data[start:], patch)
			return data
		})
		requireNoError(t, m.reopen(makeOptions(disk)))
		m.truncateBefore = min(m.truncateBefore, m.report.NextSequence)
		m.requireRecovery(disk, m.report.Damaged, false, m.durableCount)
	})
}
