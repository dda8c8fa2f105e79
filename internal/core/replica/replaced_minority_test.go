package replica_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/quorum"
)

// Protocol version 4 stored these tables beside slow members.
func TestReplacedMinorityAnswersNoReadUnderStoredTable(t *testing.T) {
	for name, test := range map[string]struct {
		table    quorum.Table
		replaced nodeIDs
	}{
		"5 replicas":                   {buildTable(2, 3, 1, 1, 1, 1, 0), nodeIDs{3, 4}},
		"5 replicas and a joining one": {buildTable(2, 3, 1, 1, 1, 1, 0, 0), nodeIDs{3, 4}},
		"7 replicas, one slow":         {buildTable(3, 4, 1, 1, 1, 1, 1, 1, 0), nodeIDs{4, 5, 6}},
		"7 replicas, two slow":         {buildTable(2, 4, 1, 1, 1, 1, 1, 0, 0), nodeIDs{3, 4, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, test.table)
			c.expectNoReadByReplacedProcesses(test.replaced, c.pauseAndReplace(test.replaced))
		})
	}
}

// The replaced processes have only the joint entry of a change from one such table to another.
func TestReplacedMinorityAnswersNoReadUnderJointTable(t *testing.T) {
	c := startCluster(t, buildTable(2, 3, 1, 1, 1, 1, 0))
	replies := c.drop(filter{to: nodeIDs{1}})
	c.beginReweight(1, buildTable(2, 3, 1, 0, 1, 1, 1))
	originals := c.pauseAndReplace(nodeIDs{3, 4})
	replies.remove()
	if !originals[0].replica.IsChanging() {
		t.Fatal("the first node 3 has no joint table")
	}
	c.expectNoReadByReplacedProcesses(nodeIDs{3, 4}, originals)
}

func (c *cluster) pauseAndReplace(ids nodeIDs) (originals []*node) {
	for _, id := range ids {
		originals = append(originals, c.startOnSecondMachine(id, c.copyDisk(id)))
	}
	return originals
}

func (c *cluster) expectNoReadByReplacedProcesses(ids nodeIDs, originals []*node) {
	c.T.Helper()
	c.waitForRecovery(ids...)
	c.Put(1, "new")
	c.Partition(ids...)
	for _, original := range originals {
		c.switchMachine(original)
	}
	c.expectReadsRefused(ids[0], 2*recoveryTimeout)
}
