package engine_test

import (
	"math"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// shutDown ends each node's process gracefully, and returns the number of shutdown records.
func (c *cluster) shutDown(ids ...quorum.NodeID) (recordCount int) {
	for _, id := range ids {
		c.nodes[id].engine.BeginShutdown()
	}
	c.Advance(10 * stepInterval)
	for _, id := range ids {
		recordCount += c.nodes[id].engine.RecordShutdown()
	}
	c.Advance(10 * stepInterval)
	c.crash(ids...)
	return recordCount
}

func startClusterAtVersion(t *testing.T, version protocol.Version) *cluster {
	c := createCluster(t)
	c.clusterMap.ProtocolVersion = version
	return c.initialize()
}

// shutDownBesideDeadVoters stops node 3 while nodes 4 and 5 are dead, so its witnesses are nodes 1 and 2. It returns an image of its disk.
func shutDownBesideDeadVoters(t *testing.T) (*cluster, *memfs.FS) {
	c := startClusterAtVersion(t, protocol.Version6)
	c.crash(4, 5)
	c.Advance(recoveryTimeout)
	if recordCount := c.shutDown(3); recordCount != 2 {
		t.Fatalf("node 3 wrote %d shutdown records, expected 2", recordCount)
	}
	return c, c.copyDisk(3, memfs.AsImage)
}

// expectImageHidesNoWrite returns node 3 from image beside its witnesses alone. They have missed the write of "new", if there was one.
func (c *cluster) expectImageHidesNoWrite(image *memfs.FS) {
	c.T.Helper()
	c.crash(4, 5)
	c.Heal()
	c.replaceDisk(3, image)
	c.expectReadsRefused(3)
	c.shutDown(3)
	c.start(3)
	c.expectReadsRefused(3)
	c.restartProcess(4, 5)
	c.expectValue("new", 3)
}

func TestPlannedRebootBesideDeadVotersNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for name, rebootAgain := range map[string]func(*cluster){
		"one reboot":                       func(*cluster) {},
		"power loss before the recovery":   func(c *cluster) { c.start(3) },
		"planned reboot during a recovery": func(c *cluster) { c.shutDown(3); c.start(3) },
		"planned reboot after a recovery":  func(c *cluster) { c.waitForRecovery(3); c.shutDown(3); c.start(3) },
		"planned reboot of all survivors":  func(c *cluster) { c.waitForRecovery(3); c.shutDown(1, 2, 3); c.start(1, 2, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := shutDownBesideDeadVoters(t)
			c.start(3)
			rebootAgain(c)
			c.expectValue("old", 1, 3)
			c.expectWriteWithin(3*recoveryTimeout, 1, 2, 3)
		})
	}
}

func TestPausedWitnessIsRecorded(t *testing.T) {
	t.Parallel()
	c := startClusterAtVersion(t, protocol.Version6)
	c.crash(4, 5)
	c.Advance(2 * recoveryTimeout)
	c.Partition(2)
	c.Advance(recoveryTimeout / 2)
	c.shutDown(3)
	c.Heal()
	c.start(3)
	c.expectWriteWithin(3*recoveryTimeout, 1, 2, 3)
}

// The leader outlasts a quick reboot, and logs a recovery entry that cannot commit yet.
func TestSecondShutdownRecordCoversOwnRecoveryEntry(t *testing.T) {
	t.Parallel()
	c, _ := shutDownBesideDeadVoters(t)
	lastIndex := c.getStatus(1).Last.Index
	c.start(3)
	c.Advance(replica.RoundTimeout / 2)
	if c.getStatus(3).Last.Index <= lastIndex || !c.getStatus(3).Recovering {
		t.Fatalf("node 3 has the status %+v, expected an uncommitted recovery entry after index %d", c.getStatus(3), lastIndex)
	}
	c.shutDown(3)
	c.start(3)
	c.expectWriteWithin(3*recoveryTimeout, 1, 2, 3)
}

func TestShutdownWritesNoRecordUnlessRebootWouldWait(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		version protocol.Version
		prepare func(*cluster)
	}{
		"version 5":                 {protocol.Version5, func(c *cluster) { c.crash(4, 5); c.Advance(recoveryTimeout) }},
		"one dead voter":            {protocol.Version6, func(c *cluster) { c.crash(5); c.Advance(recoveryTimeout) }},
		"shutdown of whole cluster": {protocol.Version6, func(c *cluster) { c.shutDown(4, 5); c.Advance(recoveryTimeout / 2) }},
		"unverified disk with an intent": {protocol.Version6, func(c *cluster) {
			c.crash(4, 5)
			c.Advance(recoveryTimeout)
			c.start(3)
			c.Advance(2 * recoveryTimeout)
		}},
		"unverified disk": {protocol.Version6, func(c *cluster) { c.crash(4, 5); c.start(3); c.Advance(2 * recoveryTimeout) }},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterAtVersion(t, testCase.version)
			testCase.prepare(c)
			if recordCount := c.shutDown(3); recordCount != 0 {
				t.Errorf("node 3 wrote %d shutdown records, expected 0", recordCount)
			}
		})
	}
}

