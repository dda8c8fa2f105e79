package replica_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

// Node 2 has the whole log but has applied nothing since before the removal of node 3, and cannot commit without node 3.
func TestLeaderThatHasNotAppliedRemovalRestoresAddedMember(t *testing.T) {
	for version, start := range map[string]func(*testing.T, quorum.Table) *cluster{"before version 4": startCluster, "version 4": startCluster} {
		t.Run(version, func(t *testing.T) {
			c := start(t, buildTable(2, 2, 1, 1, 1))
			hiddenCommits := c.record(filter{to: nodeIDs{2}, kind: replica.Append, predicate: func(sent *envelope) bool {
				sent.Commit = 0
				return false
			}})
			c.reweight(1, buildTable(1, 2, 1, 1))
			c.expectNoData(3)
			removedImage := c.copyDisk(3)
			c.reweight(1, buildTable(1, 2, 1, 1, 0))
			c.reweight(1, buildTable(1, 2, 0, 1, 1))
			c.Put(c.WaitForLeader(1, 2, 3), "new")

			c.crash(1)
			hiddenCommits.remove()
			c.rollBack(3, removedImage)
			copyCount := 0
			c.record(filter{kind: replica.StateCopy, predicate: func(*envelope) bool {
				// Refused copies would repeat without end, since no virtual time passes between them.
				if copyCount++; copyCount > 1 {
					t.Fatal("node 2 repeats its state copy, expected node 3 to install the first")
				}
				return false
			}})
			c.elect(2)
			c.waitForRecovery(3)
			c.expectValue("new", 2, 3)
		})
	}
}

// Node 1 sends a state copy in one term, and node 2 removes its receiver in the next.
func TestStateCopyFromTermBeforeRemovalRevivesNoMember(t *testing.T) {
	c := startCluster(t, majorityTable)
	duplicates := c.record(filter{to: nodeIDs{6}, kind: replica.StateCopy})
	c.reweight(1, buildTable(3, 3, 1, 1, 1, 1, 1, 0))
	duplicates.remove()
	c.crash(1)
	c.elect(2)
	c.Advance(settleDelay)
	c.reweight(2, majorityTable)
	c.expectNoData(6)
	c.Partition(6)
	duplicates.replay()
	c.expectNoData(6)
}

func TestStateCopyFromTermOfRemovalRevivesNoMember(t *testing.T) {
	c := startCluster(t, majorityTable)
	duplicates := c.record(filter{to: nodeIDs{6}, kind: replica.StateCopy})
	c.reweight(1, buildTable(3, 3, 1, 1, 1, 1, 1, 0))
	c.reweight(1, majorityTable)
	c.Partition(6)
	duplicates.replay()
	c.expectNoData(6)
}
