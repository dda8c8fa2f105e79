package storage_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

const (
	testDirectory    = "/data"
	testSegmentBytes = 8 * memfs.BlockBytes
	// blockPayloadBytes is the size of a batch that fills one memfs block with sector checksums.
	blockPayloadBytes = memfs.BlockBytes - 32 - 4*memfs.BlockBytes/memfs.SectorBytes
)

func makeOptions(disk *memfs.FS) storage.Options {
	return storage.Options{Directory: testDirectory, ClusterName: "wallet", NodeName: "n1", FS: disk, SegmentBytes: testSegmentBytes}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func makeBytes(seed uint64, sizeBytes int) []byte {
	data, random := make([]byte, sizeBytes), rand.NewPCG(seed, 0)
	for index := range data {
		data[index] = byte(random.Uint64())
	}
	return data
}

func readCheckpoint(store storage.Store, id uint64) (content []byte, err error) {
	_, err = store.ReadCheckpoint(id, func(reader io.Reader) (err error) {
		content, err = io.ReadAll(reader)
		return err
	})
	return content, err
}

// model drives a store and tracks what it has promised.
type model struct {
	t      testing.TB
	store  storage.Store
	report storage.ReplayReport
	// isLegacy keeps reopen from enabling sector checksums.
	isLegacy bool
	// batches[i] has sequence i+1. Those from durableCount on may or may not survive.
	batches        [][]byte
	durableCount   int
	truncateBefore uint64
	// checkpoints contains every attempted checkpoint; requiredCheckpoints lists those that must exist.
	checkpoints         map[uint64][]byte
	requiredCheckpoints []uint64
	// clusterMaps contains the acceptable results of LoadClusterMap.
	clusterMaps [][]byte
}

func newModel(t testing.TB) *model {
	return &model{t: t, checkpoints: map[uint64][]byte{}, clusterMaps: [][]byte{nil}}
}

// reopen opens and replays the store, and fails the test on a wrong batch or an unreported loss.
func (m *model) reopen(options storage.Options) (err error) {
	m.t.Helper()
	if m.store, err = storage.Open(options); err != nil {
		return err
	}
	if !m.isLegacy {
		m.store.EnableSectorChecksums()
	}
	var expectedSequence uint64
	m.report, err = m.store.Replay(func(sequence uint64, batch []byte) error {
		if expectedSequence == 0 && sequence > max(1, m.truncateBefore) || expectedSequence != 0 && sequence != expectedSequence {
			m.t.Fatalf("visited sequence %d, expected %d (truncated before %d)", sequence, expectedSequence, m.truncateBefore)
		}
		if int(sequence) > len(m.batches) || !bytes.Equal(batch, m.batches[sequence-1]) {
			m.t.Fatalf("batch %d is not the one appended (%d batches)", sequence, len(m.batches))
		}
		expectedSequence = sequence + 1
		return nil
	})
	if err != nil {
		return err
	}
	count := int(m.report.NextSequence - 1)
	if expectedSequence != 0 && m.report.NextSequence != expectedSequence || expectedSequence == 0 && m.report.NextSequence > max(1, m.truncateBefore) {
		m.t.Fatalf("NextSequence is %d, expected %d", m.report.NextSequence, expectedSequence)
	}
	if count < m.durableCount && !m.report.Damaged {
		m.t.Fatalf("%d of %d durable batches remain, but Damaged is false", count, m.durableCount)
	}
	m.batches, m.durableCount = m.batches[:count], count
	return nil
}

func (m *model) requireReopen(options storage.Options, damaged, copied bool) {
	m.t.Helper()
	requireNoError(m.t, m.reopen(options))
	if m.report.Damaged != damaged || m.report.Copied != copied {
		m.t.Fatalf("report is %+v, expected Damaged %t and Copied %t", m.report, damaged, copied)
	}
}

func (m *model) appendBatch(batch []byte) error {
	m.batches = append(m.batches[:m.durableCount], batch)
	err := m.store.Append(uint64(len(m.batches)), batch)
	if err == nil {
		m.durableCount++
	}
	return err
}

func (m *model) requireAppends(count, batchBytes int) {
	m.t.Helper()
	for range count {
		requireNoError(m.t, m.appendBatch(makeBytes(uint64(m.durableCount), batchBytes)))
	}
}

func (m *model) truncate(before uint64) error {
	m.truncateBefore = max(m.truncateBefore, before)
	return m.store.Truncate(before)
}

// runWorkload runs stepCount random operations and stops at the first error.
func (m *model) runWorkload(random *rand.Rand, stepCount, batchBytes int) (err error) {
	for step := 0; step < stepCount && err == nil; step++ {
		id := random.Uint64()
		switch choice := random.IntN(20); {
		case choice < 14:
			err = m.appendBatch(makeBytes(id, random.IntN(batchBytes)))
		case choice == 14:
			err = m.appendBatch(makeBytes(id, random.IntN(6*batchBytes)))
		case choice < 17:
			err = m.truncate(uint64(max(0, m.durableCount+1-random.IntN(6))))
		case choice == 17:
			m.checkpoints[id] = makeBytes(id, random.IntN(30*batchBytes))
			if _, err = m.store.WriteCheckpoint(id, bytes.NewReader(m.checkpoints[id])); err == nil {
				m.requiredCheckpoints = append(m.requiredCheckpoints, id)
			}
		case choice == 18 && len(m.requiredCheckpoints) > 0:
			id, m.requiredCheckpoints = m.requiredCheckpoints[0], m.requiredCheckpoints[1:]
			err = m.store.DeleteCheckpoint(id)
		default:
			encoded := makeBytes(id, 1+random.IntN(batchBytes))
			m.clusterMaps = append(m.clusterMaps, encoded)
			if err = m.store.SaveClusterMap(encoded); err == nil {
				m.clusterMaps = [][]byte{encoded}
			}
		}
	}
	return err
}

func (m *model) verifyBlobs() {
	m.t.Helper()
	ids, err := m.store.ListCheckpoints()
	requireNoError(m.t, err)
	for _, id := range slices.Concat(ids, m.requiredCheckpoints) {
		content, err := readCheckpoint(m.store, id)
		requireNoError(m.t, err)
		if !bytes.Equal(content, m.checkpoints[id]) || !slices.Contains(ids, id) {
			m.t.Fatalf("checkpoint %d is not listed or is not the one written", id)
		}
	}
	encoded, err := m.store.LoadClusterMap()
	requireNoError(m.t, err)
	if !slices.ContainsFunc(m.clusterMaps, func(expected []byte) bool { return bytes.Equal(encoded, expected) }) {
		m.t.Fatal("the cluster map is not the one saved")
	}
	m.requiredCheckpoints, m.clusterMaps = ids, [][]byte{encoded}
}
