package engine_test

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

const oldFileCount = 4

// startMovableCluster returns a cluster with the planner, whose data shard has oldFileCount files on nodes 1 to 3.
func startMovableCluster(t *testing.T) *cluster {
	c := createFileCluster(t, enablePlanner)
	members := []quorum.NodeID{1, 2, 3}
	c.clusterMap.ReplicaCount = len(members)
	c.clusterMap.Shards = []placement.Shard{{Members: members}, {Members: members}}
	c.sendMap(allNodes...)
	c.waitForRecovery(members...)
	c.WaitForLeader(1)
	c.addFiles(1, oldFileCount)
	c.waitForExactFiles(1, members...)
	c.Advance(3 * time.Second)
	return c
}

func (c *cluster) assignDataShard(members ...quorum.NodeID) {
	next := *c.clusterMap
	next.Version++
	next.Shards = []placement.Shard{next.Shards[0], {Members: members}}
	c.clusterMap = &next
	c.sendMap(allNodes...)
}

// listMembers returns those of node 1's table, in ascending order.
func (c *cluster) listMembers() (members []quorum.NodeID) {
	for _, member := range c.getStatus(1).Table.Members {
		members = append(members, member.Node)
	}
	slices.Sort(members)
	return members
}

func (c *cluster) waitForMembers(expected ...quorum.NodeID) {
	c.T.Helper()
	c.WaitUntil("the shard has the expected members", func() bool { return slices.Equal(c.listMembers(), expected) && !c.getStatus(1).Changing })
}

func TestMemberLeavesOnlyOnceAWriteQuorumOfTheRestHasTheFiles(t *testing.T) {
	c := startMovableCluster(t)
	files := c.listFiles(1)
	c.stallFileCopies(4, 5)
	c.assignDataShard(1, 4, 5)
	c.Advance(10 * time.Second)
	table := c.getStatus(1).Table
	if len(table.Members) != 4 || table.GetVotes(4)+table.GetVotes(5) == 0 || !c.getStatus(1).Archive.LacksCopies {
		t.Fatalf("the table is %+v, expected that one joiner votes, that the second move waits, and that copies are lacking", table)
	}
	c.resumeFileCopies(4, 5)
	c.waitForMembers(1, 4, 5)
	c.waitForExactFiles(1, 1, 4, 5)
	c.WaitUntil("the former members have deleted their files", func() bool { return c.countStoredFiles(2)+c.countStoredFiles(3) == 0 })
	if !c.hasFiles(5, files) || c.getStatus(1).Archive.LacksCopies {
		t.Fatalf("the leader has the status %+v, expected all copies", c.getStatus(1).Archive)
	}
}

func TestFormerMemberKeepsAndServesTheLastCopies(t *testing.T) {
	c := startMovableCluster(t)
	files := c.listFiles(1)
	c.stallFileCopies(4)
	c.assignDataShard(1, 2, 4)
	c.waitForMembers(1, 2, 4)
	c.Advance(3 * time.Second)
	c.start(3)
	c.Advance(3 * time.Second)
	c.removeFiles(1)
	c.removeFiles(2)
	c.resumeFileCopies(4)
	c.WaitUntil("node 3 has deleted its files", func() bool { return c.countStoredFiles(3) == 0 })
	for _, id := range []quorum.NodeID{1, 2, 4} {
		c.WaitUntil("the members have the files again", func() bool { return c.hasFiles(id, files) })
	}
}

func TestFormerMemberKeepsItsFilesWhileOnlyAMinorityHasThem(t *testing.T) {
	c := startMovableCluster(t)
	c.stallFileCopies(4, 5)
	c.assignDataShard(1, 2, 4)
	c.waitForMembers(1, 2, 4)
	c.Partition(3)
	c.crash(2)
	c.nodes[4].engine.SetResourceLimit("the disk is nearly full")
	c.nodes[5].engine.SetResourceLimit("the disk is nearly full")
	c.Advance(7 * time.Second)
	c.Heal()
	c.Advance(4 * time.Second)
	if c.countStoredFiles(3) != oldFileCount {
		t.Fatalf("node 3 has %d files, expected all %d while only the leader has them too", c.countStoredFiles(3), oldFileCount)
	}
}

func TestSubstituteFetchesOldFilesOnlyForALostMember(t *testing.T) {
	c := startMovableCluster(t)
	oldFiles := c.listFiles(1)
	c.nodes[3].flushDelay = 500 * time.Millisecond
	writeFor := func(duration time.Duration) {
		for end := c.Now + duration; c.Now < end; c.Advance(50 * time.Millisecond) {
			c.Put(1, "load")
		}
	}
	writeFor(15 * time.Second)
	members := c.listMembers()
	if len(members) != 3 || slices.Contains(members, 3) {
		t.Fatalf("the members are %v, expected a substitute for node 3", members)
	}
	substitute := members[2]
	c.addFiles(1, 1)
	c.Advance(settleDelay)
	if c.countStoredFiles(substitute) != 1 || !c.hasFiles(3, oldFiles) || c.getStatus(1).Archive.LacksCopies {
		t.Fatalf("the substitute has %d files and node 3 has %d, expected the new one and the %d old ones",
			c.countStoredFiles(substitute), c.countStoredFiles(3), oldFileCount)
	}
	c.crash(3)
	c.waitForExactFiles(1, substitute)
}

func TestFormerMemberKeepsItsFilesUntilItsSuccessorHasThem(t *testing.T) {
	for name, addFault := range map[string]func(*cluster){
		"limited": func(c *cluster) { c.nodes[4].engine.SetResourceLimit("the disk is nearly full") },
		"down":    func(c *cluster) { c.crash(4) },
		"down before the leader's term": func(c *cluster) {
			c.crash(4)
			c.restartProcess(1, 2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startMovableCluster(t)
			c.stallFileCopies(4, 5)
			c.assignDataShard(1, 2, 4)
			c.waitForMembers(1, 2, 4)
			c.crash(5)
			// Node 3 cannot return as a substitute, whose files would stay for that reason.
			c.nodes[3].engine.SetResourceLimit("the disk is nearly full")
			addFault(c)
			c.Advance(10 * time.Second)
			lacksCopies := c.getStatus(1).Archive.LacksCopies || c.getStatus(2).Archive.LacksCopies
			if c.countStoredFiles(3) != oldFileCount || !lacksCopies {
				t.Fatalf("node 3 has %d files and LacksCopies is %v, expected %d and true", c.countStoredFiles(3), lacksCopies, oldFileCount)
			}
			c.start(4)
			c.waitForExactFiles(1, 4)
			c.WaitUntil("node 3 has deleted its files", func() bool { return c.countStoredFiles(3) == 0 })
		})
	}
}

func TestReleaseNeedsAWriteQuorumBesideExemptMembers(t *testing.T) {
	c := startMovableCluster(t)
	c.stallFileCopies(4, 5)
	c.assignDataShard(1, 2, 4)
	c.waitForMembers(1, 2, 4)
	c.Partition(3)
	c.resumeFileCopies(4)
	c.waitForExactFiles(1, 4)
	c.Advance(settleDelay)
	c.stallFileCopies(4)
	c.addFiles(1, 1)
	c.crash(2)
	c.nodes[4].engine.SetResourceLimit("the disk is nearly full")
	c.nodes[5].engine.SetResourceLimit("the disk is nearly full")
	c.Advance(7 * time.Second)
	c.Heal()
	c.Advance(4 * time.Second)
	if c.countStoredFiles(3) != oldFileCount {
		t.Fatalf("node 3 has %d files, expected all %d while only the leader has the archive", c.countStoredFiles(3), oldFileCount)
	}
}
