package engine_test

import (
	"strings"
	"testing"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

func TestMarkerOfFirstMachineDoesNotVerifyDiskThatRanElsewhere(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	image, marker := c.copyDisk(3, memfs.AsImage), c.nodes[3].marker
	// Nodes 4 and 5 witness no flush of the second machine.
	c.CutLinks([]quorum.NodeID{3}, []quorum.NodeID{4, 5})
	c.start(3)
	c.waitForRecovery(3)
	c.crash(4, 5)
	c.Put(1, "new")
	c.crash(1, 2)
	c.nodes[3].disk, c.nodes[3].marker = image, marker
	c.restartProcess(3, 4, 5)
	c.Heal()
	c.expectReadsRefused(4)
	c.restartProcess(2)
	c.expectValue("new", 3, 4, 5)
}

func TestMinorityOfOldDisksLosesNoWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.crash(4, 5)
	firstImage, secondImage := c.copyDisk(1, memfs.AsImage), c.copyDisk(2, memfs.AsImage)
	c.Put(1, "new")
	c.crash(3)
	c.replaceDisk(1, firstImage)
	c.replaceDisk(2, secondImage)
	c.restartProcess(4, 5)
	if refusal := c.expectReadsRefused(4); !strings.Contains(refusal.Message, "waits for 3") {
		t.Fatalf("the refusal is %q, expected it to name node 3", refusal.Message)
	}
	c.restartProcess(3)
	c.expectValue("new", allNodes...)
}
