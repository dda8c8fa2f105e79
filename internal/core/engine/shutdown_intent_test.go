package engine_test

import (
	"math"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// startBesideDeadVoters leaves nodes 1, 2 and 3 with shutdown intents.
func startBesideDeadVoters(t *testing.T) *cluster {
	c := startClusterAtVersion(t, protocol.Version6)
	c.crash(4, 5)
	c.Advance(recoveryTimeout)
	return c
}

// The original of node 3 is fenced by a planned reboot, after which it serves with nodes 1 and 2.
func TestCopyOfDiskWithIntentIsNotTrustedWithoutWitness(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*cluster){
		"intent in the log": func(*cluster) {},
		"intent after a checkpoint": func(c *cluster) {
			c.nodes[3].engine.RepairDamage(storage.Damage{TruncateTo: math.MaxUint32})
			c.Advance(recoveryTimeout)
			if c.nodes[3].engine.GetStatus().Counters.Checkpoints == 0 {
				c.T.Fatal("node 3 wrote no checkpoint")
			}
		},
		"witnesses cut off": func(c *cluster) { c.Partition(1, 2); c.Advance(recoveryTimeout / 2) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startBesideDeadVoters(t)
			prepare(c)
			copied := c.copyDisk(3, memfs.AsImage)
			if recordCount := c.shutDown(3); recordCount != 2 {
				t.Fatalf("node 3 wrote %d shutdown records, expected 2", recordCount)
			}
			c.Partition(1, 2)
			c.restartProcess(4, 5)
			c.replaceDisk(3, copied)
			c.trustDisks(3, 4, 5)
			if witnesses := c.nodes[3].engine.ListTrustWitnesses(); len(witnesses) != 2 {
				t.Errorf("node 3 reports the witnesses %v, expected those of 2 shards", witnesses)
			}
			c.expectReadsRefused(3)
			c.expectReadsRefused(4)
			c.nodes[3].engine.DiscardShutdownRecords()
			c.trustDisks(3, 4, 5)
			c.expectWriteWithin(4*recoveryTimeout, 3, 4, 5)
		})
	}
}

// Both disks may be copies, whose originals would serve with node 2.
func TestWitnessWithIntentAccompaniesNoTrustedDisk(t *testing.T) {
	t.Parallel()
	for name, stopNode3 := range map[string]func(*cluster){
		"record": func(c *cluster) { c.shutDown(3) },
		"intent": func(c *cluster) { c.crash(3) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startBesideDeadVoters(t)
			stopNode3(c)
			c.crash(2)
			c.restartProcess(4)
			c.start(1, 3)
			c.trustDisks(1, 3, 4)
			c.expectReadsRefused(4)
		})
	}
}

// In each case a copy of node 3 that lacks the intent has every entry that the original has acknowledged.
func TestShutdownRecordNeedsIntentFlushedBesideWitnesses(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*cluster){
		"witnesses fail with the others": func(c *cluster) {
			c.shutDown(1, 2)
			c.crash(4, 5)
			c.Advance(recoveryTimeout / 2)
		},
		"witnesses fail during a pause": func(c *cluster) {
			c.setDisksStalled(true, 3)
			c.crash(4, 5)
			c.Advance(recoveryTimeout)
			c.crash(1, 2, 3)
			c.Advance(recoveryTimeout / 2)
			c.setDisksStalled(false, 3)
			c.nodes[3].crashed = false
			c.Advance(recoveryTimeout / 4)
		},
		"witnesses fail before the flush": func(c *cluster) {
			c.setDisksStalled(true, 3)
			c.crash(4, 5)
			c.Advance(recoveryTimeout)
			c.shutDown(1, 2)
			c.Advance(recoveryTimeout / 2)
			c.setDisksStalled(false, 3)
			c.Advance(recoveryTimeout / 4)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterAtVersion(t, protocol.Version6)
			prepare(c)
			if recordCount := c.shutDown(3); recordCount != 0 {
				t.Errorf("node 3 wrote %d shutdown records, expected 0", recordCount)
			}
		})
	}
}

func TestIntentsLeaveTrustAfterPowerLoss(t *testing.T) {
	t.Parallel()
	t.Run("beside all witnesses", func(t *testing.T) {
		c := startBesideDeadVoters(t)
		c.start(1, 2, 3)
		c.trustDisks(1, 2, 3)
		c.expectWriteWithin(4*recoveryTimeout, 1, 2, 3)
	})
	t.Run("after the dead voters have returned", func(t *testing.T) {
		c := startBesideDeadVoters(t)
		c.restartProcess(4, 5)
		c.waitForRecovery(4, 5)
		c.Advance(recoveryTimeout)
		c.crash(1, 2)
		c.start(3, 4, 5)
		c.trustDisks(3, 4, 5)
		c.expectWriteWithin(4*recoveryTimeout, 3, 4, 5)
	})
}
