package engine_test

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// replaceNode3ByNode4 sends the map that placement gives for this change.
func (c *cluster) replaceNode3ByNode4() {
	next := *c.clusterMap
	next.Version++
	moved := placement.Shard{Members: []quorum.NodeID{1, 2, 4}, Previous: []quorum.NodeID{3}, CoMembers: []quorum.Set{quorum.Set(0).With(0).With(1)}}
	next.Shards = []placement.Shard{next.Shards[0], moved}
	c.clusterMap = &next
	c.sendMap(allNodes...)
}

func TestFormerMemberWaitsOnlyForItsSuccessor(t *testing.T) {
	requireVersion6ForFiles(t)
	for name, addFault := range map[string]func(*cluster, quorum.NodeID){
		"limited": func(c *cluster, id quorum.NodeID) { c.nodes[id].engine.SetResourceLimit("the disk is nearly full") },
		"down":    func(c *cluster, id quorum.NodeID) { c.crash(id) },
	} {
		for role, faulty := range map[string]quorum.NodeID{"earlier member": 2, "successor": 4} {
			t.Run(role+" is "+name, func(t *testing.T) {
				c := startMovableCluster(t)
				c.crash(5)
				c.stallFileCopies(4)
				c.replaceNode3ByNode4()
				c.waitForMembers(1, 2, 4)
				// Node 3 cannot return as a substitute, whose files would stay for that reason.
				c.nodes[3].engine.SetResourceLimit("the disk is nearly full")
				c.crash(faulty)
				c.removeFiles(faulty)
				c.start(faulty)
				c.resumeFileCopies(4)
				c.stallFileCopies(faulty)
				addFault(c, faulty)
				c.Advance(10 * time.Second)

				status := c.getStatus(1).Archive
				isNeeded := slices.Contains(status.NeededNodes, 3)
				if isNeeded != (faulty == 4) || isNeeded != (c.countStoredFiles(3) == oldFileCount) || isNeeded && !status.HasWorkingCopies {
					t.Fatalf("node 3 has %d files and the status is %+v, expected that only a faulty successor needs them", c.countStoredFiles(3), status)
				}
			})
		}
	}
}

// K472: the successor becomes a substitute, which the leader excused from the old files until it had noted the shortage.
func TestFormerMemberKeepsItsFilesWhenTheMapReplacesItsSuccessor(t *testing.T) {
	requireVersion6ForFiles(t)
	c := startMovableCluster(t)
	c.crash(5)
	c.stallFileCopies(4)
	c.replaceNode3ByNode4()
	c.waitForMembers(1, 2, 4)
	c.nodes[3].engine.SetResourceLimit("the disk is nearly full") // so that it cannot return as a substitute
	c.Advance(3 * time.Second)

	next := *c.clusterMap
	next.Version++
	coMembers := quorum.Set(0).With(0).With(1)
	moved := placement.Shard{Members: []quorum.NodeID{1, 2, 5}, Previous: []quorum.NodeID{4, 3}, CoMembers: []quorum.Set{coMembers, coMembers}}
	next.Shards = []placement.Shard{next.Shards[0], moved}
	c.clusterMap = &next
	c.sendMap(allNodes...)
	if status := c.getStatus(1).Archive; !slices.Contains(status.NeededNodes, 3) {
		t.Errorf("the status after the change is %+v, expected that node 3 is needed", status)
	}
	c.Advance(10 * time.Second)
	if c.countStoredFiles(3) != oldFileCount {
		t.Errorf("node 3 has %d files and node 4 has %d, expected %d on node 3", c.countStoredFiles(3), c.countStoredFiles(4), oldFileCount)
	}
}