// Without the halt, node 3 would acknowledge a write that an image of its record lacks.
func TestReplicaAcknowledgesNothingAfterItsShutdownRecord(t *testing.T) {
	t.Parallel()
	c, _ := shutDownBesideDeadVoters(t)
	c.nodes[3].crashed = false
	c.Partition(1, 2)
	c.restartProcess(4, 5)
	c.expectReadsRefused(4)
}

func TestImageOfShutdownRecordEndsWithRecoveryOfOriginal(t *testing.T) {
	t.Parallel()
	for name, hasRecoveryEntry := range map[string]bool{"image from the shutdown": false, "image with the recovery entry": true} {
		t.Run(name, func(t *testing.T) {
			c, image := shutDownBesideDeadVoters(t)
			c.start(3)
			if hasRecoveryEntry {
				c.Advance(replica.RoundTimeout / 2)
				image = c.copyDisk(3, memfs.AsImage)
			}
			c.waitForRecovery(3)
			// The witnesses' flush numbers would expose the image too, so they see no further frame.
			c.Partition(1, 2)
			c.restartProcess(4, 5)
			c.expectWriteWithin(3*recoveryTimeout, 3, 4, 5)
			c.expectImageHidesNoWrite(image)
		})
	}
}

// Each of these quorums would leave nodes 1 and 2 as they are after a planned reboot, in which they serve with the record.
func TestRecordedDiskCountsInNoQuorumWithoutWitness(t *testing.T) {
	t.Parallel()
	for name, startNode3 := range map[string]func(*cluster){
		"flush marker": func(c *cluster) { c.restartProcess(3) },
		"trust":        func(c *cluster) { c.start(3); c.trustDisks(3, 4, 5) },
		"second start": func(c *cluster) { c.restartProcess(3); c.Advance(recoveryTimeout); c.restartProcess(3) },
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := shutDownBesideDeadVoters(t)
			c.Partition(1, 2)
			c.restartProcess(4, 5)
			startNode3(c)
			c.expectReadsRefused(3)
			c.nodes[3].engine.DiscardShutdownRecords()
			c.trustDisks(3, 4, 5)
			c.expectValue("old", 3)
		})
	}
}

func TestShutdownRecordOutlastsCheckpoint(t *testing.T) {
	t.Parallel()
	c, _ := shutDownBesideDeadVoters(t)
	c.Partition(3)
	c.restartProcess(3)
	c.nodes[3].engine.RepairDamage(storage.Damage{TruncateTo: math.MaxUint32})
	c.Advance(recoveryTimeout)
	if c.nodes[3].engine.GetStatus().Counters.Checkpoints == 0 {
		t.Fatal("node 3 wrote no checkpoint")
	}
	c.restartProcess(3)
	if recordCount := c.nodes[3].engine.CountShutdownRecords(); recordCount != 2 {
		t.Errorf("node 3 has %d shutdown records, expected 2", recordCount)
	}
}

func TestOneWitnessSufficesForFlushMarkerOrTrust(t *testing.T) {
	t.Parallel()
	for name, startNode3 := range map[string]func(*cluster){
		"flush marker": func(c *cluster) { c.restartProcess(3) },
		"trust":        func(c *cluster) { c.start(3); c.trustDisks(1, 3, 4) },
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := shutDownBesideDeadVoters(t)
			c.crash(2)
			c.restartProcess(4)
			startNode3(c)
			c.expectWriteWithin(4*recoveryTimeout, 1, 3, 4)
		})
	}
}

// Second machines of nodes 1 and 2 could otherwise commit beside the observed node 3, which later serves with their first machines.
func TestRecordedDiskIsNotObserved(t *testing.T) {
	t.Parallel()
	c, _ := shutDownBesideDeadVoters(t)
	c.crash(1, 2)
	c.start(1, 2, 3)
	c.restartProcess(4, 5)
	c.setDisksStalled(true, 3)
	c.Advance(4 * recoveryTimeout)
	if !c.getStatus(1).Recovering {
		t.Fatal("node 1 recovered beside a stalled disk with a shutdown record")
	}
	c.setDisksStalled(false, 3)
	c.waitForRecovery(allNodes...)
}
