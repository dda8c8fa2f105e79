package engine_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// Checksums keep corrupt bytes from these decoders, and peers are trusted, so a well-formed
// lie may change answers. The property is that no input panics, then or in later steps.

// samples are valid inputs from a cluster whose schedule, and so its RPC IDs, the fuzz targets repeat.
type samples struct{ frames, stateCopyHeaders, batches [][]byte }

func collectSamples(f testing.TB) samples {
	var collected samples
	c := startCluster(f)
	seenSizes := map[int]bool{}
	c.intercept = func(sent frame) bool {
		if !seenSizes[len(sent.data)] {
			seenSizes[len(sent.data)] = true
			collected.frames = append(collected.frames, sent.data)
		}
		return false
	}
	c.observeStateCopy = func(header []byte) { collected.stateCopyHeaders = append(collected.stateCopyHeaders, header) }
	c.Put(1, "new")
	c.expectValue("new", 2)
	c.replaceDisk(3, memfs.New())
	c.waitForRecovery(3)
	c.Advance(settleDelay)
	table := c.getStatus(1).Table
	table.Members, table.ReadThreshold = table.Members[:4], 2
	if _, err := c.nodes[1].engine.ForceTable(dataShard, table); err != nil {
		f.Fatal(err)
	}
	c.Advance(settleDelay)
	c.nodes[1].engine.BeginShutdown()
	c.Advance(settleDelay)

	store, err := openStore(c.copyDisk(2, memfs.AsImage), 0, smallSegmentBytes)
	if err == nil {
		_, err = store.Replay(func(_ uint64, batch []byte) error {
			collected.batches = append(collected.batches, append([]byte(nil), batch...))
			return nil
		})
	}
	if err != nil {
		f.Fatal(err)
	}
	return collected
}

// exerciseNode makes a node act on its state, and then restarts it from what it wrote.
func (c *cluster) exerciseNode(id quorum.NodeID) {
	c.Submit(1, c.BuildPut("new"))
	c.Submit(id, scripted.BuildGet())
	c.Advance(settleDelay / 2)
	c.start(id)
	c.Advance(settleDelay / 5)
}

func FuzzReceiveFrame(f *testing.F) {
	frames := collectSamples(f).frames
	for index, sample := range frames {
		f.Add(byte(index), byte(index/nodeCount), frames[max(index-1, 0)], sample)
	}
	f.Fuzz(func(t *testing.T, from, to byte, first, second []byte) {
		c := startCluster(t)
		receiver := allNodes[to%nodeCount]
		for _, data := range [][]byte{first, second} {
			_ = c.nodes[receiver].engine.ReceiveFrame(quorum.NodeID(from%(nodeCount+2)), data)
		}
		c.exerciseNode(receiver)
	})
}

func FuzzReceiveStateCopy(f *testing.F) {
	samples := collectSamples(f)
	for index, sample := range samples.frames {
		f.Add(samples.stateCopyHeaders[index%len(samples.stateCopyHeaders)], sample)
	}
	f.Fuzz(func(t *testing.T, header, nextFrame []byte) {
		c := startCluster(t)
		view := kv.NewStore().OpenView()
		defer view.Release()
		_ = c.nodes[3].receiveStateCopy(1, header, view)
		_ = c.nodes[3].engine.ReceiveFrame(1, nextFrame)
		c.exerciseNode(3)
	})
}

// restoreBatches returns a disk whose log contains batches, and the error of Restore on it.
func restoreBatches(t *testing.T, batches ...[]byte) (*memfs.FS, error) {
	disk := memfs.New()
	store, err := openStore(disk, 0, smallSegmentBytes)
	if err == nil {
		_, err = engine.Restore(store, 1, 1)
	}
	for index, batch := range batches {
		if err == nil {
			err = store.Append(uint64(index+1), batch)
		}
	}
	if disk.KillProcess(); err == nil {
		store, err = openStore(disk, 0, smallSegmentBytes)
	}
	if err != nil {
		t.Fatal(err)
	}
	_, err = engine.Restore(store, 1, 1)
	return disk, err
}

func FuzzReplayBatch(f *testing.F) {
	batches := collectSamples(f).batches
	for _, sample := range batches {
		f.Add(batches[0], sample)
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		if disk, err := restoreBatches(t, first, second); err == nil {
			c := startCluster(t)
			c.replaceDisk(3, disk)
			c.exerciseNode(3)
		}
	})
}
