package sim

import (
	"errors"
	"fmt"
	"time"

	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// node is a machine: what outlives a process.
type node struct {
	cluster *cluster
	index   int
	bit     nodeSet
	name    string
	id      quorum.NodeID
	cpus    *cpuPool
	machineState
	// inactive is nil unless a second machine runs the node.
	inactive *machineState

	pauseCount           int
	clockOffsetMs        int64
	sendDelay, diskDelay time.Duration
	// archiveDelay slows all archive jobs and fetches, and backgroundDelay the jobs for which no request waits.
	archiveDelay, backgroundDelay time.Duration
	// refusesSaves stands for a disk below min-free-disk, which still has room for the log.
	refusesSaves bool
	tailFaults
	// image is an earlier state of the disk, for rollbacks.
	image *memfs.FS
}

func (n *node) describe() placement.Node {
	zone := fmt.Sprintf("z%d", n.index%n.cluster.zoneCount)
	if zones := n.cluster.zones; zones != "" {
		zone = zones[n.index : n.index+1]
	}
	var machine string
	if machines := n.cluster.machines; machines != "" {
		machine = machines[n.index : n.index+1]
	}
	return placement.Node{
		Name: n.name, Address: n.name + ":1", Zone: zone, Machine: machine, InitBootID: n.process.bootID,
		Capacity: 2*n.countCores() - 1,
	}
}

// boot starts a process unless one runs. It leaves the node down if a scheduled disk fault interrupts the start.
func (n *node) boot() {
	if n.process != nil {
		return
	}
	c := n.cluster
	err := n.startProcess()
	switch {
	case err == nil:
		n.isCorrupted = false
	case errors.Is(err, memfs.ErrCrashed):
		c.count("crash during start")
		n.loseUnflushedData(pick(c.random, powerLoss, processKill))
	case n.isCorrupted && errors.Is(err, storage.ErrNewerFormat):
		c.count("start refused: corrupt format version")
		n.fs, n.isCorrupted = memfs.New(), false
		n.boot()
	default:
		failf("start %s: %v", n.name, err)
	}
}

func (n *node) startProcess() error {
	c, bootID := n.cluster, n.cluster.random.Uint64()|1
	store, err := storage.Open(storage.Options{
		Directory: "/data", ClusterName: clusterName, NodeName: n.name, BootID: bootID, FS: n.fs, SegmentBytes: c.segmentBytes,
	})
	if err != nil {
		return err
	}
	store.SetMarker(n.marker)
	archiveStore, err := storage.OpenArchive(storage.Options{Directory: "/data", FS: n.fs})
	if err != nil {
		return err
	}
	encodedMap, err := store.LoadClusterMap()
	if err != nil {
		return err
	}
	restored, err := engine.Restore(store, 1, c.options.RetainedLogBudgetBytes)
	if err != nil {
		return err
	}
	c.tracef("%s starts: %+v, corrupt shards %v", n.name, restored.Report, restored.CorruptShards)
	if restored.Report.Copied && !c.damaged.has(n) {
		failf("%s takes a disk that only crashed for an old one", n.name)
	}
	if restored.Report.Damaged || len(restored.CorruptShards) > 0 {
		c.count("start with a damaged log or checkpoint")
		if !c.damaged.has(n) {
			failf("%s reports damage to a disk that only crashed: %+v, corrupt shards %v", n.name, restored.Report, restored.CorruptShards)
		}
	}
	p := &process{node: n, store: store, bootID: bootID, startedAt: c.now, wakeAt: c.now, replicas: make([]observedReplica, c.dataShardCount+1)}
	p.isVerified = restored.Report.Verified
	p.archive = observedDisk{archiveStore, p}
	p.options = c.options
	if c.variesArchiveOptions {
		p.options.Archive = c.drawArchiveOptions()
	}
	p.credits = newCreditCarrier(p)
	config := engine.Config{Self: n.id, BootID: p.bootID, Secret: [16]byte{byte(p.bootID)}, Options: p.options, CreditCarrier: p.credits}
	p.engine = engine.New(config, p, restored, p.readClock())
	n.process, p.commitIndexesAtBoot = p, make([]uint64, len(p.replicas))
	for id, shard := range c.shards {
		p.commitIndexesAtBoot[id] = shard.getLastCommitted().position.Index
	}
	if encodedMap != nil {
		p.clusterMap, err = placement.Decode(encodedMap)
		requireNoError("decode the stored map", err)
		p.selectLogFormat()
		p.engine.SetMap(p.clusterMap)
	}
	p.observeReplicas()
	p.markFlushed(p.listSavedEntries())
	c.noteUnflushedCreation(n)
	return nil
}

// stopMode selects what a stop does to unflushed data.
type stopMode uint8

const (
	powerLoss stopMode = iota
	processKill
	cleanShutdown
)

func (n *node) stop(mode stopMode) {
	p, c := n.process, n.cluster
	if p == nil {
		return
	}
	c.tracef("%s stops in mode %d", n.name, mode)
	if p.isIterating {
		c.count("crash during an iteration")
	}
	n.fs.SetCapacity(0)
	if mode == cleanShutdown {
		p.hasUnrecordedLogEnd = p.store.Close() != nil || p.hasDiskError
	} else if len(p.diskOperations) > 0 {
		c.count("crash during a disk operation")
		n.fs.CrashAfter(c.random.IntN(6))
		_ = pick(c.random, p.diskOperations...).perform() // its process does not live to see the result
	}
	n.loseUnflushedData(mode)
	p.addEngineCounts()
	n.process = nil
}

func (n *node) loseUnflushedData(mode stopMode) {
	if mode == powerLoss {
		n.cutPower()
		n.marker = new(storage.FlushMarker)
	} else {
		n.fs.KillProcess()
	}
}

// adoptMap saves next before the engine sees it, as a real node does.
func (n *node) adoptMap(next *placement.Map) {
	p := n.process
	if p == nil || p.clusterMap != nil && p.clusterMap.Version >= next.Version || next.FindNode(n.id) == nil {
		return
	}
	if p.store.SaveClusterMap(next.Encode()) != nil {
		p.hasDiskError = true
		return
	}
	p.clusterMap = next
	p.selectLogFormat()
	p.post(func() { p.engine.SetMap(next) })
}

func (n *node) pauseFor(duration time.Duration) {
	n.pauseCount++
	n.cluster.schedule(duration, func() {
		n.pauseCount--
		n.process.wake()
	})
}
